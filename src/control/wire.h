// What both ends of the control socket share.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>  // Boost 1.74's Asio needs it first.

#include <boost/asio/local/stream_protocol.hpp>

#include "base/errors.h"

namespace cotime::control {

using Protocol = boost::asio::local::stream_protocol;

// A socket's address holds only 107 bytes. This gives any existing path a short name.
class ShortName {
 public:
  explicit ShortName(const std::filesystem::path& path) : fd_(::open(path.c_str(), O_PATH | O_CLOEXEC)) {
    if (fd_ < 0) throw_errno(path.string());
  }
  ShortName(const ShortName&) = delete;
  ShortName& operator=(const ShortName&) = delete;
  ~ShortName() { ::close(fd_); }

  [[nodiscard]] std::string str() const { return "/proc/self/fd/" + std::to_string(fd_); }

 private:
  int fd_;
};

inline void send(Protocol::iostream& stream, const nlohmann::json& message) {
  stream << message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n' << std::flush;
}

}  // namespace cotime::control
