#include "sync/epochs.h"

namespace cotime::sync {
namespace {

using namespace std::chrono_literals;
using clock::kNextSetting;
using Move = EpochChoice::Move;

// What can be slewed away within the 3 s that recovery may take: at half speed, and at the fastest.
constexpr Nanos kMostAhead = 1s;
constexpr Nanos kMostBehind = std::chrono::days{30};

}  // namespace

EpochChoice choose_epoch(std::uint64_t epoch, std::uint64_t timescale, double ahead, const Consent& consent) {
  const bool far_ahead = ahead > real(kMostAhead);
  if (names_timescale(epoch, timescale)) {
    if (far_ahead ? consent.now : -ahead > real(kMostBehind)) return {Move::kSet, epoch + kNextSetting};
    return {Move::kSlew, epoch, far_ahead};
  }
  if (far_ahead && !consent.now && !consent.in_advance) return {Move::kRunFree, epoch, true};
  return {far_ahead || ahead < 0 ? Move::kSet : Move::kSlew, timescale};
}

}  // namespace cotime::sync
