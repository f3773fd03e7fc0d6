// What the agent publishes next, as pure functions. Writer and PageModel both go by them.
//
// An entry holds all that the next one depends on. So an agent may die at any step, and another carries on.
#pragma once

#include <cstdint>
#include <optional>

#include "clock/page/bound_checker.h"
#include "clock/page/terms.h"

namespace cotime::clock {

// A *bend* is a new model that continues the old one without a step. It takes over this long after it is
// made. Even at half speed, no ceiling has reached that point by then.
constexpr Nanos kLead = 4 * kQuantum;

struct Entry {
  Terms terms;
  Retractions retractions;
  BoundChecker bound_checker;
  std::optional<Stretch> found_wrong;  // A stretch that this very entry has found wrong.
};

// The ceiling that puts `terms` in force in place of `ceiling`.
[[nodiscard]] Cover cover_under(const Terms& terms, Cover ceiling);

// The first entry of a page that follows no earlier page. Its clock is not set. `random` names its lineage.
[[nodiscard]] Entry unset_entry(std::uint64_t random, const View& view);

// The first entry for a guest that has lost its page. The clock runs on from the top of the quantum of
// `least`, with no bound. `timescale` is 0 if it is not known whose time that is.
[[nodiscard]] Entry adrift_entry(std::uint64_t random, const View& view, HostTime least, std::uint64_t epoch,
                                 std::uint64_t timescale);

// The model that the next one must continue, where `verdict` finds no disruption.
[[nodiscard]] ClockModel model_in_force(const Terms& terms, const View& view, const Verdict& verdict);

// Accounts for the disruption that `verdict` found. A held clock restarts where it stands.
[[nodiscard]] Entry disrupted(const Entry& before, const View& view, const Verdict& verdict,
                              bool region_lost = false);

// Publishes `model`, where `verdict` finds no disruption. It is a bend that takes over `lead` from now,
// unless it sets the clock: for the first time, or `by_consent` in a new epoch. Empty until the last bend has
// begun.
[[nodiscard]] std::optional<Entry> continued(const Entry& before, const View& view, const Verdict& verdict,
                                             const ClockModel& model, Nanos lead = kLead);

// What is known of a clock whose files have ended.
struct LostClock {
  Entry entry;
  Cover ceiling;  // As it was when it ended, or else the last that was seen.
  View view;      // Of its own region, after that. A region that is gone has a signal of 0.
};

struct Succession {
  Entry entry;
  Disruption found = Disruption::kNone;
};

// The first entry of the next page on the same counter, in `epoch`. It is nowhere lower than the lost clock,
// and keeps its bound unless a disruption has come. `new_region` is a view of the next page's, if that is
// another.
[[nodiscard]] Succession succeeded(const LostClock& lost, std::uint64_t epoch,
                                   const std::optional<View>& new_region);

}  // namespace cotime::clock
