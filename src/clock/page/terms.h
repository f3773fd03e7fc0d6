// What the agent publishes for readers, and what a reader makes of it. It is all pure, so the library, the
// agent and virtual time go by the same rule.
#pragma once

#include <cstdint>

#include "clock/page/clock_model.h"
#include "clock/page/cover.h"
#include "protocol/records/host_status.h"

namespace cotime::clock {

enum class Disruption : std::uint8_t {
  kNone,
  kMarker,     // The hypervisor says that the counter froze or jumped.
  kHostAhead,  // The host's published time is beyond the bound: a pause without a marker.
  kWentBack,   // The counter is below a value that it has had.
  kAlarm,      // The reference broke or is another one, or the region is void or absent.
};

// The words that outsiders change to void the clock.
struct Markers {
  records::Signal signal;
  std::uint64_t vmclock = 0;

  friend bool operator==(const Markers&, const Markers&) = default;
};

// All that a guest can see of the world at one moment.
struct View {
  RawTime counter{};
  Markers markers;
  records::Dated host;  // As the daemon last published it. Its time is 0 if there is none.

  // As in HostStatus. They matter only while the signal is not the one that the terms account for.
  records::Dated marked;
  records::Dated marked_before;
  std::uint64_t dated_marker = 0;
  std::uint64_t marks = 0;  // How many markers have been completed.
  bool settable = false;    // The reference is known to be one that can be set.
  bool steady = false;      // The reference cannot be set. Only the agent asks.
  Cover trail;              // The observers' highest trail, if a marker lacks a date.
};

// A model, and what goes with it for as long as it is in force.
struct Leg {
  ClockModel model;
  std::uint64_t timescale = 0;  // The one that the clock was last steered to.
  bool adrift = false;          // The counter has jumped, and no exchange has found the time since.
  std::uint8_t steady = 0;      // 1 if the reference of that timescale cannot be set.

  [[nodiscard]] bool is_bounded() const {
    return model.ceiling != Status::kUnsynced && model.bound.initial != kUnbounded;
  }
  // The model with the bound that its evidence gives it, shown or not. See unvouched().
  [[nodiscard]] ClockModel proved() const { return is_bounded() ? model : lapsed(model); }
};

// How the terms of one generation follow those of the one before.
enum class Change : std::uint32_t {
  kRestart,  // At once, and with no regard for the counter's past.
  kBend,     // `last` is the model before, and `next` takes over a little later.
  kSame,     // The times are the same. Only the bound may have gone.
};

struct Terms {
  std::uint64_t generation = 0;  // It counts on through pages that succeed each other,
  std::uint64_t lineage = 0;     // from this one, which is random.
  std::uint64_t consented = 0;   // The last generation that an operator's consent began, or 0.
  Markers markers;               // The values that these terms account for.
  RawTime published_at{};
  HostTime host_seen{};     // The host's published time then.
  std::uint64_t marks = 0;  // As the view's, once the marker in `markers` is complete.
  Leg last;                 // In force until `from`.
  Leg next;
  RawTime from{};
  std::uint32_t disruptions = 0;
  Change change = Change::kRestart;

  [[nodiscard]] bool is_set() const { return next.model.ceiling != Status::kUnsynced; }
  [[nodiscard]] const Leg& leg_at(RawTime counter) const { return counter < from ? last : next; }
};

struct Verdict {
  Reading reading;
  Disruption disruption = Disruption::kNone;  // One that the terms do not yet account for.
  bool held = false;                          // The reading is `stand`, until the agent restarts the clock.
  HostTime stand{};                           // Where the clock stands, if it is held now.
};

// True if a marker has come since the terms, and has no date on their timescale. Nor will a date do if the
// reference may have been set back before it, as after an alarm or while no daemon watches.
[[nodiscard]] bool lacks_a_date(const Terms& terms, const View& view);

// `ceiling` must have been loaded before the view's counter. A member then raises it to cover_for().
[[nodiscard]] Verdict judge(const Terms& terms, Cover ceiling, const View& view);

[[nodiscard]] constexpr Cover cover_for(const Terms& terms, const Verdict& verdict) {
  return Cover::of(verdict.reading.time, terms.generation, verdict.held);
}

// Raises the reading's time to at least `time`, and keeps its bound true.
constexpr void lift(Reading& reading, HostTime time) {
  if (time <= reading.time) return;
  if (reading.error != kUnbounded) reading.error += time - reading.time;
  if (reading.error > kSyncedLimit) reading.status = Status::kHoldover;
  reading.time = time;
}

// A time whose quantum is mixed with its epoch, so that a clock which was set back does not meet it again.
[[nodiscard]] constexpr std::uint64_t trace_of(HostTime time, std::uint64_t epoch) {
  return static_cast<std::uint64_t>(ns(time)) + (epoch * 0x9E37'79B9'7F4A'7C15U & ~Cover::kLowBits);
}

// A cover keeps order between quanta, and the trace of the `latest` reading keeps it within one.
[[nodiscard]] constexpr Nanos lag_behind(std::uint64_t trace, std::uint64_t latest) {
  return Nanos{(trace ^ latest) <= Cover::kLowBits && trace < latest ? latest - trace : 0};
}

// A model's best estimate of the reference, and the bound of that, whatever is still to be slewed.
[[nodiscard]] HostTime aim_at(const ClockModel& model, RawTime now);
[[nodiscard]] Nanos bound_at(const ClockModel& model, RawTime now);

}  // namespace cotime::clock
