// The address of a Unix socket.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <charconv>
#include <optional>
#include <string_view>

namespace cotime::platform {

// A short path that leads to whatever `descriptor` does, for a name that is too long for an address. It does
// not allocate.
[[nodiscard]] inline std::array<char, 32> path_of_descriptor(int descriptor) {
  constexpr std::string_view kFolder = "/proc/self/fd/";
  std::array<char, 32> path{};
  std::to_chars(path.data() + kFolder.copy(path.data(), kFolder.size()), &path.back(), descriptor);
  return path;
}

class SocketAddress {
 public:
  // Empty if the path is too long. A zero byte in front makes it an abstract name. It does not allocate.
  [[nodiscard]] static std::optional<SocketAddress> of(std::string_view path) {
    SocketAddress result;
    if (path.size() >= sizeof result.address_.sun_path) return std::nullopt;
    result.size_ += static_cast<socklen_t>(path.copy(result.address_.sun_path, path.size()));
    return result;
  }

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }
  [[nodiscard]] socklen_t size() const { return size_; }

 private:
  sockaddr_un address_{.sun_family = AF_UNIX};
  socklen_t size_ = sizeof address_.sun_family;
};

}  // namespace cotime::platform
