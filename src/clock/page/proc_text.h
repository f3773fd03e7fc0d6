// Reads a file of /proc inside a read of the clock, which allocates nothing and may have a small stack.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "common/platform/descriptor.h"

namespace cotime::clock {

// Gives `take` the start and the end of each line, until it returns false. False if the file cannot be read.
template <std::size_t kPiece, class Take>
bool for_each_line(const char* path, Take take) {
  constexpr std::size_t kKept = 32;
  const platform::Descriptor file{::open(path, O_RDONLY | O_CLOEXEC)};
  std::array<char, kPiece> piece{};
  std::array<char, kKept> start{};
  std::array<char, kKept> end{};  // A ring, until the line is whole.
  std::size_t length = 0;
  ssize_t size = 0;
  while ((size = ::read(file.get(), piece.data(), piece.size())) > 0) {
    for (const char each : std::string_view(piece.data(), static_cast<std::size_t>(size))) {
      if (each != '\n') {
        if (length < kKept) start[length] = each;
        end[length++ % kKept] = each;
        continue;
      }
      if (length > kKept) std::ranges::rotate(end, end.begin() + length % kKept);
      const std::size_t kept = std::min(std::exchange(length, 0), kKept);
      if (!take(std::string_view{start.data(), kept}, std::string_view{end.data(), kept})) return true;
    }
  }
  return size == 0;
}

}  // namespace cotime::clock
