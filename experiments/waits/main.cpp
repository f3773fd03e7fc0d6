// The ways of sleeping before a deadline that journal/sleeping-wait.md compares, in bench_actuator's trials.
//
//   bench/with-clock build build/experiments/waits_experiment 1khz-fifo 4khz-fifo stalls-fifo
#include <poll.h>

#include <map>

#include "actuator/program.h"
#include "base/errors.h"
#include "base/kernel_clocks.h"

namespace cotime::bench {
namespace {

struct Design {
  const char* name;
  double odds = 100;         // One wake-up in this many overruns the margin. Zero keeps it at 150 us.
  double most_share = 0.67;  // Of the wait, that the margin may take.
  bool naps = false;  // Sleeps to twice the margin, and then again to a margin learned from short sleeps.
  bool counts_stalls = false;
};

struct Margin {
  double ns = 150'000;

  // Sleeps until `lead` before the deadline.
  void sleep(const Design& design, const Turn& turn, std::int64_t deadline, double lead) {
    const std::int64_t due = deadline - static_cast<std::int64_t>(lead);
    const Nanos span{due - turn.now()};
    if (span.count() < 10'000) return;
    const timespec timeout = to_timespec(span);
    ::ppoll(nullptr, 0, &timeout, nullptr);
    const auto lateness = static_cast<double>(turn.now() - due);
    if (design.odds == 0 || (lateness > 700'000 && !design.counts_stalls)) return;
    ns = std::min(700'000.0, lateness > ns ? ns * 1.125 : ns * (1 - 0.125 / (design.odds - 1)));
  }
};

Contender contender(const Design& design) {
  return {design.name, [design](Turn& turn) {
            thread_local std::map<std::string, std::array<Margin, 2>> learned;
            auto& margins = learned[design.name];
            turn.follow([&](std::int64_t deadline) {
              const double most = design.most_share * static_cast<double>(deadline - turn.now());
              if (design.naps) margins[1].sleep(design, turn, deadline, margins[1].ns + margins[0].ns);
              margins[0].sleep(design, turn, deadline, std::min(margins[0].ns, most) + 5000);
              while (turn.now() < deadline) continue;
            });
          }};
}

}  // namespace
}  // namespace cotime::bench

int main(int argc, char** argv) {
  using namespace cotime::bench;
  return cotime::exit_code_of("waits_experiment", [&] {
    return run_contest(
        argc, argv,
        {contender({.name = "fixed 150 us", .odds = 0}), contender({.name = "1 in 25", .odds = 25}),
         contender({.name = "1 in 100"}), contender({.name = "1 in 400", .odds = 400}),
         contender({.name = "1 in 100, stalls", .counts_stalls = true}),
         contender({.name = "two sleeps", .naps = true}), contender({.name = "spin half", .most_share = 0.5}),
         contender({.name = "spin 0.85", .most_share = 0.85})});
  });
}
