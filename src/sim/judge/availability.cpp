// Dropouts, and the time taken to be SYNCED again.
#include <fmt/format.h>

#include <algorithm>

#include "sim/judge/checks.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// SYNCED that is lost again sooner than this, for no new reason, did not end the recovery.
constexpr Nanos kLasting = 1s;
constexpr Nanos kExchangesOwedFirst = 1s;
// An outage goes on after the launch, until the daemon has started and the guest's next round has come.
constexpr Nanos kFirstRound = 20ms;

// The start of the first SYNCED in the stretch that lasts. It is past the stretch's end if there was none.
Nanos recovered_in(const Span& stretch, const std::vector<Gap>& gaps) {
  Nanos recovered = stretch.at;
  for (const Gap& gap : gaps) {
    if (gap.span.until <= recovered) continue;
    if (gap.span.at - recovered >= kLasting || gap.span.at >= stretch.until) break;
    recovered = gap.span.until;
  }
  return recovered;
}

void note_recovery(const Hearing& hearing, const FreeStretch& stretch, Nanos took) {
  GuestVerdict& findings = hearing.findings();
  const Cause cause = stretch.after.cause;
  findings.recoveries.push_back({std::string(name(cause)), stretch.span.at, took});
  const auto keep_slowest = [&](std::optional<Nanos>& slowest) {
    slowest = std::max(slowest.value_or(0ns), took);
  };
  if (cause == Cause::kBoot || cause == Cause::kRogue) keep_slowest(findings.boot_recovery);
  if (cause == Cause::kPause || cause == Cause::kDaemonOutage) keep_slowest(findings.fault_recovery);
}

// Returns when the guest had recovered.
Nanos judge_stretch(const Hearing& hearing, const FreeStretch& stretch, const std::vector<Gap>& gaps) {
  const Nanos recovered = recovered_in(stretch.span, gaps);
  const Nanos waited = std::min(recovered, stretch.span.until) - stretch.span.at;
  if (recovered <= stretch.span.until || waited > kRecoveryLimit) {
    hearing.checked(Promise::kRecovery);
    note_recovery(hearing, stretch, waited);
  }
  if (waited > kRecoveryLimit) {
    hearing.breach(
        Promise::kRecovery, stretch.span.at,
        fmt::format("no lasting SYNCED for {} after a {}", spoken(waited), name(stretch.after.cause)));
  }
  for (const Gap& gap : gaps) {
    const Nanos stuck = std::min(gap.span.until, stretch.span.until) - gap.span.at;
    if (gap.span.at >= recovered && stuck > kRecoveryLimit)
      hearing.breach(Promise::kRecovery, gap.span.at,
                     fmt::format("outside SYNCED for {} with nothing in its way", spoken(stuck)));
  }
  return recovered;
}

// `recoveries` has an entry for each free stretch.
Nanos recovered_from(const Hindrance& hindrance, const Timeline& timeline,
                     const std::vector<Nanos>& recoveries) {
  for (std::size_t i = 0; i < recoveries.size(); ++i) {
    const Span& stretch = timeline.free_stretches()[i].span;
    if (stretch.at >= hindrance.span.until && recoveries[i] <= stretch.until) return recoveries[i];
  }
  return Nanos::max();
}

// The spans in which leaving SYNCED is not a dropout.
std::vector<Span> exempt_spans(const Timeline& timeline, const std::vector<Nanos>& recoveries) {
  std::vector<Span> spans;
  for (const Hindrance& each : timeline.hindrances()) {
    if (each.cause == Cause::kBoot || each.cause == Cause::kRogue || each.cause == Cause::kPause) {
      spans.push_back({each.span.at, recovered_from(each, timeline, recoveries)});
    } else if (each.cause == Cause::kNoCleanSample ||
               (each.cause == Cause::kDaemonOutage &&
                (each.span.length() > kRideThrough ||
                 timeline.exchanging_before(each.span.at) < kExchangesOwedFirst))) {
      spans.push_back({each.span.at, each.span.until + kFirstRound});
    }
  }
  return spans;
}

void count_dropouts(const Hearing& hearing, const std::vector<Gap>& gaps, const std::vector<Span>& exempt) {
  GuestVerdict& findings = hearing.findings();
  for (const Gap& gap : gaps) {
    const Span span{gap.span.at, std::min(gap.span.until, hearing.scenario.length)};
    if (span.length() < 0ns) continue;
    findings.outside_synced += span.length();
    const Span leaving{gap.last_synced, gap.span.at};
    if (gap.last_synced != Gap::kNever &&
        std::ranges::none_of(exempt, [&](const Span& some) { return some.touches(leaving); }))
      findings.dropout_spans.push_back(span);
  }
  findings.dropouts = findings.dropout_spans.size();
  for (const ReaderLog& log : hearing.evidence().readers) findings.dropouts += log.unlisted_gaps;
}

}  // namespace

std::vector<Gap> gaps_of(const GuestEvidence& evidence) {
  std::vector<Gap> all;
  for (const ReaderLog& log : evidence.readers) std::ranges::copy(log.gaps.view(), std::back_inserter(all));
  std::ranges::sort(all, {}, [](const Gap& gap) { return gap.span.at; });
  std::vector<Gap> gaps;
  for (const Gap& gap : all) {
    if (gaps.empty() || gap.span.at > gaps.back().span.until) gaps.push_back(gap);
    gaps.back().span.until = std::max(gaps.back().span.until, gap.span.until);
  }
  return gaps;
}

void judge_availability(const Hearing& hearing) {
  if (hearing.findings().readings == 0) return;
  std::vector<Gap> gaps = gaps_of(hearing.evidence());
  Nanos last_reading{0};
  for (const ReaderLog& log : hearing.evidence().readers)
    last_reading = std::max(last_reading, log.observed.until);
  // Readers that fell silent prove nothing.
  if (hearing.scenario.length - last_reading > kRecoveryLimit &&
      (gaps.empty() || gaps.back().span.until != Gap::kNever))
    gaps.push_back({Gap::kNever, {last_reading, Gap::kNever}});

  std::vector<Nanos> recoveries;
  for (const FreeStretch& stretch : hearing.timeline.free_stretches())
    recoveries.push_back(judge_stretch(hearing, stretch, gaps));
  count_dropouts(hearing, gaps, exempt_spans(hearing.timeline, recoveries));
}

}  // namespace cotime::sim
