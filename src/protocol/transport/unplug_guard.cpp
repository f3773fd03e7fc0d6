#include "protocol/transport/unplug_guard.h"

#include <cerrno>
#include <csignal>

#include "common/base/shortfalls.h"
#include "common/platform/pluggable.h"
#include "protocol/transport/thread_timer.h"

namespace cotime::transport {
namespace {

// Less than the guest's kernel takes to eject one device, and then to find and place another.
constexpr Nanos kBetweenPolls = std::chrono::milliseconds{1};

void look_for_unplugged(int /*signal*/) {
  const int interrupted_errno = errno;
  platform::drop_unplugged();
  errno = interrupted_errno;
}

thread_local bool is_guarded = false;

ThreadTimer& guards_timer() {
  thread_local ThreadTimer polls(SIGRTMAX - 2, look_for_unplugged);
  return polls;
}

}  // namespace

UnplugGuard::UnplugGuard() : runs_the_timer_(platform::has_pluggable() && !is_guarded) {
  if (!runs_the_timer_) return;
  is_guarded = true;
  if (const int failure = guards_timer().start(kBetweenPolls, kBetweenPolls))
    note_shortfall(Shortfall::kTimer, failure);
  platform::drop_unplugged();
}

UnplugGuard::~UnplugGuard() {
  if (!runs_the_timer_) return;
  guards_timer().stop();
  is_guarded = false;
}

}  // namespace cotime::transport
