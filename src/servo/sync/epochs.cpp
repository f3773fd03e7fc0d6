#include "servo/sync/epochs.h"

#include <algorithm>
#include <span>

namespace cotime::sync {
namespace {

using Move = EpochChoice::Move;

// What the fastest slew takes away within the 3 s that recovery may take.
constexpr Nanos kMostBehind = std::chrono::days{30};

}  // namespace

void EpochLedger::note(std::uint64_t epoch, std::uint64_t timescale) {
  // A first id that was drawn tells of earlier files, whose ledger was lost with them.
  if (count_ == 0 && epoch != timescale) count_ = epochs_.size();
  if (!may_have_been_on(epoch)) epochs_[count_++] = epoch;
}

std::uint64_t EpochLedger::unused_on(std::uint64_t timescale, HostTime now) const {
  return may_have_been_on(timescale) ? clock::drawn_epoch(timescale, static_cast<std::uint64_t>(ns(now)))
                                     : timescale;
}

bool EpochLedger::may_have_been_on(std::uint64_t timescale) const {
  return count_ >= epochs_.size() || std::ranges::any_of(std::span(epochs_).first(count_), [&](auto epoch) {
           return names_timescale(epoch, timescale);
         });
}

bool is_far_ahead(double ahead) { return ahead > real(clock::kMostAhead); }

EpochChoice choose_epoch(std::uint64_t epoch, std::uint64_t unused, double ahead, const Consent& consent) {
  const bool far_ahead = is_far_ahead(ahead);
  if (names_timescale(epoch, unused)) {
    if (far_ahead ? consent.now : -ahead > real(kMostBehind)) return {Move::kSet, unused};
    return {Move::kSlew, epoch, far_ahead};
  }
  if (far_ahead && !consent.now && !consent.in_advance) return {Move::kRunFree, epoch, true};
  return {far_ahead || ahead < 0 ? Move::kSet : Move::kSlew, unused};
}

}  // namespace cotime::sync
