#include "platform/supervisor.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string>

#include "base/shortfalls.h"
#include "platform/descriptor.h"
#include "platform/socket_address.h"

namespace cotime::platform {

std::optional<Nanos> supervisor_period() {
  const char* const variable = std::getenv("WATCHDOG_USEC");
  const std::chrono::microseconds limit{variable == nullptr ? 0 : std::strtoll(variable, nullptr, 10)};
  return limit > Nanos::zero() ? std::optional<Nanos>{limit / 2} : std::nullopt;
}

// One datagram. libsystemd would do no more, and would tie every build to systemd's packages.
bool has_lost_runtime_folder(const std::filesystem::path& folder) {
  const char* const given = std::getenv("RUNTIME_DIRECTORY");
  return given != nullptr && folder == given && ::access(given, W_OK) != 0 &&
         (errno == ENOENT || errno == EROFS);
}

void notify_supervisor(std::string_view state) {
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  std::string path = variable == nullptr ? "" : variable;
  if (path.starts_with('@')) path.front() = '\0';
  if (path.empty()) return;
  const auto address = SocketAddress::of(path);
  if (!address) return note_shortfall(Shortfall::kSupervisor, ENAMETOOLONG);
  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  const bool sent = socket.get() >= 0 && ::sendto(socket.get(), state.data(), state.size(), 0, address->get(),
                                                  address->size()) >= 0;
  note_shortfall(Shortfall::kSupervisor, sent ? 0 : errno);
}

}  // namespace cotime::platform
