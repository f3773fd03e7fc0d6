// The hypervisor's side of one machine's counter file and vmclock page.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "common/platform/counter.h"
#include "common/platform/mapping.h"
#include "protocol/records/launch.h"
#include "sim/injector/shared_state.h"
#include "sim/oscillator/oscillator.h"

namespace cotime::sim {

// True nanoseconds per tick; see platform::kTickShift. Takes a tenth of a second.
[[nodiscard]] std::uint64_t measure_tick_scale();

class VirtualCounter {
 public:
  // Makes both files in `machine`.
  VirtualCounter(const std::filesystem::path& machine, const Oscillator& oscillator,
                 const SharedState& shared, Nanos length);

  // Call once, at second 0, before anything reads the counter.
  void begin(std::uint64_t ticks) { header().origin_ticks = ticks; }

  [[nodiscard]] RawTime now() const { return platform::Counter{header()}.now(); }

  // What a hypervisor would state now. A counter file's ticks are its nominal nanoseconds.
  [[nodiscard]] records::StatedRate rate() const;

  // Each requires that no thread of the machine can run.
  void set(RawTime value) { add(value - now()); }
  void add(Nanos jump) { header().offset_ns += jump.count(); }
  void step_frequency(double ppm);  // From now on, with no jump.
  void bump_marker();
  void count_boot() { ++header().boots; }

 private:
  [[nodiscard]] platform::CounterHeader& header() const { return counter_.as<platform::CounterHeader>(); }
  // The segment that holds this many ticks after the origin, and those after it.
  [[nodiscard]] std::span<platform::CounterSegment> segments_from(std::uint64_t elapsed) const;

  std::uint64_t tick_scale_;
  platform::Mapping counter_;
  platform::Mapping vmclock_;
};

}  // namespace cotime::sim
