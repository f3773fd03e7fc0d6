#include "sync/epochs.h"

#include <algorithm>
#include <utility>

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;
using clock::kNextSetting;
using Move = EpochChoice::Move;

// What can be slewed away within the 3 s that recovery may take: at half speed, and at the fastest.
constexpr Nanos kMostAhead = 1s;
constexpr Nanos kMostBehind = std::chrono::days{30};

}  // namespace

void EpochLedger::note(std::uint64_t epoch, std::uint64_t timescale) {
  // A round may have steered to one timescale, and the next already see another.
  if (const std::uint64_t before = std::exchange(served_, timescale); !names_timescale(epoch, timescale))
    timescale = names_timescale(epoch, before) ? before : epoch;
  for (Stay& stay : stays_) {
    if (stay.timescale == 0 || !names_timescale(epoch, stay.timescale)) continue;
    stay.last_epoch = epoch;
    return;
  }
  // A first id that is not the timescale's own tells of an earlier page, whose ledger was lost with it.
  if (count_ == 0) first_offset_ = std::max(first_offset_, epoch - timescale);
  Stay& oldest = stays_[count_++ % stays_.size()];
  if (oldest.timescale != 0)
    first_offset_ = std::max(first_offset_, oldest.last_epoch - oldest.timescale + kNextSetting);
  oldest = {timescale, epoch};
}

// Without a ledger, ids counted up by one for each setting, on listed timescales too.
void EpochLedger::allow_for_unlisted_stays() {
  constexpr std::uint64_t kMostSettings = 1024;
  for (const Stay& stay : stays_) first_offset_ = std::max(first_offset_, stay.last_epoch - stay.timescale);
  first_offset_ += kMostSettings * kNextSetting;
  stays_ = {};
  count_ = 0;
}

std::uint64_t EpochLedger::unused_on(std::uint64_t timescale) const {
  for (const Stay& stay : stays_) {
    if (stay.timescale != 0 && names_timescale(stay.timescale, timescale))
      return stay.last_epoch + kNextSetting;
  }
  return timescale + first_offset_;
}

bool is_far_ahead(double ahead) { return ahead > real(kMostAhead); }

EpochChoice choose_epoch(std::uint64_t epoch, std::uint64_t unused, double ahead, const Consent& consent) {
  const bool far_ahead = is_far_ahead(ahead);
  if (names_timescale(epoch, unused)) {
    if (far_ahead ? consent.now : -ahead > real(kMostBehind)) return {Move::kSet, epoch + kNextSetting};
    return {Move::kSlew, epoch, far_ahead};
  }
  if (far_ahead && !consent.now && !consent.in_advance) return {Move::kRunFree, epoch, true};
  return {far_ahead || ahead < 0 ? Move::kSet : Move::kSlew, unused};
}

}  // namespace cotime::sync
