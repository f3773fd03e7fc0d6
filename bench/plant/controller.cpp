// A 1 kHz loop, to be run at a real-time priority. It prints when, and for how many ns, it was held up: ready
// to run, while another thread had its core. Interrupts switch no thread, and are left out.
//
//   bench_controller BUSY_US PHASE_US
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <utility>

#include "base/errors.h"
#include "base/kernel_clocks.h"
#include "platform/mapping.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kPeriod = 1ms;
constexpr Nanos kMostBusy = 900us;
constexpr Nanos kLeastHoldUp = 10us;  // A wake-up on a busy core can take as long.

Nanos now() { return read_clock(CLOCK_MONOTONIC); }

class HoldUps {
 public:
  void look() {
    const Nanos waited = waited_in_all();
    const Nanos held = waited - std::exchange(waited_, waited);
    if (held >= kLeastHoldUp)
      ::dprintf(STDOUT_FILENO, "%ld %ld\n", read_clock(CLOCK_MONOTONIC_RAW).count(), held.count());
  }

 private:
  // The second number is the thread's time on a run queue.
  [[nodiscard]] Nanos waited_in_all() const {
    std::array<char, 80> text{};
    if (::pread(statistics_.get(), text.data(), text.size() - 1, 0) < 0) throw_errno("cannot read schedstat");
    char* rest = nullptr;
    static_cast<void>(std::strtoll(text.data(), &rest, 10));
    return Nanos{std::strtoll(rest, nullptr, 10)};
  }

  platform::Descriptor statistics_ = platform::Descriptor::open("/proc/thread-self/schedstat", O_RDONLY);
  Nanos waited_ = waited_in_all();
};

[[noreturn]] void control(Nanos busy, Nanos phase) {
  if (busy > kMostBusy) throw BadInput("a loop must leave a tenth of its core");
  for (HoldUps hold_ups;;) {
    const Nanos tick = (now() - phase) / kPeriod * kPeriod + kPeriod + phase;
    const timespec wake = to_timespec(tick);
    static_cast<void>(::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &wake, nullptr));
    for (Nanos last = tick; last < tick + busy;) {
      const Nanos step = now() - last;
      if (last == tick || step >= kLeastHoldUp) hold_ups.look();
      last += step;
    }
  }
}

}  // namespace
}  // namespace cotime::bench

int main(int argc, char** argv) {
  return cotime::exit_code_of("bench_controller", [&]() -> int {
    using std::chrono::microseconds;
    if (argc != 3) throw cotime::BadInput("give BUSY_US PHASE_US");
    cotime::bench::control(microseconds{std::stoi(argv[1])}, microseconds{std::stoi(argv[2])});
  });
}
