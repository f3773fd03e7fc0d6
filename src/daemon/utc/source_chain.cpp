#include "daemon/utc/source_chain.h"

#include <algorithm>
#include <limits>

namespace cotime::host {
namespace {

using namespace std::chrono_literals;
using records::SourceProgram;
using records::SourceQuality;
using records::SourceState;
using records::TimeSource;

// A servo's offset passes through zero all the time, so the last one alone would flatter. This is eight
// samples at PTP's default rate.
constexpr Nanos kEstimateCovers = 8s;
constexpr Nanos kLongestGapInQuestions = 1s;
constexpr Nanos kLongestFailover = 8s;

bool follows(const TimeSource& source) { return source.state == SourceState::kFollowing; }

// The id of a reference clock is the four letters of its `refid`.
bool is_named_as_card(const ChronyReport& chronyd) {
  const std::uint64_t start = chronyd.source.id >> 8;
  return start == ('P' << 16 | 'T' << 8 | 'P') || start == ('P' << 16 | 'H' << 8 | 'C');
}

// chronyd skips polls until it has four readings. If a card is read only at each Sync, those may span 6 s.
Nanos sampling_period(const ChronyReport& chronyd) {
  return std::max<Nanos>(std::chrono::seconds{1 << std::clamp<int>(chronyd.poll, 0, 24)}, 6s);
}

// The first reading in chronyd's last sample is no older.
Nanos sample_began(const ChronyReport& chronyd, Nanos now) {
  return now - std::chrono::seconds{chronyd.sample_age_s} - 1s - sampling_period(chronyd);
}

double size_of(Nanos span) { return std::abs(real(span)); }

SourceQuality grandmaster_of(const PtpAnswer& ptp4l) {
  return {.grandmaster = ptp4l.source.id,
          .clock_class = static_cast<std::uint8_t>(ptp4l.source.clock_class),
          .clock_accuracy = static_cast<std::uint8_t>(ptp4l.clock_accuracy)};
}

// IEC 61850-9-2 has a publisher go on through a failover, for as long as its error fits. The clock then runs
// at its servo's last rate, which is off by no more than that servo steers.
std::optional<SourceQuality> held_over(SourceQuality last, Nanos since, double limit_ppm) {
  constexpr double kNtpsDriftPpm = 15;  // What NTP allows a clock that is left alone.
  const std::int64_t units =
      last.held_over + (since + SourceQuality::kHoldoverUnit - 1ns) / SourceQuality::kHoldoverUnit;
  const double error_ns =
      last.unproved_error_ns + std::ceil(real(since) * (limit_ppm > 0 ? limit_ppm : kNtpsDriftPpm) / 1e6);
  if (last.grandmaster == 0 || last.unproved_error_ns == 0 ||
      units * SourceQuality::kHoldoverUnit > kLongestFailover ||
      error_ns > std::numeric_limits<std::uint32_t>::max())
    return std::nullopt;
  last.held_over = static_cast<std::uint8_t>(units);
  last.unproved_error_ns = static_cast<std::uint32_t>(error_ns);
  return last;
}

}  // namespace

struct SourceJudge::Chain {
  TimeSource source;
  SourceQuality quality;
  std::optional<double> error_ns;  // Empty unless every link is known.
  bool has_chronyd = false;
  Nanos offset{};  // Of the link that is farthest off.
  Nanos doubt{};   // An offset within this may be the network's.
  bool may_step = false;
  std::optional<Nanos> card_read{};  // When chronyd began its last sample of ptp4l's card.

  static Chain broken(SourceState state, SourceProgram program, bool has_chronyd) {
    return {.source = {state, program}, .has_chronyd = has_chronyd};
  }

  static Chain of(const ChronyReport& chronyd) {
    return {.source = chronyd.source,
            .error_ns = size_of(chronyd.source.offset) + real(chronyd.root_distance),
            .has_chronyd = true,
            .offset = chronyd.source.offset,
            .doubt = chronyd.root_distance,
            .may_step = !chronyd.is_reference_clock && chronyd.has_history == 0};
  }

  // ptp4l may steer only a network card's clock. Then nothing but the kernel shows that phc2sys copies it.
  static Chain of(const PtpAnswer& ptp4l, bool keeps_clock) {
    if (!follows(ptp4l.source)) return broken(ptp4l.source.state, SourceProgram::kPtp4l, false);
    if (ptp4l.only_measures != 0) return broken(SourceState::kLost, SourceProgram::kPtp4l, false);
    return {.source = ptp4l.source,
            .quality = grandmaster_of(ptp4l),
            .error_ns = keeps_clock ? std::optional{size_of(ptp4l.source.offset)} : std::nullopt,
            .offset = ptp4l.source.offset};
  }

