// The final pass: sets the readers' logs against the faults that landed.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sim/judge/evidence.h"

namespace cotime::sim {

enum class Promise : std::uint8_t {
  kOrder,
  kSlewing,
  kSynced,
  kHoldover,
  kOvershoot,
  kRecovery,
  kHerd,
  kCalibration,
  kFiring,
  kTranslation,
  kSyncedUntil,
};

// The keys of "promises" in report.json.
constexpr std::array<std::string_view, 11> kPromiseNames{
    "never_backwards", "slews_only",         "synced_within_1us", "holdover_honest",
    "no_overshoot",    "recovery_3s",        "no_herd",           "calibration_durable",
    "firing_honest",   "translation_honest", "synced_until_kept"};

struct Breach {
  Promise promise = Promise::kOrder;
  std::optional<std::size_t> guest;
  Nanos at{};
  std::uint64_t count = 1;
  std::string what;
  std::string assumption;  // The one that the scenario broke, if any.
};

struct Recovery {
  std::string after;  // "boot", "pause", "daemon outage", ...
  Nanos from{};
  Nanos took{};
};

// A place where the scenario breaks what the promises assume.
struct BrokenAssumption {
  std::string what;
  Nanos at{};
  std::optional<Nanos> detected_after;  // Empty if the guest never left SYNCED.
  std::uint64_t wrong_readings = 0;
  Nanos wrong_for{};  // From `at` to the last of them.
  Nanos worst_excess{};
};

// The enumerations are in the order of their keys in report.json.
enum class DropoutCause : std::uint8_t {
  kDaemonOutage,
  kAgentOutage,
  kNoCleanSample,
  kBrokenAssumption,
  kBusyHost,
  kLostFile,
  kOther
};
constexpr std::array<std::string_view, 7> kDropoutCauseNames{
    "daemon_outage", "agent_outage", "no_clean_sample", "broken_assumption", "busy_host",
    "lost_file",     "other"};

// The first reason that applies.
enum class Avoidable : std::uint8_t {
  kStillProved,     // The completed exchanges still proved 900 ns.
  kEnteredTooSoon,  // It entered SYNCED under 2 s before, and nothing has got worse since.
  kShortOutage,     // In an outage of up to 400 ms, after 1 s of round trips under 0.9 us.
  kSingleFailure,   // Its exchanges ceased while the daemon or the standby had to serve without the other.
};
constexpr std::array<std::string_view, 4> kAvoidableNames{"still_proved", "entered_too_soon", "short_outage",
                                                          "single_failure"};

struct Dropout {
  Span span;
  DropoutCause cause = DropoutCause::kOther;
  std::optional<Avoidable> avoidable;
  Nanos gap{};                 // Between the exchanges before and after it began.
  Nanos margin{};              // For which SYNCED outlasted the first of those.
  bool entry_was_due = false;  // The exchanges before the last entry into SYNCED called for that entry.
};

struct GuestVerdict {
  std::uint64_t readings = 0;
  std::vector<Dropout> dropouts;
  std::uint64_t unlisted_dropouts = 0;   // Past what a reader's log holds. They count as avoidable.
  Nanos outside_synced{};                // While the guest was on, and not paused.
  std::vector<Span> not_judged;          // Over 3 s outside SYNCED, in which too little could be proved.
  std::vector<Span> missed_after_leaps;  // Likewise, while it paid back a leap that had no dated marker.
  std::uint64_t spreads_not_judged = 0;  // Shared faults with too few rounds around them to show a herd.
  Quantiles error;                       // While SYNCED.
  Quantiles bound;                       // Likewise.
  Nanos worst_holdover_bound{};
  Nanos worst_overshoot{};
  std::optional<Nanos> excused_overshoot;    // The worst of those past the limit that were not promised.
  std::optional<Nanos> disorder_after_loss;  // The furthest that a handle read below another: see kKnownBugs.
  std::vector<Recovery> recoveries;
  std::optional<Nanos> boot_recovery;   // The slowest.
  std::optional<Nanos> fault_recovery;  // The slowest after a pause or a daemon outage.
  std::vector<BrokenAssumption> assumptions;
  Quantiles scheduler_delay;               // Of firings, by the guest's own clock.
  Quantiles lateness;                      // Of firings, in truth.
  std::array<std::uint64_t, 3> firings{};  // By outcome.
};

// An open bug that the judge can tell from other breaches. It fails the run all the same.
struct KnownBug {
  std::string_view name;  // Of its file in journal/bugs.
  Promise promise;
  bool (*shows)(const GuestVerdict&);
};

constexpr std::array<KnownBug, 2> kKnownBugs{{
    {"handles-disagree-after-a-loss", Promise::kOrder,
     [](const GuestVerdict& guest) { return guest.disorder_after_loss.has_value(); }},
    {"undated-leap-takes-twice-its-length", Promise::kRecovery,
     [](const GuestVerdict& guest) { return !guest.missed_after_leaps.empty(); }},
}};

// The spread among the guests that fired for one deadline.
struct Skew {
  Nanos deadline{};
  Nanos total{};
  Nanos clock{};
  Nanos scheduler{};
};

// Over the pairs of guests that share a schedule and a number of threads, and the ticks that both were owed.
struct FiringPairs {
  static constexpr Nanos kApart{100'000};

  std::uint64_t ticks = 0;
  std::uint64_t apart = 0;  // They fired over kApart from each other, or one of them missed the tick.
};

struct Verdict {
  std::vector<GuestVerdict> guests;
  std::vector<Breach> breaches;  // In time order.
  // How many readings, recoveries and so on each promise was checked on.
  std::array<std::uint64_t, kPromiseNames.size()> checked{};
  std::vector<Skew> skews;
  std::array<FiringPairs, kMaxFireThreads> firing_pairs{};  // With one thread, and with two.
  std::vector<std::string> failures;

  [[nodiscard]] std::vector<std::string_view> known_bugs() const;  // Those that showed.
  [[nodiscard]] bool held() const { return breaches.empty() && failures.empty() && known_bugs().empty(); }
};

[[nodiscard]] Verdict judge(const Scenario& scenario, const Evidence& evidence);

// In the unit that suits it, such as "12.5 ms".
[[nodiscard]] std::string spoken(Nanos span);

}  // namespace cotime::sim
