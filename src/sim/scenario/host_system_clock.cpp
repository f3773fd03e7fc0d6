#include "sim/scenario/host_system_clock.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// The end of a June, when a leap second may come.
constexpr Nanos kMidnight = std::chrono::sys_days{2030y / std::chrono::July / 1}.time_since_epoch();

// The span over which steering_limit_ppm applies.
constexpr Nanos kLimitSpan = 10s;

struct Change {
  double rate_ppm = 0;
  Nanos step{};
  int unsynchronized = 0;
  std::optional<std::chrono::seconds> tai_offset;
};

std::map<Nanos, Change> changes_of(const Scenario& scenario) {
  std::map<Nanos, Change> changes{{0s, {}}};
  for (const Event& event : scenario.events) {
    const auto* const clock = event.as<SystemClock>();
    if (clock == nullptr) continue;
    for (const Span& span : event.occurrences()) {
      Change& start = changes[span.at];
      start.rate_ppm += clock->rate_ppm;
      start.step += clock->step;
      start.unsynchronized += clock->synchronized ? 0 : 1;
      if (clock->tai_offset) start.tai_offset = clock->tai_offset;
      if (span.until == scenario.length) continue;
      Change& end = changes[span.until];
      end.rate_ppm -= clock->rate_ppm;
      end.unsynchronized -= clock->synchronized ? 0 : 1;
    }
  }
  return changes;
}

}  // namespace

bool has_system_clock(const Scenario& scenario) {
  return scenario.steering_limit_ppm ||
         std::ranges::any_of(scenario.events, [](const Event& event) { return event.as<SystemClock>(); });
}

HostSystemClock::HostSystemClock(const Scenario& scenario) : limit_ppm_(scenario.steering_limit_ppm) {
  Piece piece;
  int unsynchronized = 0;
  for (const auto& [at, change] : changes_of(scenario)) {
    unsynchronized += change.unsynchronized;
    const auto tai_offset = change.tai_offset.value_or(piece.tai_offset);
    piece = {.from = at,
             .even = even(piece, at) + change.step,
             .steps = piece.steps + change.step,
             .rate = piece.rate + change.rate_ppm * 1e-6,
             .stepped = at > 0s && (change.step != 0s || tai_offset != piece.tai_offset),
             .synchronized = unsynchronized == 0,
             .tai_offset = tai_offset};
    pieces_.push_back(piece);
  }

  // The date is chosen so that the leap falls where the scenario wants it.
  Nanos date = kMidnight - 12h;
  for (const Event& event : scenario.events) {
    const auto* const clock = event.as<SystemClock>();
    if (clock == nullptr || clock->leap == 0s) continue;
    leap_ = clock->leap;
    date = kMidnight + std::min(leap_, 0s) - even(*piece_at(event.span.at), event.span.at);
  }
  for (Piece& each : pieces_) each.even += date;
}

HostSystemClock::Pieces::const_iterator HostSystemClock::piece_at(Nanos time) const {
  return std::ranges::upper_bound(pieces_.begin() + 1, pieces_.end(), time, {}, &Piece::from) - 1;
}

Nanos HostSystemClock::even(const Piece& piece, Nanos time) {
  const Nanos elapsed = time - piece.from;
  return piece.even + elapsed +
         Nanos{static_cast<std::int64_t>(piece.rate * static_cast<double>(elapsed.count()))};
}

bool HostSystemClock::has_leapt(Nanos even) const { return even >= kMidnight + std::min(leap_, 0s); }

Nanos HostSystemClock::utc(Nanos time) const {
  const Nanos plain = even(*piece_at(time), time);
  return has_leapt(plain) ? plain - leap_ : plain;
}

Nanos HostSystemClock::tai(Nanos time) const {
  const Piece& piece = *piece_at(time);
  return even(piece, time) + piece.tai_offset;
}

platform::SystemClock::Setting HostSystemClock::setting(Nanos time) const {
  const Piece& piece = *piece_at(time);
  const Nanos set = piece.steps + utc(time) - even(piece, time);
  return {set, set, std::chrono::round<std::chrono::seconds>(tai(time) - utc(time))};
}

records::Calendar HostSystemClock::calendar(Nanos time) const {
  const Piece& piece = *piece_at(time);
  if (leap_ == 0s || has_leapt(even(piece, time))) return {piece.tai_offset + leap_};
  return {piece.tai_offset, leap_, kMidnight};
}

bool HostSystemClock::breaks_limit(Pieces::const_iterator piece) const {
  return limit_ppm_ && std::any_of(piece_at(piece->from - kLimitSpan), piece, [&](const Piece& earlier) {
           return std::abs(piece->rate - earlier.rate) * 1e6 > *limit_ppm_ * (1 + 1e-9);
         });
}

std::optional<Nanos> HostSystemClock::last_surprise(Span span) const {
  for (auto piece = piece_at(span.until); piece != pieces_.begin() && piece->from >= span.at; --piece) {
    if (piece->stepped || breaks_limit(piece)) return piece->from;
  }
  return std::nullopt;
}

}  // namespace cotime::sim
