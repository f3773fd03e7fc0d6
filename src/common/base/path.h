// The two ways by which a guest's request reaches the host.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace cotime {

enum class Path : std::uint8_t { kRing, kLane };

inline constexpr std::array kPaths{Path::kRing, Path::kLane};

template <class T>
struct PerPath {
  T ring{};
  T lane{};

  constexpr T& operator[](Path path) { return path == Path::kRing ? ring : lane; }
  constexpr const T& operator[](Path path) const { return path == Path::kRing ? ring : lane; }
};

[[nodiscard]] constexpr std::string_view name(Path path) { return path == Path::kRing ? "ring" : "lane"; }

}  // namespace cotime
