// An open file, closed with its owner.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <utility>

namespace cotime::platform {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  // Adds O_CLOEXEC. Throws std::system_error.
  static Descriptor open(const std::filesystem::path& path, int flags, mode_t mode = 0);

  [[nodiscard]] int get() const { return number_; }
  [[nodiscard]] int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

}  // namespace cotime::platform
