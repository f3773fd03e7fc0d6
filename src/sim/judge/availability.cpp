// Dropouts, and the time taken to be SYNCED again.
#include <fmt/format.h>

#include <algorithm>

#include "sim/judge/checks.h"
#include "sync/settings.h"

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

void judge_stretch(const Hearing& hearing, const FreeStretch& stretch, const std::vector<Gap>& gaps) {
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
}

// When the guest must have had its first exchange since. Until then it may not know what the hindrance cost
// it.
Nanos first_round_after(const Hearing& hearing, const Hindrance& hindrance) {
  const Nanos period = sync::period_for(hearing.scenario.guests.at(hearing.guest).sync_hz);
  const Nanos needed = kFirstRound + period;
  for (const FreeStretch& stretch : hearing.timeline.free_stretches()) {
    if (stretch.span.at >= hindrance.span.until && stretch.span.length() >= needed)
      return stretch.span.at + needed;
  }
  return hindrance.span.until + needed;
}

// The spans in which leaving SYNCED is not a dropout. They excuse the gap that begins there, however long,
// but not the next one.
std::vector<Span> exempt_spans(const Hearing& hearing) {
  const Timeline& timeline = hearing.timeline;
  std::vector<Span> spans;
  for (const Hindrance& each : timeline.hindrances()) {
    if (each.cause == Cause::kBoot || each.cause == Cause::kRogue || each.cause == Cause::kPause) {
      spans.push_back({each.span.at, first_round_after(hearing, each)});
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
  if (hearing.evidence().readers.empty()) return;
  std::vector<Gap> gaps = gaps_of(hearing.evidence());
  Nanos last_reading{0};
  for (const ReaderLog& log : hearing.evidence().readers)
    last_reading = std::max(last_reading, log.observed.until);
  // Readers that fell silent, or never could open the clock, prove nothing.
  const bool silent =
      hearing.findings().readings == 0 || hearing.scenario.length - last_reading > kRecoveryLimit;
  if (silent && (gaps.empty() || gaps.back().span.until != Gap::kNever))
    gaps.push_back({Gap::kNever, {last_reading, Gap::kNever}});

  for (const FreeStretch& stretch : hearing.timeline.free_stretches()) judge_stretch(hearing, stretch, gaps);
  count_dropouts(hearing, gaps, exempt_spans(hearing));
}

}  // namespace cotime::sim
