#include <sys/socket.h>

#include <cerrno>

#include "common/control/control.h"
#include "common/control/wire.h"
#include "common/platform/file_facts.h"

namespace cotime::control {
namespace {

// Only a connect() that blocks waits its turn at a full queue.
std::error_code dial(Protocol::iostream& stream, const std::filesystem::path& path,
                     std::chrono::milliseconds timeout) try {
  // A socket's address holds only 107 bytes, and an open file has a short name.
  const auto file = platform::Descriptor::open(path, O_PATH);
  const Protocol::endpoint endpoint{platform::path_of(file).native()};
  boost::system::error_code error;
  if (stream.socket().close(error) || stream.socket().open(Protocol{}, error)) return error;
  const int socket = stream.socket().native_handle();
  const timeval limit{.tv_sec = timeout.count() / 1000, .tv_usec = timeout.count() % 1000 * 1000};
  ::setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
  while (::connect(socket, endpoint.data(), static_cast<socklen_t>(endpoint.size())) != 0) {
    if (errno != EINTR) return {errno == EAGAIN ? ETIMEDOUT : errno, std::generic_category()};
  }
  return {};
} catch (const std::system_error& error) {
  return error.code();
}

}  // namespace

nlohmann::json call(const std::filesystem::path& clock, const nlohmann::json& request,
                    std::chrono::milliseconds timeout) {
  const std::filesystem::path path = socket_path(clock);
  const std::string no_answer = "no answer from the agent at " + path.string() + ": ";

  Protocol::iostream stream;
  stream.expires_after(timeout);
  // Root must not miss that everybody else's socket is gone.
  if (std::error_code ignored;
      !is_socket(path, ignored) || dial(stream, owners_socket_path(clock), timeout)) {
    if (const std::error_code error = dial(stream, path, timeout))
      throw Undelivered(no_answer + error.message());
  }

  send(stream, request);
  std::string line;
  if (!std::getline(stream, line) || stream.eof()) {
    // A local socket is reset only if its peer closes with something unread.
    if (stream.error() == boost::asio::error::broken_pipe ||
        stream.error() == boost::asio::error::connection_reset)
      throw Undelivered(no_answer + "it hung up");
    const bool timed_out = stream.expiry() <= Protocol::iostream::clock_type::now();
    throw Unreachable(no_answer + (timed_out ? "timed out" : "it hung up"));
  }

  const auto reply = nlohmann::json::parse(line);
  if (reply.contains("result")) return reply.at("result");
  const auto error = reply.at("error").get<std::string>();
  if (reply.value("bad_input", false)) throw BadInput(error);
  throw Failed(error);
}

}  // namespace cotime::control
