#include "daemon/reference/reference_watch.h"

#include <cmath>
#include <utility>

#include "common/platform/counter_file.h"

namespace cotime::host {
namespace {

using records::ReferenceState;

// No steering moves a clock by this much between two checks. It only names the cause.
constexpr double kStepNs = 100'000;

// A steady correction of any likely size is no trouble; it is changes that guests must allow for.
// A steered reference has its limit and no envelope, since a guest's own oscillator may use all of that.
sync::Envelope envelope_of(const Reference& reference) {
  constexpr double kMostPpm = 10'000;
  return reference.steered() ? sync::Envelope{kMostPpm, 0, 0} : sync::Envelope{kMostPpm};
}

std::optional<platform::Mapping> counter_file_of(const Options& options) {
  if (options.counter.empty()) return std::nullopt;
  return platform::map_counter_file(options.counter);
}

std::optional<ReferenceEvidence> evidence_of(const Reference& reference) {
  const auto evidence = reference.news().notes->reference.read();
  return evidence && evidence->timescale == reference.timescale() ? evidence : std::nullopt;
}

ReferenceEvidence first_evidence(const Reference& reference) {
  const auto inherited = evidence_of(reference);
  return inherited ? *inherited : ReferenceEvidence{.tick_scale = measured_tick_scale()};
}

}  // namespace

void alarm_unless_evidenced(const Reference& reference, const PortTable& port_table) {
  if (!reference.steered()) return;
  HostTime checked{};
  for (const Member& member : port_table.members) {
    records::HostStatus& status = member.region().host_status;
    // A marker in the outage takes the published time away. The guest's stamps are in question all the same.
    records::Dated last{status.timescale, host_time(status.host_time_ns)};
    if (last.time == HostTime{}) last = status.before_alarm.load();
    if (last.timescale != reference.timescale() || last.time <= checked) continue;
    // The other process may be serving, and writes its evidence before it publishes.
    checked = evidence_of(reference).value_or(ReferenceEvidence{}).checked;
    if (last.time > checked) status.warn_of_blindness();
  }
}

std::uint64_t measured_tick_scale() {
  static const std::uint64_t measured = platform::nominal_tick_scale();
  return measured;
}

HostCounter::HostCounter(const Options& options, std::uint64_t tick_scale)
    : file_(counter_file_of(options)),
      counter_(file_ ? platform::Counter(file_->as<platform::CounterHeader>())
                     : platform::Counter(tick_scale)) {}

ReferenceWatch::ReferenceWatch(const Options& options, const Reference& reference,
                               platform::FaultPoints& faults, ReferenceStanding& standing)
    : reference_(reference),
      faults_(faults),
      standing_(standing),
      role_(options.role),
      steering_limit_ppm_(reference.steered() ? options.steering_limit_ppm : 0),
      evidence_(first_evidence(reference)),
      counter_(options, evidence_.tick_scale) {
  if (const ReferenceStanding::Word word = standing.load(); word.fine()) troubles_seen_ = word.troubles;
  // The bounds that guests have through the outage were proved under the last daemon's limit.
  if (evidence_.timescale != 0)
    raised_ppm_ = std::max(steering_limit_ppm_ - evidence_.steering_limit_ppm, 0.0);
  proof_.restart(envelope_of(reference_), steering_limit_ppm_);
  if (evidence_.timescale == 0) {
    if (reference_.steered()) begin_proof();
    return;
  }
  proof_.inherit(evidence_.proved.at, evidence_.proved.offset, evidence_.proved.frequency);
  last_check_ = evidence_.proved.at;
  origin_ = evidence_.origin;
}

// A check vouches for a time that was read just before it, so it must not be the proof's first.
void ReferenceWatch::begin_proof() {
  const RawTime before = counter_.now();
  const HostTime reference = reference_.now();
  const RawTime after = counter_.now();
  if (ns(reference) >= 0 && before <= after) static_cast<void>(prove(before, reference, after));
}

bool ReferenceWatch::settled() const {
  return last_check_ > last_trouble_ + kHoldDown &&
         reference_.news().notes->duty.daemon_kept.load() >= daemon_needed_until_;
}

void ReferenceWatch::take_up_raised_limit() {
  const double raised = 2 * std::exchange(raised_ppm_, 0) * sync::kPpm;
  if (raised == 0) return;
  const sync::Proved proved = proof_.latest();
  proof_.inherit(proved.at, proved.offset, {proved.frequency.low - raised, proved.frequency.high + raised});
}

ReferenceStanding::Word ReferenceWatch::check() {
  ReferenceStanding::Word word = standing_.load();
  const Reference::News& news = reference_.news();
  const std::uint64_t turn = reference_.steered() ? news.notes->reference.take_turn() : 0;
  const RawTime before = counter_.now();
  const HostTime reference = reference_.now();
  const RawTime after = counter_.now();
  const std::uint64_t polls = news.polls;
  const std::uint64_t troubles = news.troubles;
  const auto begin_again = [&] {
    troubles_seen_ = word.troubles;
    proof_.restart(envelope_of(reference_), steering_limit_ppm_);
    last_check_ = RawTime::min();
    last_trouble_ = after;
    if (role_ == Role::kStandby) daemon_needed_until_ = read_clock(CLOCK_MONOTONIC_RAW) + kHoldDown;
    // One may have begun before the trouble, and a steered reference's new rate is measured between two.
    polls_needed_ = polls + (reference_.steered() ? 3 : 2);
  };
  if (word.troubles != troubles_seen_) begin_again();
  const ReferenceState found =
      troubles > news.troubles_heard ? news.last_trouble.load() : judge(before, reference, after);
  last_check_ = after;
  if (found == ReferenceState::kFine) {
    take_up_raised_limit();
    const bool over = !word.fine() && word.alarm_owed == 0 && settled() && polls >= polls_needed_;
    if (over) standing_.end_trouble(word);
    if (reference_.steered() && word.fine() && settled()) {
      news.notes->reference.write(turn, {reference_.timescale(), reference, evidence_.tick_scale, origin_,
                                         proof_.latest(), steering_limit_ppm_});
    }
    return word;  // After a hold-down, the next check is the first to serve.
  }

  word = standing_.begin_trouble(found);
  news.troubles_heard = troubles;
  begin_again();
  last_check_ = after;
  return word;
}

ReferenceState ReferenceWatch::judge(RawTime before, HostTime reference, RawTime after) {
  if (ns(reference) < 0 || faults_.reference_fails()) return ReferenceState::kUnreadable;
  if (after < before || before < last_check_) return ReferenceState::kStepped;  // The TSC was reset.
  return prove(before, reference, after);
}

ReferenceState ReferenceWatch::prove(RawTime before, HostTime reference, RawTime after) {
  if (!proof_.has_evidence()) origin_ = ns(reference) - ns(after);
  const auto offset_at = [&](RawTime at) { return static_cast<double>(ns(reference) - ns(at) - origin_); };
  const sync::Bracket bracket{
      before, after, {offset_at(after) - kResolutionNs, offset_at(before) + kResolutionNs}};
  if (!proof_.has_evidence()) {
    proof_.begin(bracket);
    return ReferenceState::kFine;
  }
  const double moved = std::abs(bracket.offset.middle() - proof_.latest().offset.middle());
  if (proof_.add(bracket) && proof_.end_round()) return ReferenceState::kFine;
  return moved > kStepNs ? ReferenceState::kStepped : ReferenceState::kOversteered;
}

}  // namespace cotime::host