  // Any reference clock may be ptp4l's card, but only its name can show that it is.
  static Chain through(const ChronyReport& chronyd, const PtpAnswer& ptp4l, bool is_timemasters) {
    if (!follows(ptp4l.source)) return broken(ptp4l.source.state, SourceProgram::kPtp4l, true);
    Chain chain = of(chronyd);
    const double errors = size_of(chronyd.source.offset) + size_of(ptp4l.source.offset);
    chain.offset = std::ranges::max({chronyd.source.offset, ptp4l.source.offset}, {}, size_of);
    chain.error_ns = errors + real(chronyd.root_distance);
    if (!is_named_as_card(chronyd)) return chain;
    // The root distance is left out, since for a reference clock it is mostly a figure from chrony.conf.
    chain.error_ns = errors;
    chain.doubt = {};
    chain.quality = grandmaster_of(ptp4l);
    if (ptp4l.only_measures == 0 && !is_timemasters) chain.source = ptp4l.source;
    chain.source.offset = chain.offset;
    return chain;
  }
};

SourceJudge::Chain SourceJudge::chain_of(const Links& links, Nanos now) {
  const auto& [kernel, chronyd, ptp4l, is_timemasters, took] = links;
  if (chronyd && follows(chronyd->source) &&
      (chronyd->is_reference_clock || !prefers_ptp4l_ || !kernel.may_be_linuxptps())) {
    chronyd_steered_ = now;
    if (!chronyd->is_reference_clock || !ptp4l) return Chain::of(*chronyd);
    Chain chain = Chain::through(*chronyd, *ptp4l, is_timemasters);
    chain.card_read = sample_began(*chronyd, now);
    // chronyd gives a reference clock up only after eight polls.
    const bool is_overdue = std::chrono::seconds{chronyd->sample_age_s} > 2 * sampling_period(*chronyd);
    if (is_overdue || *chain.card_read < card_may_step_) chain.error_ns.reset();
    return chain;
  }
  // A precise chronyd leaves the same word as linuxptp. The kernel counts its age in whole seconds.
  const bool linuxptp_keeps_clock =
      kernel.may_be_linuxptps() &&
      (!chronyd_steered_ || now - *chronyd_steered_ > kernel.age + 1s + kLongestGapInQuestions);
  if (ptp4l && (linuxptp_keeps_clock || !chronyd)) return Chain::of(*ptp4l, linuxptp_keeps_clock);
  if (!chronyd) return {};
  if (ptp4l && !follows(ptp4l->source) && ptp4l->source.state != SourceState::kUnknown)
    return Chain::broken(ptp4l->source.state, SourceProgram::kPtp4l, true);
  return Chain::broken(chronyd->source.state, SourceProgram::kChronyd, true);
}

// ptp4l steps its card as it locks. Its offset is then small at once, and so is chronyd's from before the
// step.
void SourceJudge::watch_card(const PtpAnswer& ptp4l, Nanos now) {
  if (ptp4l.source.state == SourceState::kUnknown) return;
  if (follows(ptp4l.source)) card_followed_ = now;
  const bool is_far =
      ptp4l.only_measures == 0 && size_of(ptp4l.source.offset) > real(records::kNearItsSource);
  if (is_far || !card_followed_ || now - *card_followed_ > kLongestFailover) card_may_step_ = now;
}

bool SourceJudge::has_settled(const Chain& chain, const Links& links, Nanos now) {
  const auto since = [now](std::optional<Nanos>& start, bool holds) {
    start = holds ? start.value_or(now) : std::optional<Nanos>{};
    return now - start.value_or(now);
  };
  const SourceState state = chain.source.state;
  const bool answers =
      state == SourceState::kFollowing || state == SourceState::kLost || state == SourceState::kUnknown;
  const Nanos following = since(following_since_, follows(chain.source));
  // Of a time daemon that cannot be asked, the kernel's word is all there is.
  if (since(unanswered_since_, !answers && links.kernel.standing.synchronized != 0) >= kFirstStepsLast ||
      (!links.chronyd && links.kernel.is_ntp_clients))
    return true;
  return chain.error_ns && (!chain.may_step || following >= kFirstStepsLast) &&
         chain.card_read.value_or(now) >= now - following &&
         size_of(chain.offset) <= real(std::max(chain.doubt, records::kNearItsSource));
}

// At least 1, or 0 if it does not fit.
std::uint32_t SourceJudge::worst_error(double error_ns, Nanos now) {
  errors_.emplace_back(now, std::max(error_ns, 1.0));
  while (now - errors_.front().first >= kEstimateCovers) errors_.pop_front();
  const double worst = std::ranges::max(errors_, {}, [](const auto& each) { return each.second; }).second;
  return worst <= std::numeric_limits<std::uint32_t>::max() ? static_cast<std::uint32_t>(worst) : 0;
}

SourceAnswer SourceJudge::judge(const Links& links, Nanos now) {
  if (links.ptp4l) watch_card(*links.ptp4l, now);
  const Chain chain = chain_of(links, now);
  const auto last_asked = std::exchange(asked_, now);
  if (!last_asked || now - links.took - *last_asked > kLongestGapInQuestions ||
      chain.source.state == SourceState::kUnknown)
    watched_since_ = now;

  SourceAnswer answer{.source = chain.source,
                      .quality = chain.quality,
                      .made = now,
                      .lasting_ppm = chain.has_chronyd && links.chronyd ? links.chronyd->lasting_ppm : NAN,
                      .is_young = now - watched_since_ < kEstimateCovers};
  if (chain.error_ns) answer.quality.unproved_error_ns = worst_error(*chain.error_ns, now);
  // On a server, a chronyd that steers the clock states an error, so the kernel's word speaks for itself.
  const bool is_on_server =
      links.chronyd && follows(links.chronyd->source) && !links.chronyd->is_reference_clock;
  if (chain.has_chronyd && !is_on_server) answer.quality.flags |= SourceQuality::kThroughChronyd;
  if (!has_settled(chain, links, now)) answer.quality.flags |= SourceQuality::kUnreached;
  return answer;
}

SourceWord SourceWord::at_boot() { return {.quality = {.flags = SourceQuality::kUnreached}}; }

SourceWord SourceWord::after(const SourceAnswer& answer, HostTime now, double limit_ppm) const {
  const bool is_fresh = source.heard <= now && now - source.heard <= TimeSource::kLasts;
  const bool is_awaited = answer.number == 0 || (answer.source.state == SourceState::kUnknown &&
                                                 answer.source.program != SourceProgram::kNone);
  const bool is_failing_over =
      answer.source.program == SourceProgram::kPtp4l &&
      (answer.source.state == SourceState::kLost || (is_awaited && quality.held_over != 0));
  if (is_fresh && is_failing_over) {
    if (answer.source.heard <= source.heard) return *this;
    const TimeSource lost{
        .state = SourceState::kLost, .program = SourceProgram::kPtp4l, .heard = answer.source.heard};
    if (const auto held = held_over(quality, lost.heard - source.heard, limit_ppm)) return {lost, *held};
  } else if (is_fresh && source.state != SourceState::kUnknown &&
             (is_awaited || answer.source.heard < source.heard)) {
    return *this;
  }

  SourceWord next{answer.source, answer.quality};
  // Another process may have seen a worse offset.
  if (is_fresh && follows(source) && answer.is_young && next.quality.unproved_error_ns != 0)
    next.quality.unproved_error_ns = std::max(next.quality.unproved_error_ns, quality.unproved_error_ns);
  // The first steps are over for good once an answer has said so.
  next.quality.flags &= ~SourceQuality::kUnreached;
  if (answer.number == 0 || answer.found_nobody || (answer.quality.flags & SourceQuality::kUnreached) != 0)
    next.quality.flags |= quality.flags & SourceQuality::kUnreached;
  return next;
}

bool SourceWord::awaits_first_steps() const {
  return (quality.flags & SourceQuality::kUnreached) != 0 && source.program != SourceProgram::kNone;
}

records::Standing SourceWord::standing(const KernelWord& kernel) const {
  const bool through_chronyd = (quality.flags & SourceQuality::kThroughChronyd) != 0;
  // phc2sys and chronyd go on copying a network card's clock when that follows nothing.
  const bool is_adrift = source.program == SourceProgram::kPtp4l &&
                         (source.state == SourceState::kLost || source.state == SourceState::kUnreachable);
  if (is_adrift && (through_chronyd || !kernel.is_ntp_clients)) return {};
  const bool stands =
      kernel.is_ntp_clients || kernel.may_be_linuxptps() || (through_chronyd && follows(source));
  return stands ? kernel.standing : records::Standing{};
}

}  // namespace cotime::host
