#include "rescue/watchdog.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>
#include <string_view>

#include "base/errors.h"
#include "base/kernel_clocks.h"
#include "platform/procfs.h"
#include "platform/scheduling.h"

namespace cotime::rescue {
namespace {

// A freeze of any length counts as one of these.
constexpr int kSteps = 100;

Pulses* share_pulses() {
  void* page = ::mmap(nullptr, sizeof(Pulses), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) throw_errno("cannot start the watchdog");
  return new (page) Pulses;
}

Nanos cpu_time_of(pid_t process) {
  clockid_t clock{};
  return ::clock_getcpuclockid(process, &clock) == 0 ? read_clock(clock) : Nanos{};
}

// On a crowded machine this process may get its short turns while the agent waits for another core. One that
// spins there mostly waits too. So the excuse ends once the agent has had the CPU time of several starts.
bool has_stopped(const Pulse& pulse, Nanos patience) {
  const Pulse::Time due = pulse.due();
  if (due > std::chrono::steady_clock::now()) return false;
  const pid_t agent = ::getppid();
  const Nanos enough = cpu_time_of(agent) + patience / 10;
  for (;;) {
    for (int step = 0; step < kSteps && pulse.due() == due; ++step) platform::sleep_for(patience / kSteps);
    if (pulse.due() != due || cpu_time_of(agent) >= enough ||
        platform::activity_of(agent, "cotime-guest") != "waits_for_cpu")
      return pulse.due() == due;
  }
}

// At a stop, once the timing thread has ended, the disk is given over a second for the last calibration and
// events. No pulse beats meanwhile, or the rescuer would leave a starved agent where it is.
void allow_for_a_stop(pid_t agent, const Pulses& pulses, Nanos patience) {
  const pid_t timing = pulses.timing.thread();
  if (timing == 0 || ::tgkill(agent, timing, 0) == 0) return;
  for (int step = 0; step < kSteps; ++step) platform::sleep_for(patience / kSteps);
}

void watch(pid_t agent, const Pulses& pulses, Nanos patience) {
  // It looks seldom while the holdover margin would outlast a hang anyway.
  while (::getppid() == agent && !has_stopped(pulses.timing, patience) && !has_stopped(pulses.main, patience))
    platform::sleep_for(std::clamp(pulses.timing.slack(), patience / 4, patience));
  allow_for_a_stop(agent, pulses, patience);
  if (::getppid() == agent) {
    // The message could block, and the agent's death ends this process, so the kill has to come first.
    ::prctl(PR_SET_PDEATHSIG, 0);
    ::kill(agent, SIGKILL);
    constexpr std::string_view kReason = "cotime-guest: the agent hung, and its watchdog killed it\n";
    static_cast<void>(!::write(STDERR_FILENO, kReason.data(), kReason.size()));
  }
}

}  // namespace

Watchdog::Watchdog(Nanos patience)
    : pulses_(share_pulses()), watcher_("cotime-watchdog", SIGKILL, [&](pid_t agent, const sigset_t&) {
        watch(agent, *pulses_, patience);
      }) {
  if (!watcher_.started()) throw_errno("cannot start the watchdog");
}

}  // namespace cotime::rescue
