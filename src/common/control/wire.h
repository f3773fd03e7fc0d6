// What both ends of the control socket share.
#pragma once

#include <nlohmann/json.hpp>
#include <utility>  // Boost 1.74's Asio needs it first.

#include <boost/asio/local/stream_protocol.hpp>

#include "common/base/errors.h"

namespace cotime::control {

using Protocol = boost::asio::local::stream_protocol;

// The stream sends each piece as it gets it, so the line is made whole first.
inline void send(Protocol::iostream& stream, const nlohmann::json& message) {
  stream << message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n' << std::flush;
}

}  // namespace cotime::control
