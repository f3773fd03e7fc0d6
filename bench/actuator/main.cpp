// How often two guests on one schedule fire over 100 us apart, and at what CPU: libcotime's waits beside
// clock_nanosleep and a spin loop, from 100 Hz to 8 kHz, at normal and real-time priority, quiet and under
// load.
//
//   bench/with-clock build build/bench/bench_actuator [--seconds N] [TRIAL]...
#include "actuator/program.h"
#include "common/base/errors.h"

namespace cotime::bench {
namespace {

void race(Turn& turn) {
  cotime_tick tick{};
  while (cotime_cycle_wait(turn.cycle, &tick) >= 0 && turn.fire(tick.deadline_ns)) continue;
}

void back_up(Turn& turn) {
  cotime_tick tick{};
  while (cotime_cycle_back_up(turn.cycle, &tick) >= 0 && turn.fire(tick.deadline_ns)) continue;
}

}  // namespace
}  // namespace cotime::bench

int main(int argc, char** argv) {
  using namespace cotime::bench;
  return cotime::exit_code_of("bench_actuator", [&] {
    return run_contest(argc, argv,
                       {{"cycle", race}, {"cycle, backup", race, back_up}, {"cycle, race", race, race}});
  });
}
