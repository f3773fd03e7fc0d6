// What both ends of the control socket share.
#pragma once

#include <nlohmann/json.hpp>
#include <utility>  // Boost 1.74's Asio needs it first.

#include <boost/asio/local/stream_protocol.hpp>

#include "base/errors.h"

namespace cotime::control {

using Protocol = boost::asio::local::stream_protocol;

inline void send(Protocol::iostream& stream, const nlohmann::json& message) {
  stream << message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n' << std::flush;
}

}  // namespace cotime::control
