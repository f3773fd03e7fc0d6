#include "sim/oscillator/oscillator.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>

#include "sim/scenario/random.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kHost = kMaxGuests;
// Wander is a staircase with treads this long. At the default its risers are 1 ppb.
constexpr Nanos kTread = 32ms;
constexpr std::int64_t kMaxTreads = 32'768;
// However many steps add up, the counter still counts forwards.
constexpr double kMaxPpm = 400'000;

struct Change {
  double step_ppm = 0;
  double ramp_ppm_per_s = 0;
};

// Every moment at which a new line starts.
std::map<Nanos, Change> changes_of(const Scenario& scenario, std::size_t guest, bool with_pauses) {
  std::map<Nanos, Change> changes;
  const Nanos tread = std::max(kTread, scenario.length / kMaxTreads);
  for (Nanos at{0}; at < scenario.length; at += tread) changes.emplace_hint(changes.end(), at, Change{});
  for (const Event& event : scenario.events) {
    if (const auto* reference = event.as<Reference>()) {
      for (const Span& span : event.occurrences()) changes[span.at].step_ppm -= reference->step_ppm;
    }
    if (guest == kHost || !event.guests[guest]) continue;
    if (const auto* frequency = event.as<Frequency>()) {
      for (const Span& span : event.occurrences()) {
        changes[span.at].step_ppm += frequency->step_ppm;
        changes[span.at].ramp_ppm_per_s += frequency->ramp_ppm_per_s;
        changes[span.until].ramp_ppm_per_s -= frequency->ramp_ppm_per_s;
      }
    }
    // A little before the resume, so that the guest never runs on the old frequency afterwards.
    if (const auto* pause = event.as<Pause>(); pause != nullptr && pause->step_ppm != 0) {
      for (const Span& span : event.occurrences())
        changes[span.until - std::min<Nanos>(span.length() / 2, 10ms)].step_ppm +=
            with_pauses ? pause->step_ppm : 0;
    }
  }
  return changes;
}

std::uint64_t scale_with(std::uint64_t tick_scale, double gain) {
  return tick_scale + static_cast<std::uint64_t>(std::llround(static_cast<double>(tick_scale) * gain));
}

// Starts each segment where the last one ends. Fractions of a nanosecond are carried, so no error builds up.
void join(std::span<platform::CounterSegment> segments, int segment_shift) {
  Int128 start = Int128{segments.front().start_ns} << platform::kTickShift;
  for (platform::CounterSegment& segment : segments) {
    segment.start_ns = static_cast<std::int64_t>(start >> platform::kTickShift);
    start += Int128{segment.scale} << segment_shift;
  }
}

}  // namespace

Oscillator::Oscillator(const Scenario& scenario, const GuestSetup& setup, std::size_t guest, bool with_pauses)
    : length_(scenario.length) {
  constexpr double kTurn = 2 * std::numbers::pi;
  Random random(scenario.seed, {kOscillatorStream, guest});
  double ppm = random.within(setup.frequency_ppm);
  const double phase = random.fraction() * kTurn;
  const double wander = setup.shared_oscillator ? 0 : 1;
  double ramp = 0;
  Line last;
  for (const auto& [at, change] : changes_of(scenario, guest, with_pauses)) {
    const double passed = in_seconds(at - last.from);
    ppm +=
        ramp * passed + change.step_ppm + wander * random.normal(setup.walk_ppb / 1000 * std::sqrt(passed));
    ramp += change.ramp_ppm_per_s;
    const double sine =
        wander * setup.sine_ppm * std::sin(phase + kTurn * in_seconds(at) / setup.sine_period_s);
    last = {at, last.gained_ns + last.ppm * passed * 1000, std::clamp(ppm + sine, -kMaxPpm, kMaxPpm)};
    // A steady counter is one line, so that no rounding bends it.
    if (lines_.empty() || last.ppm != lines_.back().ppm) lines_.push_back(last);
  }
}

Oscillator Oscillator::of_guest(const Scenario& scenario, std::size_t guest) {
  return {scenario, scenario.guests.at(guest), guest, true};
}

Oscillator Oscillator::of_guest_unpaused(const Scenario& scenario, std::size_t guest) {
  return {scenario, scenario.guests.at(guest), guest, false};
}

