// The stretches outside SYNCED, and the time taken to end them.
#include <fmt/format.h>

#include <algorithm>

#include "sim/judge/checks.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// SYNCED that is lost again sooner than this, for no new reason, did not end the recovery.
constexpr Nanos kLasting = 1s;
// A proof with less to spare than this gives a careful agent a reason to wait.
constexpr Nanos kMargin = 200ms;

class RecoveryJudge {
 public:
  RecoveryJudge(const CheckContext& context, const std::vector<Gap>& gaps, const Provable& provable)
      : context_(context),
        gaps_(gaps),
        provable_(provable),
        starved_(context.timeline.busy() | silences_of(context)) {}

  void judge() {
    for (const FreeStretch& stretch : context_.timeline.free_stretches()) judge_stretch(stretch);
    judge_whole_gaps();
  }

 private:
  [[nodiscard]] std::span<const Gap> gaps_in(const Span& span) const {
    const auto first =
        std::ranges::upper_bound(gaps_, span.at, {}, [](const Gap& gap) { return gap.span.until; });
    return {first, std::ranges::lower_bound(first, gaps_.end(), span.until, {},
                                            [](const Gap& gap) { return gap.span.at; })};
  }

  // The start of the first SYNCED in the stretch that lasts. It is past the stretch's end if there was none.
  [[nodiscard]] Nanos recovered_in(const Span& stretch) const {
    Nanos recovered = stretch.at;
    for (const Gap& gap : gaps_in(stretch)) {
      if (gap.span.at - recovered >= kLasting) break;
      recovered = gap.span.until;
    }
    return recovered;
  }

  [[nodiscard]] bool is_starved(const Span& span) const {
    return starved_.overlap(span) >= span.length() / 2;
  }

  // The scenario left a clean path. Slow exchanges are no excuse, since they may be the agent's own fault.
  void accuse(const Span& waited, std::string what) {
    context_.breach(Promise::kRecovery, waited.at, std::move(what));
    accused_.push_back(waited);
  }

  void note_recovery(const FreeStretch& stretch, Nanos took) const {
    context_.checked(Promise::kRecovery);
    GuestVerdict& findings = context_.findings();
    const Cause cause = stretch.after;
    findings.recoveries.push_back({std::string(name(cause)), stretch.span.at, took});
    const auto keep_slowest = [&](std::optional<Nanos>& slowest) {
      slowest = std::max(slowest.value_or(0ns), took);
    };
    if (cause == Cause::kBoot || cause == Cause::kRogue) keep_slowest(findings.boot_recovery);
    if (cause == Cause::kPause || cause == Cause::kDaemonOutage) keep_slowest(findings.fault_recovery);
  }

  void judge_stretch(const FreeStretch& stretch) {
    const Nanos recovered = recovered_in(stretch.span);
    const Span waited{stretch.span.at, std::min(recovered, stretch.span.until)};
    if (recovered <= stretch.span.until || waited.length() > kRecoveryLimit)
      note_recovery(stretch, waited.length());
    if (waited.length() > kRecoveryLimit)
      accuse(waited, fmt::format("no lasting SYNCED for {} after a {}", spoken(waited.length()),
                                 name(stretch.after)));
    for (const Gap& gap : gaps_in(stretch.span)) {
      const Span stuck{gap.span.at, std::min(gap.span.until, stretch.span.until)};
      if (stuck.at >= recovered && stuck.length() > kRecoveryLimit)
        accuse(stuck, fmt::format("outside SYNCED for {} with nothing in its way", spoken(stuck.length())));
    }
  }

  // When SYNCED was there for the taking: a proof stood for long, or the guest was free and only lacked
  // exchanges or CPU.
  [[nodiscard]] SpanSet chances() const {
    std::vector<Span> spans = provable_.lasting(kMargin).spans();
    std::erase_if(spans, [](const Span& span) { return span.length() < kLasting; });
    for (const FreeStretch& stretch : context_.timeline.free_stretches()) {
      if (stretch.span.length() >= kLasting && is_starved(stretch.span)) spans.push_back(stretch.span);
    }
    return SpanSet(std::move(spans));
  }

