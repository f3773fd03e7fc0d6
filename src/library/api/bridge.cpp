#include "library/api/bridge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "library/api/scales.h"

namespace cotime::clock {
namespace {

cotime_reading as_taken(const cotime_stamp& stamp) {
  cotime_reading reading{};
  convert_stamps({&stamp, 1}, &reading, [](std::uint64_t /*generation*/) { return true; });
  return reading;
}

}  // namespace

Bridge::Bridge(Reader& reader, KernelClock& kernel, double limit)
    : reader_(reader),
      kernel_(kernel),
      limit_(limit / (1 - limit)),
      setting_(kernel.setting()),
      at_boot_(kernel.at_boot()) {
  take_pair();
}

// With s the share of the link that has passed, each end bounds the offset by its own error plus the slack
// since. Weighted as the estimate is, that gives
//
//   (1 - s) x first_error + s x last_error + 2 x s x (1 - s) x slack.
//
// A breach of the limit can hide in the ends' errors. So the bound also covers both ends' offsets, and with
// them any offset that has moved only one way.
[[gnu::always_inline]] inline cotime_reading Bridge::Link::at(std::int64_t elapsed) const {
  const double share = static_cast<double>(elapsed) * per_length;
  const double rest = 1 - share;
  const double by_limit = rest * first_error + share * last_error + 2 * share * rest * slack;
  const double one_way = std::max(first_error + share * std::abs(gain), last_error + rest * std::abs(gain));
  return bounded(like, time + elapsed + static_cast<std::int64_t>(share * gain), std::max(by_limit, one_way));
}

std::optional<Bridge::Link> Bridge::link(const Pair& first, const Pair& last) const {
  std::array<cotime_reading, 4> sides{};
  reader_.convert(std::array{first.before, first.after, last.before, last.after}, sides.data());
  cotime_reading like = sides[0];
  for (const cotime_reading& side : sides) {
    if (side.error_ns == COTIME_UNBOUNDED || side.disruptions != like.disruptions || side.epoch != like.epoch)
      return std::nullopt;
    like.status = std::min(like.status, side.status);
  }
  const auto error = [](const cotime_reading& before, const cotime_reading& after) {
    return static_cast<double>(std::max(before.error_ns, after.error_ns) + kRoundings) +
           static_cast<double>(after.time_ns - before.time_ns) / 2;
  };
  const std::int64_t length = last.kernel - first.kernel;
  return Link{.kernel = first.kernel,
              .time = first.time,
              .length = static_cast<std::uint64_t>(length),
              .per_length = 1 / std::max(static_cast<double>(length), 1.0),
              .gain = static_cast<double>(last.time - first.time - length),
              .first_error = error(sides[0], sides[1]),
              .last_error = error(sides[2], sides[3]),
              .slack = limit_ * static_cast<double>(length),
              .like = like};
}

void Bridge::take_pair() {
  // The first try runs on cold caches, and several in a row may be slow. So they go on until one is about as
  // narrow as earlier pairs have been.
  constexpr int kLeastTries = 2;
  constexpr int kMostTries = 16;
  const Nanos setting_before = kernel_.setting();
  Pair next{};
  std::uint64_t narrowest = UINT64_MAX;
  cotime_stamp before = reader_.stamp();
  int tries = 0;
  for (; tries < kLeastTries || (tries < kMostTries && narrowest / 2 > narrowest_); ++tries) {
    const Nanos kernel = kernel_.now();
    const cotime_stamp after = reader_.stamp();
    const std::int64_t from = as_taken(before).time_ns;
    const std::int64_t width = as_taken(after).time_ns - from;
    if (static_cast<std::uint64_t>(width) <= narrowest) {
      narrowest = static_cast<std::uint64_t>(width);
      next = {kernel.count(), from + width / 2, before, after};
    }
    before = after;
  }
  if (tries == kMostTries || narrowest < narrowest_) narrowest_ = narrowest;
  latest_ = as_taken(next.after);

  // A step during the tries counts again at the next pair, so that neither link of this one is used.
  const Nanos setting_after = kernel_.setting();
  const Pair& last = taken_ > 0 ? pair(taken_ - 1) : next;
  const std::optional<Link> since = link(last, next);
  if (kernel_.was_set() || setting_before != setting_ || setting_after != setting_ ||
      next.kernel < last.kernel ||
      (since && std::abs(since->gain) > since->first_error + since->last_error + since->slack)) {
    // A stamp may be older than the bridge, so all that the clock has shown since the boot lose their bounds.
    const Nanos set_back = std::max(setting_ - std::min(setting_before, setting_after), Nanos::zero());
    const Int128 reached = std::min<Int128>(Int128{next.kernel} + set_back.count(), INT64_MAX);
    const Doubt shown{std::exchange(at_boot_, kernel_.at_boot()).count(),
                      std::max(last.kernel, static_cast<std::int64_t>(reached))};
    if (shown.until < doubt_.from) later_doubt_.add(std::exchange(doubt_, {}));
    doubt_.add(shown);
    oldest_ = taken_;
  }
  setting_ = setting_before;
  if (!since) unbroken_ = taken_;
  pairs_[taken_++ % kPairs] = next;
  oldest_ = std::max(oldest_, taken_ - std::min(taken_, kPairs));
  unbroken_ = std::max(unbroken_, oldest_);
}

std::uint64_t Bridge::first_after(std::uint64_t oldest, std::int64_t Pair::* field,
                                  std::int64_t value) const {
  // Most times lie in the newest link.
  if (taken_ - oldest > 2 && pair(taken_ - 2).*field <= value) oldest = taken_ - 1;
  for (std::uint64_t end = taken_; oldest < end;) {
    const std::uint64_t middle = oldest + (end - oldest) / 2;
    pair(middle).*field > value ? end = middle : oldest = middle + 1;
  }
  return oldest;
}

cotime_reading Bridge::guess(Int128 time) const {
  if (latest_.status == COTIME_UNSYNCED) return latest_;
  return bounded(latest_, std::clamp<Int128>(time, INT64_MIN, INT64_MAX), kNoLineBound);
}

void Bridge::from_kernel(std::span<const std::int64_t> times, cotime_reading* readings) {
  take_pair();
  const Pair& newest = pair(taken_ - 1);
  Link around;
  for (const std::int64_t time : times) {
    const auto elapsed = [&] {
      return static_cast<std::uint64_t>(time) - static_cast<std::uint64_t>(around.kernel);
    };
    if (elapsed() >= around.length) {
      const std::uint64_t next = first_after(oldest_, &Pair::kernel, time);
      if (next > oldest_ && next < taken_) around = link(pair(next - 1), pair(next)).value_or(Link{});
    }
    *readings++ = elapsed() < around.length && !doubt_.has(time) && !later_doubt_.has(time)
                      ? around.at(time - around.kernel)
                      : guess(Int128{time} - newest.kernel + newest.time);
  }
}

cotime_reading Bridge::to_kernel(std::int64_t time) {
  take_pair();
  const Pair& newest = pair(taken_ - 1);
  const std::uint64_t next = first_after(unbroken_, &Pair::time, time);
  if (const auto around =
          next > unbroken_ && next < taken_ ? link(pair(next - 1), pair(next)) : std::nullopt) {
    const auto elapsed = static_cast<std::int64_t>(Int128{time - around->time} * around->length /
                                                   (pair(next).time - around->time));
    const double error = (static_cast<double>(around->at(elapsed).error_ns) + kRoundings) * (1 + limit_);
    // The pairs must enclose the true moment, and not only its estimate.
    const bool enclosed =
        static_cast<double>(std::min(time - pair(unbroken_).time, newest.time - time)) > 2 * error;
    return bounded(around->like, around->kernel + elapsed, enclosed ? error : kNoLineBound);
  }
  // The rate is measured over as long as it has to reach. That of a shorter span counts for less.
  const Int128 ahead = Int128{time} - newest.time;
  const double reach = std::abs(static_cast<double>(ahead));
  const auto mirrored = static_cast<std::int64_t>(std::clamp<Int128>(newest.time - ahead, INT64_MIN, time));
  const Pair& base = pair(std::max(first_after(unbroken_, &Pair::time, mirrored), unbroken_ + 1) - 1);
  const std::int64_t span = newest.time - base.time;
  const double gained = static_cast<double>(newest.kernel - base.kernel - span) * reach /
                        std::max({static_cast<double>(span), reach, 1.0});
  return guess(newest.kernel + ahead + static_cast<std::int64_t>(gained));
}

}  // namespace cotime::clock
