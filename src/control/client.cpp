#include "control/control.h"
#include "control/wire.h"

namespace cotime::control {
namespace {

std::error_code dial(Protocol::iostream& stream, const std::filesystem::path& path) try {
  stream.clear();
  stream.connect(Protocol::endpoint{ShortName{path}.str()});
  return stream ? std::error_code{} : std::error_code{stream.error()};
} catch (const std::system_error& error) {
  return error.code();
}

}  // namespace

nlohmann::json call(const std::filesystem::path& clock, const nlohmann::json& request,
                    std::chrono::milliseconds timeout) {
  const std::filesystem::path path = socket_path(clock);
  const auto unreachable = [&](const std::string& why) {
    return Unreachable("no answer from the agent at " + path.string() + ": " + why);
  };

  Protocol::iostream stream;
  stream.expires_after(timeout);
  // Root must not miss that everybody else's socket is gone.
  if (std::error_code ignored; !is_socket(path, ignored) || dial(stream, owners_socket_path(clock))) {
    if (const std::error_code error = dial(stream, path)) throw unreachable(error.message());
  }

  send(stream, request);
  std::string line;
  if (!std::getline(stream, line) || stream.eof()) {
    throw unreachable(stream.expiry() <= Protocol::iostream::clock_type::now() ? "timed out" : "it hung up");
  }

  const auto reply = nlohmann::json::parse(line);
  if (reply.contains("result")) return reply.at("result");
  const auto error = reply.at("error").get<std::string>();
  if (reply.value("bad_input", false)) throw BadInput(error);
  throw Failed(error);
}

}  // namespace cotime::control
