#include "monitor/shortfalls.h"

#include <spdlog/spdlog.h>

#include <system_error>
#include <utility>

namespace cotime::monitor {

const std::array<ShortfallText, kShortfalls> kShortfallTexts{{
    {"restartable_sequences",
     "has no restartable sequences, which guard its updates of the clock against delay",
     "Let it make the system call rseq, and take glibc.pthread.rseq out of its GLIBC_TUNABLES."},
    {"timer", "cannot have the timer that guards its updates of the clock against delay",
     "Let it make the system call timer_create, and raise its LimitSIGPENDING."},
    {"readers_socket", "cannot listen on the socket by which applications open the clock",
     "Let it write the clock page's folder, and keep the setting `clock` under 90 bytes."},
    {"control_socket", "cannot listen on its control socket, so commands in the guest cannot reach it",
     "Let it write the clock page's folder, and remove whatever stands at CLOCK.sock."},
    {"regions", "cannot follow changes to the regions",
     "Let its user read and write the regions and their folder, and make room there."},
    {"scheduling", "cannot ask the kernel for punctual wake-ups",
     "Let it make the system calls prctl and sched_setattr."},
    {"pin", "cannot stay on the CPU that `cpu` names", "Add that CPU to its cpuset, or change `cpu`."},
    {"supervisor", "cannot report to systemd, which may therefore restart it",
     "Let it write $NOTIFY_SOCKET."},
    {"clock_source", "cannot read the kernel's clock sources, so it would miss a TSC that is withdrawn",
     "Let it read /sys/devices/system/clocksource."},
    {"system_clock", "cannot read the system clock's state, so leap seconds come unannounced",
     "Let it make the system calls adjtimex and clock_adjtime, which ProtectClock= forbids."},
    {"calibration", "cannot store calibration", "Let it write its `state` folder, and make room there."},
    {"event_log", "cannot write its event log", "Let it write its `state` folder, and make room there."},
    {"metrics", "cannot listen on its `metrics` address",
     "Stop whatever holds that port, or set `metrics` to a free one on an address of this host."},
    {"members", "cannot let the group that `members` names write the ceiling",
     "Put its user in that group, or keep the clock on a file system that has access control lists."},
    {"memory_lock", "cannot lock its memory, so a shortage of memory can stall it",
     "Let it make the system calls mlock and mlockall, and set its RLIMIT_MEMLOCK to unlimited, as the "
     "packaged unit does."},
    {"priority_limit", "may not take the real-time priority that it needs beside busy cores",
     "Raise its RLIMIT_RTPRIO to `rescue_priority`, as the packaged unit does, or lower that setting."},
    {"priority_cgroup",
     "is refused a real-time priority that its limits allow, as in a cgroup with no real-time budget",
     "If the kernel has CONFIG_RT_GROUP_SCHED, boot it with cgroup_disable=cpu, or let no unit turn on the "
     "cpu controller. Otherwise let it make the system call sched_setscheduler."},
}};

void log_shortfalls() {
  static std::array<int, kShortfalls> logged{};
  for (std::size_t i = 0; i < kShortfalls; ++i) {
    const int error = shortfall_errors[i].load(std::memory_order_relaxed);
    if (std::exchange(logged[i], error) == error || error == kAlreadyLogged) continue;
    const ShortfallText& text = kShortfallTexts[i];
    if (error == 0) {
      spdlog::info("{}: it works again", text.name);
    } else {
      spdlog::warn("{}: this program {} ({}). {}", text.name, text.loss,
                   std::generic_category().message(error), text.fix);
    }
  }
}

}  // namespace cotime::monitor
