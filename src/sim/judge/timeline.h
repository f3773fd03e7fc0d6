// What one guest was up against, and when.
#pragma once

#include <array>
#include <initializer_list>
#include <string_view>
#include <vector>

#include "sim/judge/evidence.h"
#include "sim/judge/spans.h"

namespace cotime::sim {

constexpr Nanos kRecoveryLimit = std::chrono::seconds{3};
// 400 ms, and enough to spare that an outage planned for 400 ms is not excused by landing late.
constexpr Nanos kRideThrough = std::chrono::milliseconds{410};

enum class Cause : std::uint8_t {
  kBoot,
  kRogue,  // Ends in a boot.
  kPause,
  kDaemonOutage,  // With no standby to serve in its place.
  kAgentOutage,
  kLostFile,  // The instant at which its page or region was lost.
  kNoCleanSample,
  kUnvouched,
  kClockAhead,  // By A, after a jump with no marker. At half speed it needs 2A.
  // The broken assumptions.
  kEnvelope,
  kSharedOscillator,
  kNoMarker,
};
constexpr std::size_t kCauses = static_cast<std::size_t>(Cause::kNoMarker) + 1;

[[nodiscard]] std::string_view name(Cause cause);

// A span in which SYNCED could not be expected.
struct Hindrance {
  Span span;
  Cause cause = Cause::kBoot;
};

// From the end of one hindrance to the start of the next, or to the end of the run.
struct FreeStretch {
  Span span;
  Cause after = Cause::kBoot;
};

class Timeline {
 public:
  Timeline(const Scenario& scenario, const Evidence& evidence, std::size_t guest);

  [[nodiscard]] const std::vector<Hindrance>& hindrances() const { return hindrances_; }  // By start.
  [[nodiscard]] const std::vector<FreeStretch>& free_stretches() const { return free_; }

  [[nodiscard]] const SpanSet& of(Cause cause) const { return by_cause_.at(static_cast<std::size_t>(cause)); }
  [[nodiscard]] SpanSet of(std::initializer_list<Cause> causes) const;
  [[nodiscard]] bool hindered(Cause cause, const Span& during) const { return of(cause).touches(during); }

  // While a load, a quota or gaps are in force. That excuses nothing.
  [[nodiscard]] const SpanSet& busy() const { return busy_; }

  // While just one of the daemon and the standby is dead or hung, and the other has to serve. Nor does that.
  [[nodiscard]] const SpanSet& single_failures() const { return single_failures_; }

  // The pauses in which its counter froze or jumped, marked or not.
  [[nodiscard]] const SpanSet& disruptions() const { return disruptions_; }
  // Those, its boots and the loss of its region: no earlier exchange says anything afterwards.
  [[nodiscard]] const SpanSet& fresh_starts() const { return fresh_starts_; }
  // From each broken assumption until it no longer tells: 3 s of freedom after an unmarked disruption, and
  // the next boot after a change of frequency, since the agent then keeps to a wider envelope.
  [[nodiscard]] const SpanSet& in_doubt() const { return in_doubt_; }

  // From each until it has had kRecoveryLimit of freedom.
  [[nodiscard]] const SpanSet& after_losses() const { return after_losses_; }
  // Those of them that were cuts, which may erase what some handles have already seen.
  [[nodiscard]] const SpanSet& after_cuts() const { return after_cuts_; }
  // From each such loss that no agent lived through, until the next boot.
  [[nodiscard]] const SpanSet& since_orphaned() const { return since_orphaned_; }
  // From each of those that may leave no file which has seen the latest time read, for as long as a reader
  // may come into the epoch that it began.
  [[nodiscard]] const SpanSet& without_witness() const { return without_witness_; }

  // The sum of the leaps with no dated marker that are being paid back at some time of the span.
  [[nodiscard]] Nanos leapt(const Span& during) const;

  // When, after `time`, the guest has first had kRecoveryLimit of freedom. Nanos::max() if never.
  [[nodiscard]] Nanos settled_after(Nanos time) const;

 private:
  void add_landed(const Scenario& scenario, const Evidence& evidence, std::size_t guest);
  void add_disruptions(const Scenario& scenario, const Evidence& evidence, std::size_t guest);
  void add_clocks_ahead(std::vector<std::pair<Nanos, Nanos>> leaps);
  void add_excursions(const Scenario& scenario, std::size_t guest);
  void add(const std::vector<Span>& spans, Cause cause);
  [[nodiscard]] std::vector<Span> spans_of(Cause cause) const;
  void find_free_stretches(Nanos length);
  void find_doubts();
  void follow_losses(const Scenario& scenario, const Evidence& evidence, std::size_t guest);
  [[nodiscard]] bool may_leave_no_witness(const Scenario& scenario, const std::vector<LandedFault>& losses,
                                          const LandedFault& loss) const;
  [[nodiscard]] Nanos next_boot_after(Nanos time) const;

  std::vector<Hindrance> hindrances_;
  std::array<SpanSet, kCauses> by_cause_;
  std::vector<FreeStretch> free_;
  std::vector<Span> long_free_;                // Those of at least kRecoveryLimit.
  std::vector<std::pair<Span, Nanos>> debts_;  // Each leap, and the time for paying it back.
  SpanSet busy_;
  SpanSet single_failures_;
  SpanSet disruptions_;
  SpanSet fresh_starts_;
  SpanSet in_doubt_;
  SpanSet after_losses_;
  SpanSet after_cuts_;
  SpanSet since_orphaned_;
  SpanSet without_witness_;
};

[[nodiscard]] bool strikes(const LandedFault& fault, const Scenario& scenario, std::size_t guest);

}  // namespace cotime::sim
