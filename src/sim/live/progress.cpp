#include "sim/live/progress.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "sim/injector/shared_state.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// Events that last the whole run are its background, and are left out.
std::string events_in_force(const Scenario& scenario, Nanos now) {
  std::vector<std::string> labels;
  for (const Event& event : scenario.events) {
    if (event.span == Span{Nanos::zero(), scenario.length} || !in_force(event, now)) continue;
    if (std::ranges::find(labels, event.label()) == labels.end()) labels.push_back(event.label());
  }
  return labels.empty() ? "" : fmt::format("   {}", fmt::join(labels, ", "));
}

std::size_t terminal_width() {
  winsize size{};
  return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

// Nobody may be reading, which must not end the run.
void say(const std::string& text) { static_cast<void>(std::fputs(text.c_str(), stderr)); }

}  // namespace

Progress::Progress(const Scenario& scenario)
    : scenario_(scenario), on_terminal_(::isatty(STDERR_FILENO) != 0) {
  say(fmt::format("{}: {} guests for {:g} s, seed {}\n", scenario.origin, scenario.guests.size(),
                  in_seconds(scenario.length), scenario.seed));
}

void Progress::show(Nanos now, std::size_t synced_guests) {
  const auto state = fmt::format("{} of {} SYNCED{}", synced_guests, scenario_.guests.size(),
                                 events_in_force(scenario_, now));
  if (!on_terminal_ && now - shown_at_ < (state == shown_ ? 10s : 1s)) return;
  shown_at_ = now;
  shown_ = state;
  const auto line = fmt::format("{:7.1f} s   {}", in_seconds(now), state);
  say(on_terminal_ ? fmt::format("\r{}\033[K", line.substr(0, terminal_width() - 1)) : line + "\n");
}

void Progress::finish() const { say(on_terminal_ ? "\r\033[K\n" : "\n"); }

}  // namespace cotime::sim
