#include "common/rescue/watchdog.h"

#include <poll.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <new>
#include <string_view>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"
#include "common/platform/procfs.h"
#include "common/platform/scheduling.h"

namespace cotime::rescue {
namespace {

// A freeze of any length counts as one of these.
constexpr int kSteps = 100;
constexpr int kPolls = 10;  // At the agent's threads, in the same time.

Pulses* share_pulses() {
  void* page = ::mmap(nullptr, sizeof(Pulses), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) throw_errno("cannot start the watchdog");
  return new (page) Pulses;
}

Nanos cpu_time_of(pid_t process) {
  clockid_t clock{};
  return ::clock_getcpuclockid(process, &clock) == 0 ? read_clock(clock) : Nanos{};
}

// On a crowded machine this process may get its short turns while the agent waits for another core, or for a
// lock of the kernel's whose holder does. Any of the agent's own threads may hold a lock that the `overdue`
// one needs, except for one that is `punctual`.
bool is_kept_waiting(pid_t agent, pid_t overdue, pid_t punctual) {
  return std::ranges::any_of(
      platform::entries_of(platform::proc_folder(agent) / "task"), [=](const auto& task) {
        const pid_t thread = std::stoi(task.filename());
        const std::string facts = platform::facts_after_name(task);
        return thread != punctual &&
               (facts.starts_with('R') || (thread == overdue && facts.starts_with('D')));
      });
}

// Time in which the agent is kept waiting does not count, and passes in longer sleeps, which spares a crowded
// machine. An agent that spins looks the same, so the excuse ends once it has had the CPU time of several
// starts.
bool has_stopped(const Pulse& pulse, const Pulse& other, Nanos patience) {
  const Pulse::Time due = pulse.due();
  if (due > std::chrono::steady_clock::now()) return false;
  const pid_t agent = ::getppid();
  const Nanos enough = cpu_time_of(agent) + patience / 10;
  platform::sleep_for(patience / kPolls);
  for (int polls = 0; pulse.due() == due;) {
    const bool other_is_punctual = other.due() > std::chrono::steady_clock::now() - patience / kPolls;
    if (cpu_time_of(agent) < enough &&
        is_kept_waiting(agent, pulse.thread(), other_is_punctual ? other.thread() : 0)) {
      platform::sleep_for(patience / kPolls);
    } else if (polls++ < kPolls) {
      for (int step = 0; step < kSteps / kPolls; ++step) platform::sleep_for(patience / kSteps);
    } else {
      return pulse.due() == due;
    }
  }
  return false;
}

// At a stop, once the timing thread has ended, the disk is given over a second for the last calibration and
// events. No pulse beats meanwhile, or the rescuer would leave a starved agent where it is.
void allow_for_a_stop(pid_t agent, const Pulses& pulses, Nanos patience) {
  const pid_t timing = pulses.timing.thread();
  if (timing == 0 || ::tgkill(agent, timing, 0) == 0) return;
  for (int step = 0; step < kSteps; ++step) platform::sleep_for(patience / kSteps);
}

void watch(pid_t agent, const Pulses& pulses, Nanos patience) {
  while (::getppid() == agent) {
    std::array alarms{pollfd{.fd = pulses.timing.alarm().descriptor(), .events = POLLIN},
                      pollfd{.fd = pulses.main.alarm().descriptor(), .events = POLLIN}};
    ::poll(alarms.data(), alarms.size(), -1);
    if (has_stopped(pulses.timing, pulses.main, patience) ||
        has_stopped(pulses.main, pulses.timing, patience))
      break;
    platform::sleep_for(patience / 4);  // On a crowded machine the alarms ring often.
  }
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