Oscillator Oscillator::of_host(const Scenario& scenario) {
  return {scenario, GuestSetup{.frequency_ppm = {}, .sine_ppm = 0, .walk_ppb = 0}, kHost, false};
}

const Oscillator::Line& Oscillator::line_at(Nanos time) const {
  while (last_used_ + 1 < lines_.size() && lines_[last_used_ + 1].from <= time) ++last_used_;
  while (last_used_ > 0 && lines_[last_used_].from > time) --last_used_;
  return lines_[last_used_];
}

double Oscillator::gained_ns_at(Nanos time) const {
  const Line& line = line_at(time);
  return line.gained_ns + line.ppm * 1e-6 * static_cast<double>((time - line.from).count());
}

Nanos Oscillator::count_at(Nanos time) const {
  return time + Nanos{static_cast<std::int64_t>(gained_ns_at(time))};
}

double Oscillator::ppm_at(Nanos time) const { return line_at(time).ppm; }

Range Oscillator::ppm_range() const {
  const auto [least, most] = std::ranges::minmax(lines_, {}, &Line::ppm);
  return {least.ppm, most.ppm};
}

std::vector<platform::CounterSegment> Oscillator::counter_segments(std::uint64_t tick_scale,
                                                                   int segment_shift, Nanos origin) const {
  const std::uint64_t ticks = std::uint64_t{1} << segment_shift;
  const auto time_of = [&](std::size_t index) {
    return origin + Nanos{platform::ticks_to_ns(index * ticks, tick_scale)};
  };
  std::vector<platform::CounterSegment> segments;
  for (std::size_t index = 0; index == 0 || time_of(index - 1) < length_; ++index) {
    const Span span{time_of(index), time_of(index + 1)};
    const Line& first = line_at(span.at);
    const double gain = &first == &line_at(span.until) ? first.ppm * 1e-6
                                                       : (gained_ns_at(span.until) - gained_ns_at(span.at)) /
                                                             1e9 / in_seconds(span.length());
    segments.push_back({.scale = scale_with(tick_scale, gain)});
  }
  segments.front().start_ns = count_at(origin).count();
  join(segments, segment_shift);
  return segments;
}

// [least, most] holds the frequencies that every earlier line allows by now.
std::vector<Nanos> Oscillator::excursions(const sync::Envelope& envelope,
                                          const std::vector<Span>& fresh_starts) const {
  std::vector<Nanos> moments;
  auto fresh = fresh_starts.begin();
  double least = -envelope.max_ppm;
  double most = envelope.max_ppm;
  const auto forget = [&] { std::tie(least, most) = std::pair{-envelope.max_ppm, envelope.max_ppm}; };
  for (std::size_t i = 0; i < lines_.size(); ++i) {
    const Line& line = lines_[i];
    while (fresh != fresh_starts.end() && fresh->until < line.from) ++fresh;
    if (fresh != fresh_starts.end() && fresh->at <= line.from) forget();
    if (line.ppm < least || line.ppm > most) {
      moments.push_back(line.from);
      forget();
    }
    const Nanos until = i + 1 < lines_.size() ? lines_[i + 1].from : length_;
    const double drift = envelope.ramp_ppm_per_s * in_seconds(until - line.from);
    least = std::max({least - drift, line.ppm - envelope.step_ppm, -envelope.max_ppm});
    most = std::min({most + drift, line.ppm + envelope.step_ppm, envelope.max_ppm});
  }
  return moments;
}

void step_frequency(std::span<platform::CounterSegment> segments, std::uint64_t tick_scale, int segment_shift,
                    double ppm) {
  const auto step = static_cast<std::int64_t>(static_cast<double>(tick_scale) * ppm * 1e-6);
  const std::uint64_t least = scale_with(tick_scale, -kMaxPpm * 1e-6);
  const std::uint64_t most = scale_with(tick_scale, kMaxPpm * 1e-6);
  for (platform::CounterSegment& segment : segments)
    segment.scale = std::clamp(segment.scale + static_cast<std::uint64_t>(step), least, most);
  join(segments, segment_shift);
}

RawTime counter_at_boot(const Scenario& scenario, std::size_t guest, std::size_t boot) {
  Random random(scenario.seed, {kBootStream, guest, boot});
  return raw_time(std::llround(random.within(scenario.guests.at(guest).counter_start_s) * 1e9));
}

}  // namespace cotime::sim
