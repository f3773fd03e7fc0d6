// Fires on each whole millisecond of the host's time, so all guests of a host fire together.
//
// An axis needs time to stop, so it goes safe while the clock is still SYNCED: as soon as SYNCED may end
// within that time, or at once on a disruption. Every deadline comes from a fresh reading, so a pause is
// followed by the next tick and never by a burst of the missed ones. It prints a line for each event, and
// stops on SIGINT or SIGTERM.
#include <poll.h>

#include <cotime.hpp>
#include <csignal>
#include <iostream>

namespace {

using namespace std::chrono_literals;
using cotime::Clock;

constexpr auto kPeriod = 1ms;
constexpr auto kTolerance = 50us;
constexpr auto kMaxError = 1us;
constexpr auto kTimeToStop = 100ms;
constexpr auto kLookEvery = 10ms;

volatile std::sig_atomic_t stopping = 0;

// Stands in for the hardware.
void act(const char* event, Clock::time_point time) {
  std::cout << event << ' ' << time.time_since_epoch().count() << '\n';
}

bool has_news(const Clock::Watch& watch, int timeout_ms) {
  pollfd descriptor{.fd = watch.fd(), .events = POLLIN, .revents = 0};
  return ::poll(&descriptor, 1, timeout_ms) > 0;
}

void fire_while_steady(const Clock& clock, Clock::Watch& watch, const Clock::Reading& armed) {
  // A disruption between two waits is invisible to both.
  const auto undisturbed = [&](const Clock::Reading& reading) {
    return reading.disruptions == armed.disruptions && reading.epoch == armed.epoch;
  };
  act("armed", armed.time);
  while (stopping == 0 && (!has_news(watch, 0) || watch.check().reason == Clock::Reason::steady)) {
    const Clock::time_point deadline{(clock.now().time.time_since_epoch() / kPeriod + 1) * kPeriod};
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
  Clock::Watch watch(clock, kTimeToStop, kLookEvery);
  while (stopping == 0) {
    if (!has_news(watch, -1)) continue;
    const Clock::Notice notice = watch.check();
    if (notice.reason == Clock::Reason::steady) fire_while_steady(clock, watch, notice.reading);
  }
} catch (const std::exception& error) {
  std::cerr << "actuator: " << error.what() << '\n';
  return 3;
}
