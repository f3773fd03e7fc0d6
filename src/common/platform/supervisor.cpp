#include "common/platform/supervisor.h"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstdlib>
#include <cstring>
#include <string>
#include <utility>

#include "common/base/shortfalls.h"
#include "common/platform/descriptor.h"
#include "common/platform/socket_address.h"

namespace cotime::platform {
namespace {

using namespace std::chrono_literals;

// Empty unless the variable is set to a positive number, and nothing else.
std::optional<std::int64_t> number_in(const char* variable) {
  const char* const text = std::getenv(variable);
  if (text == nullptr) return std::nullopt;
  const char* const end = text + std::strlen(text);
  std::int64_t number = 0;
  const auto [stop, error] = std::from_chars(text, end, number);
  return error == std::errc{} && stop == end && number > 0 ? std::optional{number} : std::nullopt;
}

// As when the unit's program has started this one. Our signs of life would then hide that program's hang.
bool supervisor_watches_another() {
  return std::getenv("WATCHDOG_PID") != nullptr && number_in("WATCHDOG_PID") != ::getpid();
}

// One datagram. systemd's queue can be full, as during a boot; this then fails.
// libsystemd would wait for ever, and loading it would slow every start: see journal/systemd-notify.md.
bool send_to_supervisor(std::string_view state) {
  const char* const variable = std::getenv("NOTIFY_SOCKET");
  std::string path = variable == nullptr ? "" : variable;
  if (path.empty()) return true;
  const auto ended_with = [](int error) {
    note_shortfall(Shortfall::kSupervisor, error);
    return error == 0;
  };
  if (path.front() != '/' && path.front() != '@') return ended_with(EAFNOSUPPORT);
  if (path.front() == '@') path.front() = '\0';
  const auto address = SocketAddress::of(path);
  if (!address) return ended_with(ENAMETOOLONG);
  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  if (socket.get() < 0) return ended_with(errno);
  const bool sent =
      ::sendto(socket.get(), state.data(), state.size(), MSG_DONTWAIT, address->get(), address->size()) >= 0;
  return ended_with(sent ? 0 : errno);
}

std::string unsent;  // Only the main thread uses it.

}  // namespace

void send_sign_of_life() {
  if (!unsent.empty()) notify_supervisor(std::exchange(unsent, {}));
  if (!supervisor_watches_another()) send_to_supervisor("WATCHDOG=1");
}

std::optional<Nanos> supervisor_period() {
  const std::chrono::microseconds limit{number_in("WATCHDOG_USEC").value_or(0)};
  if (limit == 0us || supervisor_watches_another()) return std::nullopt;
  // A huge limit would overflow. Signs of life that come too often do no harm.
  return Nanos{std::min<std::chrono::microseconds>(limit, 24h)} / 2;
}

bool has_lost_runtime_folder(const std::filesystem::path& folder) {
  const char* const given = std::getenv("RUNTIME_DIRECTORY");
  return given != nullptr && folder == given && ::access(given, W_OK) != 0 &&
         (errno == ENOENT || errno == EROFS);
}

void notify_supervisor(std::string_view state) {
  if (!send_to_supervisor(state)) unsent = state;
}

}  // namespace cotime::platform
