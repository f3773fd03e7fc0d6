// cotime-watch-qemu: the watcher that hypervisor/watch.h describes. Its standard input is the listening
// socket.
#include <poll.h>
#include <sys/socket.h>
#include <syslog.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>

#include "common/base/errors.h"
#include "common/platform/lost_pages.h"
#include "common/platform/procfs.h"
#include "common/platform/program.h"
#include "common/platform/stop_signal.h"
#include "hypervisor/alias.h"
#include "hypervisor/alias_lock.h"
#include "hypervisor/launched_tsc.h"
#include "hypervisor/region_files.h"
#include "hypervisor/watch.h"
#include "hypervisor/watcher/state_helper.h"
#include "protocol/regions/repair.h"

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

// Empty if no QEMU has come by the time that the launch is given up, replaced or stopped.
Descriptor await_qemu(const Watch& watch, const platform::StopSignal& stop) {
  const Descriptor listener{STDIN_FILENO};
  const auto has_socket = [&] { return file_at(watch.socket) == watch.socket_file; };
  const auto is_current = [&] { return has_socket() && file_at(watch.region) == watch.file; };
  for (auto waited = 0ms; waited < kLongestWayToQemu && is_current(); waited += kPollPeriod) {
    pollfd ready{.fd = listener.get(), .events = POLLIN};
    if (stop.wait(kPollPeriod, listener.get()) || ::poll(&ready, 1, 0) > 0) break;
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

Descriptor open_region(const Watch& watch) {
  Descriptor file = regions::open_entry(watch.region, platform::Access::kWrite);
  if (platform::id_of(platform::facts_of(file)) != watch.file)
    throw std::runtime_error("the region " + watch.region.string() + " has been replaced");
  return file;
}

void note_trouble(const std::string& launch, const std::string& trouble, const Places& places) {
  const auto turn = turn_among_launches(places);
  auto record = launch_of(launch, places);
  if (!record) return;
  record->vouched = false;
  record->trouble = trouble;
  write_launch(places, launch, *record);
}

// Returns the terms that hold for this QEMU. Its guest has no bound until then, should it be running already.
Terms vouch_for(const Watch& watch, pid_t qemu) try {
  const Places places{watch.root};
  if (const std::string doubt = doubt_of_qemu(qemu, watch.tsc_hz); !doubt.empty()) {
    note_trouble(watch.launch, doubt, places);
    throw std::runtime_error(doubt);
  }
  regions::change_region(open_region(watch), watch.region,
                         [&](transport::GuestRegion& region) { vouch(region, watch.terms, places); });
  return watch.terms;
} catch (const std::exception& error) {
  ::syslog(LOG_ERR, "%s is not vouched for: %s", watch.region.c_str(), error.what());
  return {.may_change_epoch = watch.terms.may_change_epoch};
}

// QEMU connects before it opens the region, so another launch of the name may have come in between. Such a
// launch deletes a provisioned region, so there the file's name is proof enough. Its watcher may be another
// user's than QEMU, and see none of QEMU's files.
void renew(const Watch& watch, pid_t qemu) {
  const auto is_region = [&](const platform::OpenFile& open) {
    return open.name.string().find(regions::kGuestPrefix) != std::string::npos &&
           platform::id_of(platform::cached_facts_of(open.link)) == watch.file;
  };
  const Descriptor file = open_region(watch);
  const auto open = platform::files_open_in(qemu);
  const bool goes_by_name = watch.launch.empty() && !watch.terms.vouched &&
                            std::ranges::all_of(open, [](const auto& each) { return each.name.empty(); });
  if (!goes_by_name && std::ranges::none_of(open, is_region))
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

// No signal to stop is heeded here. The stop of a unit signals QEMU too, and this ends with QEMU.
void stay_beside(Watch& watch, Descriptor qemu) try {
  const pid_t process = peer_of(qemu);
  if (watch.tsc_hz != 0) watch.terms = vouch_for(watch, process);
  if (!watch.renews) return await_end(qemu);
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
    const platform::StopSignal stop;
    static_cast<void>(std::signal(SIGHUP, SIG_IGN));  // A unit with SendSIGHUP= sends it after SIGTERM.
    auto watch = vm::Watch::parse(argv[1]);
    auto qemu = vm::await_qemu(watch, stop);
    const bool has_come = qemu.get() >= 0;
    if (has_come) vm::stay_beside(watch, std::move(qemu));
    // A region that is in use with no QEMU of this launch's is left to the next launch's search.
    if (!watch.launch.empty() && (has_come || vm::users_of(watch.region).empty())) vm::end(watch);
    return kExitFine;
  });
}
