// The agent's side of the clock page. Each round:
//
//   check()  ...exchanges...  check()  next_switch()  publish(course)
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/time.h"
#include "clock/course.h"
#include "platform/counter.h"
#include "platform/fault_points.h"

namespace cotime::clock {

// What readers map, read-only, besides the page.
struct Sources {
  std::filesystem::path counter;  // A counter file; empty for the TSC at its nominal rate.
  std::filesystem::path vmclock;  // Empty if there is none.
  std::filesystem::path region;   // The guest's private region, which holds the Notice.
};

enum class Disruption : std::uint8_t {
  kNone,
  kMarker,     // The hypervisor says that the counter froze or jumped.
  kHostAhead,  // The host's published time is beyond the bound: a pause without a marker.
  kWentBack,   // The counter is below a value that it has had.
  kAlarm,      // The daemon says that the reference broke.
};

// The host's UTC and TAI, as offsets from its reference.
struct Translation {
  Nanos utc_offset{};
  Nanos tai_offset{};
  Nanos error = kUnbounded;  // Of the offsets, when they were measured.
  HostTime measured_at{};
};

class Writer {
 public:
  // Creates the page, or takes over and settles the one that an earlier agent left in this boot.
  // Throws if another agent owns it.
  Writer(const std::filesystem::path& page, const Sources& sources, platform::FaultPoints& faults);

  [[nodiscard]] const platform::Counter& counter() const;

  // Reports each disruption once. Readers distrust the page from the disruption until the first publish()
  // after the check() that reported it, and current() is unbounded from that check() on.
  [[nodiscard]] Disruption check();

  // The course that the next one must continue.
  [[nodiscard]] const Course& current() const;

  // Where the next course may take over.
  [[nodiscard]] RawTime next_switch() const;

  // Requires course.slew.anchor to be the last next_switch().
  void publish(const Course& course);

  // Goes out with the next publish().
  void translate(const Translation& translation);

  // The private region's path now names another file. Readers follow by themselves.
  void region_replaced();

  [[nodiscard]] std::uint32_t disruptions() const;
};

}  // namespace cotime::clock
