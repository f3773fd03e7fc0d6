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
#include "platform/descriptor.h"

namespace cotime::control {

using Protocol = boost::asio::local::stream_protocol;

// A socket's address holds only 107 bytes. This gives any existing path a short name.
class ShortName {
 public:
  explicit ShortName(const std::filesystem::path& path) : file_(platform::Descriptor::open(path, O_PATH)) {}

  [[nodiscard]] std::string str() const { return "/proc/self/fd/" + std::to_string(file_.get()); }

 private:
  platform::Descriptor file_;
};

inline void send(Protocol::iostream& stream, const nlohmann::json& message) {
  stream << message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n' << std::flush;
}

}  // namespace cotime::control
