// The /init of a guest with one vCPU. It shows whether the rescuer still comes when a controller starves the
// kernel's timer thread, and how often it wakes beside none. Link it statically with cotime_rescue.
#include <sys/mount.h>
#include <sys/reboot.h>

#include <cstdio>
#include <fstream>

#include "common/platform/machine.h"
#include "common/platform/procfs.h"
#include "common/platform/scheduling.h"
#include "common/rescue/rescuer.h"

using namespace cotime;
using namespace std::chrono_literals;
using Steady = std::chrono::steady_clock;

long rescuers_turns() {
  long turns = 0;
  for (const auto& thread : platform::entries_of("/proc/self/task")) {
    if (platform::first_word_of(thread / "comm") != "cotime-rescuer") continue;
    std::ifstream status{thread / "status"};
    for (std::string word; status >> word;) {
      if (word == "voluntary_ctxt_switches:") status >> turns;
    }
  }
  return turns;
}

void trial(const char* name, rescue::Timers timers) {
  rescue::Pulses pulses{.timing = rescue::Pulse{timers}, .main = rescue::Pulse{timers}};
  pulses.main.beat(1h);
  const rescue::Rescuer rescuer(pulses, 99);
  std::atomic<Nanos> longest{};
  std::jthread timing([&](const std::stop_token& stop) {
    for (auto last = Steady::now(); !stop.stop_requested(); last = Steady::now()) {
      pulses.timing.beat(8ms, rescue::slack_within(1600ms, 8ms));
      platform::sleep_for(8ms);
      longest = std::max(longest.load(), Steady::now() - last);
    }
  });
  std::this_thread::sleep_for(1s);
  const long before = rescuers_turns();
  std::this_thread::sleep_for(2s);
  const long idle = rescuers_turns() - before;
  std::jthread([] {
    platform::take_priority(70);
    for (const auto end = Steady::now() + 2s; Steady::now() < end;) {
    }
  }).join();
  std::this_thread::sleep_for(100ms);
  std::printf("%s: %ld wake-ups in 2 s; the longest gap was %ld ms\n", name, idle, longest.load() / 1ms);
}

int main() {
  ::mount("proc", "/proc", "proc", 0, nullptr);
  std::ofstream{"/proc/sys/kernel/sched_rt_runtime_us"} << "-1\n";
  trial("as detected", rescue::kernels_timers());
  trial("the timer alone", rescue::Timers::kInInterrupts);
  std::fflush(stdout);
  std::this_thread::sleep_for(100ms);
  ::reboot(RB_POWER_OFF);
}
