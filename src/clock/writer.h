// The agent's side of the clock page. Each round:
//
//   check()  ...exchanges...  check()  next_switch()  publish(course)
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/time.h"
#include "clock/course.h"
#include "clock/marks.h"
#include "clock/page.h"
#include "clock/surroundings.h"
#include "platform/counter.h"
#include "platform/fault_points.h"
#include "platform/mapping.h"

namespace cotime::clock {

enum class Disruption : std::uint8_t {
  kNone,
  kMarker,     // The hypervisor says that the counter froze or jumped.
  kHostAhead,  // The host's published time is beyond the bound: a pause without a marker.
  kWentBack,   // The counter is below a value that it has had.
  kAlarm,      // The daemon says that the reference broke.
};

class Writer {
 public:
  // Creates the page, or takes over and settles the one that an earlier agent left in this boot.
  // Throws if another agent owns it.
  Writer(const std::filesystem::path& page, const Sources& sources, platform::FaultPoints& faults);

  [[nodiscard]] const platform::Counter& counter() const { return surroundings_.counter(); }

  // Reports each disruption once. Readers distrust the page from the disruption until the first publish()
  // after the check() that reported it, and current() is unbounded from that check() on.
  [[nodiscard]] Disruption check();

  // The course that the next one must continue.
  [[nodiscard]] const Course& current() const { return entry_.course; }

  // Where the next course may take over.
  [[nodiscard]] RawTime next_switch() const;

  // Requires course.slew.anchor to be the last next_switch(). If the clock has since left the course's slew,
  // the slew restarts from where the clock is, and current() shows that.
  void publish(const Course& course);

  // The private region's path now names another file. Readers follow by themselves.
  void region_replaced();

  [[nodiscard]] std::uint32_t disruptions() const { return entry_.terms.disruptions; }

 private:
  void follow_sources();
  void hold(const Markers& markers);
  // Fills the spare with `course`, joined to `before` at the moment that it returns.
  RawTime write_successor(const Entry& before, const Course& course, bool continues);
  void write_spare(const Entry& next);
  // Calls `write`, which fills the spare and returns the moment that it is meant for, until a flip follows
  // at once.
  template <class Write>
  void flip_promptly(bool settled, bool fused, Write write);
  void settle();
  void raise(HostTime value);
  [[nodiscard]] HostTime highest_old_reading();

  platform::FaultPoints& faults_;
  Sources sources_;
  platform::Descriptor lock_;
  platform::Mapping mapping_;
  Page& page_;
  Surroundings surroundings_;
  MarkFolder marks_;
  Entry entry_;  // The one in force.
  // These go out with the next entry.
  Markers accounted_;
  RawTime latest_{};                           // The counter's highest value since the last disruption.
  Disruption unreported_ = Disruption::kNone;  // Seen in a region that has since been replaced.
};

}  // namespace cotime::clock
