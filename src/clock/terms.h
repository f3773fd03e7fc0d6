// The rules of the clock page, as pure functions: what a reader makes of what it sees, and what the agent
// publishes next. Reader, Writer and PageModel all go by these.
//
// Readers leave no record, so nobody knows the last reading before the counter jumped. A dated marker gives
// a time after that reading, and the clock stands at the most that it can have shown by then. From there it
// follows the host's published time, and a running agent lets it run on, until there is fresh evidence.
//
// Until the agent publishes again, no later marker or alarm lowers what a reader makes of the same terms.
#pragma once

#include <cstdint>
#include <optional>

#include "clock/clock_model.h"
#include "records/account.h"
#include "records/host_status.h"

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

  // The rest matter only while the signal is not the one that the terms account for.
  records::Dated marked;         // When the signal's marker was raised.
  records::Dated before_alarm;   // The latest of the host's times that an alarm has taken away.
  records::Dated marked_before;  // When an earlier marker was raised.
  bool marked_is_stale = false;  // `marked` is an earlier marker's too, as after the guest has marked itself.
  std::uint64_t last_with_a_date = 0;  // Names that marker, if it is known.
  bool never_steps_back = false;       // The reference.
  std::uint64_t followed = 0;          // The timescale that an agent last saw in the region.
  records::Account account{};          // Only the agent fetches this, and only its tie goes by it.

  // Fills those in. They belong to `signal` if that is still in force afterwards.
  void look_behind(records::Signal signal, const records::HostStatus& status) {
    if (!signal.marking()) marked = status.marked.load();
    before_alarm = status.before_alarm.load();
    marked_before = status.marked_before.load();
    marked_is_stale = status.dated_marker.load() != signal.marker();
    last_with_a_date = status.last_with_a_date();
    never_steps_back = status.reference_never_steps_back();
    followed = status.followed_timescale.load();
  }
};

// A model, and what it takes to keep it honest and in order.
struct Terms {
  ClockModel model;
  Markers markers;              // The values that the model accounts for.
  std::uint64_t timescale = 0;  // The one that the model was last steered to.
  // A time that the host had passed at `tied_at`. It tells how far the counter can have got by a later one.
  records::Dated tie;
  RawTime tied_at{};
  RawTime published_at{};
  HostTime host_seen{};  // The host's published time then.
  std::uint32_t disruptions = 0;
  bool follows_host = false;  // From a pause or jump until fresh evidence, it is never below the host's time.
  // Names the last marker with a date that these terms account for, or is 0. To release 0.4.0 it is padding,
  // so its agent may leave anything here. That names no marker, and its ties allow for no step.
  std::uint32_t date_tag : 24 = 0;

  static constexpr std::uint32_t kTags = (1U << 24U) - 1;

  [[nodiscard]] bool is_set() const { return model.ceiling != Status::kUnsynced; }
  [[nodiscard]] bool is_bounded() const { return is_set() && model.bound.initial != kUnbounded; }
};

struct Verdict {
  Reading reading;
  Disruption disruption = Disruption::kNone;  // One that the terms do not yet account for.
  bool stands = false;                        // The counter does not move the clock.
};

// A model's best estimate of the reference, and the bound of that, whatever is still to be slewed.
[[nodiscard]] HostTime aim_at(const ClockModel& model, RawTime now);
[[nodiscard]] Nanos bound_at(const ClockModel& model, RawTime now);

// The model with the bound that its evidence gives it, shown or not. See unvouched().
[[nodiscard]] ClockModel proved_by(const Terms& terms);

// True if the reference had passed the far edge of the bound before the reading was taken.
[[nodiscard]] constexpr bool host_is_ahead(HostTime host, const Reading& reading) {
  return ns(host) != 0 && reading.status != Status::kUnsynced && reading.error != kUnbounded &&
         Int128{ns(host)} - ns(reading.time) > reading.error.count();
}

[[nodiscard]] Verdict judge(const Terms& terms, const View& view);

// The model that the next one must continue.
[[nodiscard]] ClockModel model_in_force(const Terms& terms, const View& view);

// Terms that account for what `verdict` found. They are unbounded, and nowhere lower than it.
[[nodiscard]] Terms disrupted(const Terms& before, const View& view, const Verdict& verdict);

struct Handover {
  Terms terms;
  Disruption found = Disruption::kNone;
};

// The first terms of a new page, in the next epoch. They are nowhere lower than `verdict`, which is of the
// old page at `last`. `new_region` is a look at the new page's region, if that is another.
[[nodiscard]] Handover handed_over(const Terms& before, const View& last, const Verdict& verdict,
                                   const std::optional<View>& new_region);

// Unbounded terms that start at the host's last time, for a guest that has lost its page. Empty unless the
// region has a dated marker, at which the lost page's readers may be standing.
[[nodiscard]] std::optional<Terms> started_at_marker(const View& view, std::uint64_t epoch_offset);

// For the `first` terms of a clock that goes on from a `lost` one in the same region. The host's last time
// may be stale, so they take the lost one's tie, unless that is looser or `last` shows a disruption since.
// `now` is the new page's counter, just after `last`.
void inherit_tie(Terms& first, const Terms& lost, const View& last, RawTime now);

// The terms that publish `model` at this moment. Empty if a disruption has come, or if the model was made for
// a clock that stood ahead of it and has since been passed.
[[nodiscard]] std::optional<Terms> continued(const Terms& before, const View& view, const ClockModel& model);

// Whether `next` owes no order to `before`: it is the first setting, or begins an epoch by consent.
[[nodiscard]] bool sets_clock(const Terms& before, const Terms& next);

}  // namespace cotime::clock
