// When a guest's rounds happen, and what each one tries. No I/O and no clock, so the agent and the
// virtual-time simulator share it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/path.h"
#include "base/time.h"
#include "ptp/sample.h"
#include "records/guest_report.h"
#include "records/host_info.h"

namespace cotime::guest {

// Keeps each round in the guest's own phase of the host's period, so that guests that resume together
// spread out again after one round. It needs the host's time only roughly, and not from the steered clock,
// which may be unset or far off.
class Schedule {
 public:
  explicit Schedule(Nanos period) : period_(period) {}

  void heard(RawTime now, HostTime host) { offset_ = ns(host) - ns(now); }

  // A stalled exchange is milliseconds wide, and either end of it would put the guest outside every window.
  void heard(const ptp::Sample& sample) {
    const std::int64_t least = ns(sample.t1 + sample.residence_to_guest) - ns(sample.t2);
    const std::int64_t most = ns(sample.t4 - sample.residence_to_host) - ns(sample.t3);
    offset_ = std::max(least, std::min(offset_, most));
  }

  [[nodiscard]] HostTime host_time_at(RawTime now) const { return host_time(ns(now) + offset_); }

  [[nodiscard]] RawTime next_round(RawTime now, const records::HostInfo& host) const {
    Nanos period = period_;
    Nanos spread = period_;
    if (host.window_period > Nanos::zero()) {
      period = records::period_within(period_, host.window_period);
      spread = host.sleeps() ? host.window_length : period;
    }
    const auto phase = static_cast<std::int64_t>(host.phase * static_cast<double>(spread.count()));
    // A round that ends just before its own slot does not run again in that slot.
    const RawTime earliest = now + period / 4;
    const Nanos past_slot{(ns(host_time_at(earliest)) - phase) % period.count()};
    return earliest + (past_slot < Nanos::zero() ? -past_slot : period - past_slot);
  }

 private:
  Nanos period_;
  std::int64_t offset_ = 0;
};

struct Attempt {
  Path path;
  Nanos patience;        // How long to spin for the replies.
  bool hurried = false;  // See ptp::Sample.
};

// The exchanges of each round. The first of a burst meets cold caches, and the best of the rest comes close
// to the path's floor. Spinning for replies that do not come is bounded, per path, so a jammed ring cannot
// use up the lane's share.
class Burst {
 public:
  static constexpr int kExchanges = 8;

  explicit Burst(PerPath<bool> paths) {
    // Beside a lane, the ring is only watched: its delays are reported, and it is there if the lane fails.
    constexpr int kRingBesideLane = 2;
    states_.ring.share = paths.ring ? (paths.lane ? kRingBesideLane : kExchanges) : 0;
    states_.lane.share = paths.lane ? kExchanges - states_.ring.share : 0;
  }

  void begin_round() {
    const bool answered = states_.ring.completed + states_.lane.completed > 0;
    for (const Path path : kPaths) {
      State& state = states_[path];
      // Replies that keep coming too late show a long queue, whose residence the host can still measure.
      // It is worth the spinning only if no other path answers.
      if (!answered && state.late) {
        state.usual = std::min(state.usual * 2, kMostPatience);
      } else if (state.completed == 0 || state.slowest * 4 < state.usual) {
        state.usual = std::max(state.usual / 2, kLeastPatience);
      }
      state = {.share = state.share, .usual = state.usual};
    }
  }

  [[nodiscard]] std::optional<Attempt> next() const {
    // The lane goes first, so that a wait for the ring cannot make it miss the daemon's window.
    for (const Path path : {Path::kLane, Path::kRing}) {
      const State& state = states_[path];
      if (state.tried == state.share || state.spent >= state.usual * 2) continue;
      // Once the host has answered, a much longer wait means that a message was lost.
      const Nanos patience = state.completed > 0 ? state.slowest * 2 + kLossMargin : state.usual;
      // Only once the round has a sample for the estimate.
      const bool hurried =
          state.completed > 0 && state.share > kHurried && state.share - state.tried <= kHurried;
      return Attempt{path, std::min(patience, state.usual), hurried};
    }
    return std::nullopt;
  }

  // `late` says that a reply to an earlier exchange was seen meanwhile.
  void finished(const Attempt& attempt, bool completed, Nanos took, bool late = false) {
    State& state = states_[attempt.path];
    took = std::clamp(took, Nanos::zero(), attempt.patience);  // The rest was the guest's own stall.
    ++state.tried;
    state.spent += took;
    state.late = state.late || late;
    if (completed) {
      ++state.completed;
      state.slowest = std::max(state.slowest, took);
    }
  }

 private:
  static constexpr int kHurried = 2;  // The last of the main path's share.
  static constexpr Nanos kLeastPatience{80'000};
  static constexpr Nanos kMostPatience{1'280'000};
  static constexpr Nanos kLossMargin{15'000};

  struct State {
    int share = 0;
    Nanos usual = kLeastPatience;
    int tried = 0;
    int completed = 0;
    Nanos spent{};
    Nanos slowest{};
    bool late = false;
  };

  PerPath<State> states_;
};

}  // namespace cotime::guest