  // Faults that come oftener than every 3 s leave no stretch to judge, so a gap's chances are added up too.
  void judge_whole_gaps() const {
    const Timeline& timeline = context_.timeline;
    const SpanSet stopped =
        timeline.of({Cause::kBoot, Cause::kRogue, Cause::kPause, Cause::kDaemonOutage, Cause::kAgentOutage});
    const SpanSet owed =
        chances().without(stopped | timeline.of({Cause::kUnvouched, Cause::kClockAhead, Cause::kEnvelope,
                                                 Cause::kSharedOscillator}));
    const SpanSet owed_but_for_leaps = owed | timeline.of(Cause::kClockAhead).without(stopped);
    const SpanSet accused(accused_);
    for (const Gap& gap : gaps_) {
      const Span span{gap.span.at, std::min(gap.span.until, context_.scenario.length)};
      if (span.length() - stopped.overlap(span) <= kRecoveryLimit || accused.touches(span)) continue;
      const Nanos missed = owed.overlap(span);
      if (missed <= kRecoveryLimit) {
        GuestVerdict& findings = context_.findings();
        const bool after_leap = owed_but_for_leaps.overlap(span) > kRecoveryLimit;
        (after_leap ? findings.missed_after_leaps : findings.not_judged).push_back(span);
        continue;
      }
      context_.checked(Promise::kRecovery);
      context_.breach(Promise::kRecovery, span.at,
                      fmt::format("outside SYNCED for {}, though it could be proved for {} of that",
                                  spoken(span.length()), spoken(missed)));
    }
  }

  const CheckContext& context_;
  const std::vector<Gap>& gaps_;
  const Provable& provable_;
  SpanSet starved_;  // The host was busy, or exchanges were overdue.
  std::vector<Span> accused_;
};

}  // namespace

std::vector<Gap> gaps_of(const CheckContext& context) {
  const std::vector<Span>& losses = context.timeline.after_losses().spans();
  std::vector<Gap> all;
  for (const ReaderLog& log : context.evidence().readers) {
    const Nanos cut_off = log.confined && !losses.empty() ? losses.front().at : Gap::kNever;
    for (Gap gap : log.gaps.view()) {
      gap.span.until = std::min(gap.span.until, cut_off);
      if (gap.span.at < cut_off) all.push_back(gap);
    }
  }
  std::ranges::sort(all, {}, [](const Gap& gap) { return gap.span.at; });
  std::vector<Gap> gaps;
  for (const Gap& gap : all) {
    if (gaps.empty() || gap.span.at > gaps.back().span.until) gaps.push_back(gap);
    gaps.back().span.until = std::max(gaps.back().span.until, gap.span.until);
    gaps.back().margin_after = std::min(gaps.back().margin_after, gap.margin_after);
  }
  return gaps;
}

void judge_availability(const CheckContext& context) {
  if (context.evidence().readers.empty()) return;
  std::vector<Gap> gaps = gaps_of(context);
  Nanos last_reading{0};
  for (const ReaderLog& log : context.evidence().readers)
    last_reading = std::max(last_reading, log.observed.until);
  // Readers that fell silent, or never could open the clock, prove nothing.
  const bool silent =
      context.findings().readings == 0 || context.scenario.length - last_reading > kRecoveryLimit;
  if (silent && (gaps.empty() || gaps.back().span.until != Gap::kNever))
    gaps.push_back({Gap::kNever, {last_reading, Gap::kNever}});

  const Provable provable(context.setup(), context.evidence().exchanges, context.timeline);
  RecoveryJudge(context, gaps, provable).judge();
  judge_dropouts(context, gaps, provable);
}

}  // namespace cotime::sim
