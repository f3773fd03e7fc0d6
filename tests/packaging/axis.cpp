// An axis in a VM: it fires on each millisecond of TAI, and prints a line of JSON whenever it may fire again.
//
//   axis MAX_ERROR_NS
//
// A stop is timed from the last trusted tick to the next, by the guest's own raw clock. Under emulation that
// stands still while the VM does not run.
#include <cotime.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"

namespace cotime {
namespace {

constexpr std::int64_t kPeriodNs = 1'000'000;

void require(int result) {
  if (result < 0) throw std::runtime_error(cotime_strerror(result));
}

[[noreturn]] void fire(std::int64_t max_error_ns) {
  cotime_clock* clock = nullptr;
  require(cotime_open(nullptr, &clock));
  cotime_cycle* cycle = nullptr;
  require(cotime_cycle_open_on(clock, COTIME_TAI, kPeriodNs, 0, kPeriodNs, max_error_ns, &cycle));
  cotime_tick last{};
  Nanos last_fired = read_clock(CLOCK_MONOTONIC_RAW);
  for (bool stopped = true;;) {
    cotime_tick tick{};
    const int outcome = cotime_cycle_wait(cycle, &tick);
    require(outcome);
    if (outcome == COTIME_UNTRUSTED) {
      stopped = true;
      continue;
    }
    const Nanos now = read_clock(CLOCK_MONOTONIC_RAW);
    // A tick that comes again, or a move that did not stop the axis, gets a line too.
    if (stopped || tick.deadline_ns <= last.deadline_ns || tick.woke.epoch != last.woke.epoch) {
      const nlohmann::json line{{"stopped", stopped},          {"stop_ns", (now - last_fired).count()},
                                {"from_ns", last.deadline_ns}, {"to_ns", tick.deadline_ns},
                                {"epoch", tick.woke.epoch},    {"reference_ns", tick.woke.time_ns}};
      fmt::print("{}\n", line.dump());
      if (std::fflush(stdout) != 0) throw_errno("cannot print");
    }
    stopped = false;
    last = tick;
    last_fired = now;
  }
}

}  // namespace
}  // namespace cotime

int main(int argc, char** argv) {
  return cotime::exit_code_of("axis", [&]() -> int {
    if (argc != 2) throw cotime::BadInput("usage: axis MAX_ERROR_NS");
    cotime::fire(std::stoll(argv[1]));
  });
}
