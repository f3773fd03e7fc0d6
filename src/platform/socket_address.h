// The address of a Unix socket.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <optional>
#include <string_view>

namespace cotime::platform {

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
