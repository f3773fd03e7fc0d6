#include "clock/page/shortcut.h"

#include <algorithm>

namespace cotime::clock {
namespace {

// Longer than any shared oscillator is trusted without an exchange.
constexpr Nanos kSpan = std::chrono::hours{2};
constexpr Nanos kWidestError = std::chrono::hours{24};
// What still fits in a word once it is shifted.
constexpr std::int64_t kRateLimit = std::int64_t{1} << (64 - Shortcut::kRateShift);

std::uint64_t shifted(std::int64_t rate) { return static_cast<std::uint64_t>(rate) << Shortcut::kRateShift; }

}  // namespace

// Rounding down keeps the lines' order, so the shortcut gives the least or greatest of the rounded ones.
Nanos meeting(const ClockModel& model) {
  const Line& slew = model.slew;
  const Line& target = model.target;
  Int128 gap = (Int128{(target.time - slew.time).count()} << Rate::kShift) +
               Int128{(slew.anchor - target.anchor).count()} * target.rate.scaled;
  Int128 closing = Int128{slew.rate.scaled} - target.rate.scaled;
  if (closing <= 0) {
    gap = -gap;
    closing = -closing;
  }
  if (gap <= 0) return Nanos{0};
  if (closing == 0) return 2 * kSpan;
  return Nanos{static_cast<std::int64_t>(std::min<Int128>((gap + closing - 1) / closing, 2 * kSpan.count()))};
}

Shortcut shortcut_of(const ClockModel& model, RawTime start, RawTime end) {
  const Bound& bound = model.bound;
  end = std::min(end, model.trusted_until);
  if (model.ceiling == Status::kUnsynced || bound.initial > kWidestError || end <= start ||
      start < model.slew.anchor || model.slew.anchor < model.target.anchor ||
      start - model.target.anchor > kSpan) {
    return {};
  }
  const Nanos lead_in = start - model.target.anchor;
  const Nanos span = std::min(start + kSpan, end) - start;
  const Int128 last_slope =
      bound.growth.scaled + ((Int128{(lead_in + span).count()} * bound.curve) >> Rate::kShift) + 1;
  if (std::max({model.target.rate.scaled, model.slew.rate.scaled, bound.curve}) >= kRateLimit ||
      last_slope >= kRateLimit)
    return {};
  return {.start = start,
          .span = span,
          .turn = std::max(model.slew.anchor + meeting(model) - start, Nanos::zero()),
          .anchor = model.target.anchor,
          .time = model.target.time,
          .rate = shifted(model.target.rate.scaled),
          .error = bound.initial + Nanos{1},
          .growth = static_cast<std::uint64_t>(bound.growth.scaled + 1),
          .curve = shifted(bound.curve),
          .slew_anchor = model.slew.anchor,
          .slew_time = model.slew.time,
          .slew_rate = shifted(model.slew.rate.scaled)};
}

}  // namespace cotime::clock
