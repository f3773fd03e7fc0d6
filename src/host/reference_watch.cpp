#include "host/reference_watch.h"

#include <cmath>

#include "clock/surroundings.h"
#include "host/cadence.h"

namespace cotime::host {
namespace {

using records::ReferenceState;

// A counter may move in steps of 10 ns, and each clock rounds in its own way.
constexpr double kResolutionNs = 15;

// No steering moves a clock by this much between two checks. It only names the cause.
constexpr double kStepNs = 100'000;

}  // namespace

ReferenceWatch::ReferenceWatch(const Options& options, const Reference& reference,
                               platform::FaultPoints& faults)
    : reference_(reference), faults_(faults), steering_limit_ppm_(options.steering_limit_ppm) {
  if (!options.counter.empty()) counter_file_ = clock::map_counter_file(options.counter);
  proof_.restart({}, steering_limit_ppm_);
}

RawTime ReferenceWatch::counter_now() const {
  if (counter_file_) return platform::Counter(counter_file_->as<platform::CounterHeader>()).now();
  return raw_time(ns(Reference::read(CLOCK_MONOTONIC_RAW)));
}

bool ReferenceWatch::check() {
  const RawTime before = counter_now();
  const HostTime reference = reference_.now();
  const RawTime after = counter_now();
  const ReferenceState found = judge(before, reference, after);
  if (found == ReferenceState::kFine) {
    if (after - last_trouble_ > kProbation) state_ = found;
    return false;
  }
  proof_.restart({}, steering_limit_ppm_);
  last_trouble_ = after;
  // Nothing is served during probation, so no bound can have been rebuilt since the first alarm.
  if (std::exchange(state_, found) != ReferenceState::kFine) return false;
  ++alarms_;
  return true;
}

ReferenceState ReferenceWatch::judge(RawTime before, HostTime reference, RawTime after) {
  if (ns(reference) < 0 || faults_.reference_fails()) return ReferenceState::kUnreadable;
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
