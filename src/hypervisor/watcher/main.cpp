// cotime-watch-qemu: the watcher that hypervisor/watch.h describes. Its standard input is the listening
// socket.
#include <poll.h>
#include <sys/socket.h>
#include <syslog.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "common/base/errors.h"
#include "common/platform/lost_pages.h"
#include "common/platform/procfs.h"
#include "common/platform/program.h"
#include "hypervisor/alias.h"
#include "hypervisor/alias_lock.h"
#include "hypervisor/watch.h"
#include "hypervisor/watcher/state_helper.h"

namespace cotime::vm {
namespace {

using namespace std::chrono_literals;
using platform::Descriptor;

// A manager may have to bring up storage between the launch and QEMU's start.
constexpr auto kLongestWayToQemu = 10min;
constexpr auto kPollPeriod = 100ms;

platform::FileId file_at(const std::filesystem::path& path) {
  return platform::id_of(platform::cached_facts_of(path, AT_SYMLINK_NOFOLLOW));
}

// Empty if no QEMU has come by the time that the launch is given up or replaced.
Descriptor await_qemu(const Watch& watch) {
  const Descriptor listener{STDIN_FILENO};
  const auto has_socket = [&] { return file_at(watch.socket) == watch.socket_file; };
  const auto is_current = [&] { return has_socket() && file_at(watch.region) == watch.file; };
  for (auto waited = 0ms; waited < kLongestWayToQemu && is_current(); waited += kPollPeriod) {
    pollfd ready{.fd = listener.get(), .events = POLLIN};
    if (::poll(&ready, 1, kPollPeriod.count()) > 0) break;
  }
  // A QEMU goes on once it has connected, whether or not it is accepted. After this no other can connect, and
  // accept4() does not wait.
  if (::shutdown(listener.get(), SHUT_RD) != 0) throw_errno("cannot close " + watch.socket.string());
  Descriptor qemu{::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK)};
  if (has_socket()) clear_alias(watch.socket);
  return qemu;
}

pid_t peer_of(const Descriptor& connection) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0)
    throw_errno("cannot tell which QEMU has connected");
  return peer.pid;
}

// QEMU connects before it opens the region, so another launch of the name may have come in between.
void renew(const Watch& watch, pid_t qemu) {
  const auto is_region = [&](const platform::OpenFile& open) {
    return open.name.string().find(regions::kGuestPrefix) != std::string::npos &&
           platform::id_of(platform::cached_facts_of(open.link)) == watch.file;
  };
  const Descriptor file = regions::open_entry(watch.region, platform::Access::kWrite);
  if (platform::id_of(platform::facts_of(file)) != watch.file ||
      std::ranges::none_of(platform::files_open_in(qemu), is_region))
    throw std::runtime_error("this QEMU is not seen to have the region " + watch.region.string());
  renew_region(file, watch.region, watch.terms, {watch.root});
}

// QEMU sends nothing on a character device that no device uses.
void await_end(const Descriptor& qemu) {
  pollfd ended{.fd = qemu.get(), .events = POLLRDHUP};
  while (::poll(&ended, 1, -1) < 0) {
  }
}

void end(const Watch& watch) {
  const Places places{watch.root};
  const auto record = launch_of(watch.launch, places);
  if (!record) return;
  {
    const auto turn = turn_among_launches(places);
    end_launch(places, watch.launch);
  }
  clear_unused_alias(places, record->alias);
}

void stay_beside(const Watch& watch, Descriptor qemu) try {
  if (!watch.renews) return await_end(qemu);
  const pid_t process = peer_of(qemu);
  serve_state_calls(std::move(qemu), [&] { renew(watch, process); });
} catch (const std::exception& error) {
  ::syslog(LOG_ERR, "%s: %s", watch.region.c_str(), error.what());
}

}  // namespace
}  // namespace cotime::vm

int main(int argc, char** argv) {
  using namespace cotime;
  platform::survive_lost_pages();
  platform::run_program("cotime-watch-qemu", [&] {
    if (argc != 2) throw BadInput("only cotime starts this program");
    ::openlog("cotime", 0, LOG_DAEMON);
    const auto watch = vm::Watch::parse(argv[1]);
    if (auto qemu = vm::await_qemu(watch); qemu.get() >= 0) vm::stay_beside(watch, std::move(qemu));
    if (!watch.launch.empty()) vm::end(watch);
    return kExitFine;
  });
}
