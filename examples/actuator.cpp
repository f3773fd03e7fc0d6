// Fires on each whole millisecond of the host's time, so all guests of a host fire together.
//
// It goes safe as soon as the error may exceed 1 us, and arms again once SYNCED. Every deadline comes from a
// fresh reading, so a pause is followed by the next tick and never by a burst of the missed ones.
// It prints a line for each event, and stops on SIGINT or SIGTERM.
#include <cotime.hpp>
#include <csignal>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using cotime::Clock;

constexpr auto kPeriod = 1ms;
constexpr auto kTolerance = 50us;
constexpr auto kMaxError = 1us;

volatile std::sig_atomic_t stopping = 0;

// Stands in for the hardware.
void act(const char* event, Clock::time_point time) {
  std::cout << event << ' ' << time.time_since_epoch().count() << '\n';
}

void fire_while_trusted(const Clock& clock) {
  // A disruption between two waits is invisible to both.
  const Clock::Reading armed = clock.now();
  const auto undisturbed = [&](const Clock::Reading& reading) {
    return reading.disruptions == armed.disruptions && reading.epoch == armed.epoch;
  };
  act("armed", armed.time);
  for (Clock::Reading now = armed; stopping == 0; now = clock.now()) {
    const Clock::time_point deadline{(now.time.time_since_epoch() / kPeriod + 1) * kPeriod};
    const auto [outcome, woke] = clock.wait_until(deadline, kTolerance, kMaxError);
    if (outcome == Clock::Outcome::untrusted || !undisturbed(woke)) break;
    if (outcome == Clock::Outcome::on_time) act("fired", woke.time);
    if (outcome == Clock::Outcome::late) act("missed", deadline);
  }
  act("safe", clock.now().time);
  std::cout.flush();
}

}  // namespace

int main() try {
  for (const int signal : {SIGINT, SIGTERM})
    static_cast<void>(std::signal(signal, [](int) { stopping = 1; }));
  const Clock clock;
  while (stopping == 0) {
    if (clock.now().status == Clock::Status::synced) fire_while_trusted(clock);
    std::this_thread::sleep_for(kPeriod);
  }
} catch (const std::exception& error) {
  std::cerr << "actuator: " << error.what() << '\n';
  return 3;
}
