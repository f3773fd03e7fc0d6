#include "control/control.h"
#include "control/wire.h"

namespace cotime::control {

nlohmann::json call(const std::filesystem::path& clock, const nlohmann::json& request,
                    std::chrono::milliseconds timeout) {
  const std::filesystem::path path = socket_path(clock);
  const auto unreachable = [&](const std::string& why) {
    return Unreachable("no answer from the agent at " + path.string() + ": " + why);
  };

  Protocol::iostream stream;
  stream.expires_after(timeout);
  try {
    stream.connect(Protocol::endpoint{ShortName{path}.str()});
  } catch (const std::system_error& error) {
    throw unreachable(error.code().message());
  }
  if (!stream) throw unreachable(stream.error().message());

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
