// A raw counter as a function of true time, drawn from the scenario's seed: a chain of straight lines.
// It never stops or jumps. Whoever runs the guest adds an offset at each boot and after each pause.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/platform/counter.h"
#include "servo/sync/synchronizer.h"
#include "sim/scenario/scenario.h"

namespace cotime::sim {

class Oscillator {
 public:
  [[nodiscard]] static Oscillator of_guest(const Scenario& scenario, std::size_t guest);
  // The same, less the pauses' steps of frequency. A live run makes those itself, while the guest is stopped.
  [[nodiscard]] static Oscillator of_guest_unpaused(const Scenario& scenario, std::size_t guest);
  // Exact, except for `reference` events.
  [[nodiscard]] static Oscillator of_host(const Scenario& scenario);

  // Nominal nanoseconds counted since second 0. Outside the scenario the nearest line goes on.
  [[nodiscard]] Nanos count_at(Nanos time) const;
  [[nodiscard]] double ppm_at(Nanos time) const;
  [[nodiscard]] Range ppm_range() const;  // Over the whole scenario.

  // The segments of a counter file that counts as count_at() does. `tick_scale` is true nanoseconds per tick
  // (see platform::kTickShift), and `origin` is the time of the file's origin_ticks, which may be negative.
  [[nodiscard]] std::vector<platform::CounterSegment> counter_segments(std::uint64_t tick_scale,
                                                                       int segment_shift, Nanos origin) const;

  // The moments at which the frequency leaves the envelope. What went before is forgotten in each of
  // `fresh_starts` (in time order), during which the frequency may do anything.
  [[nodiscard]] std::vector<Nanos> excursions(const sync::Envelope& envelope,
                                              const std::vector<Span>& fresh_starts) const;

 private:
  struct Line {
    Nanos from{};
    double gained_ns = 0;  // Over true time, at `from`.
    double ppm = 0;
  };

  [[nodiscard]] const Line& line_at(Nanos time) const;
  [[nodiscard]] double gained_ns_at(Nanos time) const;

  Oscillator(const Scenario& scenario, const GuestSetup& setup, std::size_t guest, bool with_pauses);

  Nanos length_{};
  std::vector<Line> lines_;
  mutable std::size_t last_used_ = 0;  // So an oscillator is for one thread.
};

// Makes the segments run `ppm` faster from the first one's start, and joins them up again.
void step_frequency(std::span<platform::CounterSegment> segments, std::uint64_t tick_scale, int segment_shift,
                    double ppm);

// The counter's value when the guest boots for the (boot + 1)th time.
[[nodiscard]] RawTime counter_at_boot(const Scenario& scenario, std::size_t guest, std::size_t boot);

}  // namespace cotime::sim
