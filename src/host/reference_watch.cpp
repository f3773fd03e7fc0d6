#include "host/reference_watch.h"

#include <cmath>
#include <utility>

#include "platform/counter_file.h"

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

// Measuring it takes 8 ms, which each responder would otherwise add to a restart.
std::uint64_t tick_scale() {
  static const std::uint64_t measured = platform::nominal_tick_scale();
  return measured;
}

std::optional<ReferenceEvidence> evidence_of(const Reference& reference) {
  const auto evidence = reference.news().notes->reference.read();
  return evidence && evidence->timescale == reference.timescale() ? evidence : std::nullopt;
}

ReferenceEvidence first_evidence(const Reference& reference) {
  const auto inherited = evidence_of(reference);
  return inherited ? *inherited : ReferenceEvidence{.tick_scale = tick_scale()};
}

}  // namespace

void alarm_unless_evidenced(const Reference& reference, const PortTable& port_table) {
  if (!reference.steered() || reference.news().unstepped_by_record) return;
  const HostTime checked = evidence_of(reference).value_or(ReferenceEvidence{}).checked;
  for (const Member& member : port_table.members) {
    records::HostStatus& status = member.region().host_status;
    if (status.host_time_ns > ns(checked)) status.raise_warning();
  }
}

HostCounter::HostCounter(const Options& options) : HostCounter(options, tick_scale()) {}

HostCounter::HostCounter(const Options& options, std::uint64_t tick_scale)
    : file_(counter_file_of(options)),
      counter_(file_ ? platform::Counter(file_->as<platform::CounterHeader>())
                     : platform::Counter(tick_scale)) {}

ReferenceWatch::ReferenceWatch(const Options& options, const Reference& reference,
                               platform::FaultPoints& faults, ReferenceStanding& standing)
    : reference_(reference),
      faults_(faults),
      standing_(standing),
      steering_limit_ppm_(reference.steered() ? options.steering_limit_ppm : 0),
      evidence_(first_evidence(reference)),
      counter_(options, evidence_.tick_scale) {
  // The bounds that guests have through the outage were proved under the last daemon's limit.
  if (evidence_.timescale != 0)
    raised_ppm_ = std::max(steering_limit_ppm_ - evidence_.steering_limit_ppm, 0.0);
  proof_.restart(envelope_of(reference_), steering_limit_ppm_);
  if (evidence_.timescale == 0) return;
  proof_.inherit(evidence_.proved.at, evidence_.proved.offset, evidence_.proved.frequency);
  last_check_ = evidence_.proved.at;
  origin_ = evidence_.origin;
}

bool ReferenceWatch::settled() const { return last_check_ > last_trouble_ + kHoldDown; }

void ReferenceWatch::take_up_raised_limit() {
  const double raised = 2 * std::exchange(raised_ppm_, 0) * sync::kPpm;
  if (raised == 0) return;
  const sync::Proved proved = proof_.latest();
  proof_.inherit(proved.at, proved.offset, {proved.frequency.low - raised, proved.frequency.high + raised});
}

ReferenceStanding::Word ReferenceWatch::check() {
  ReferenceStanding::Word word = standing_.load();
  const RawTime before = counter_.now();
  const HostTime reference = reference_.now();
  const RawTime after = counter_.now();
  const Reference::News& news = reference_.news();
  const std::uint64_t looks = news.looks;
  const std::uint64_t troubles = news.troubles;
  const auto begin_again = [&] {
    troubles_seen_ = word.troubles;
    proof_.restart(envelope_of(reference_), steering_limit_ppm_);
    last_check_ = RawTime::min();
    last_trouble_ = after;
    // One may have begun before the trouble, and a steered reference's new rate is measured between two.
    looks_needed_ = looks + (reference_.steered() ? 3 : 2);
  };
  if (word.troubles != troubles_seen_) begin_again();
  const ReferenceState found =
      troubles > standing_.news_seen_ ? news.last_trouble.load() : judge(before, reference, after);
  last_check_ = after;
  if (found == ReferenceState::kFine) {
    take_up_raised_limit();
    const bool over = !word.fine() && word.alarm_owed == 0 && settled() && looks >= looks_needed_;
    if (over) standing_.word_.compare_exchange_strong(word, {.troubles = word.troubles});
    if (reference_.steered() && word.fine() && settled()) {
      news.notes->reference.write({reference_.timescale(), reference, evidence_.tick_scale, origin_,
                                   proof_.latest(), steering_limit_ppm_});
    }
    return word;  // After a hold-down, the next check is the first to serve.
  }

  // Nothing is served during the hold-down, so no bound can have been rebuilt since the first alarm.
  ReferenceStanding::Word next;
  do {
    next = {word.troubles + 1, static_cast<std::uint16_t>(found),
            word.fine() ? static_cast<std::uint16_t>(found) : word.alarm_owed};
  } while (!standing_.word_.compare_exchange_weak(word, next));
  if (word.fine()) ++standing_.alarms_;
  standing_.news_seen_ = troubles;
  word = next;
  begin_again();
  last_check_ = after;
  return word;
}

ReferenceState ReferenceWatch::judge(RawTime before, HostTime reference, RawTime after) {
  if (ns(reference) < 0 || faults_.reference_fails()) return ReferenceState::kUnreadable;
  if (after < before || before < last_check_) return ReferenceState::kStepped;  // The TSC was reset.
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
