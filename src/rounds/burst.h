// The exchanges that a round tries, and how long it spins for each.
#pragma once

#include <algorithm>
#include <optional>

#include "base/path.h"
#include "base/time.h"

namespace cotime::rounds {

struct Attempt {
  Path path;
  Nanos patience;        // How long to spin for the replies.
  bool hurried = false;  // See ptp::Sample.
};

// The first exchange of a burst meets cold caches, and the best of the rest comes close to the path's
// minimum delay. Spinning for replies that do not come is bounded, per path, so a jammed ring cannot
// use up the lane's share.
class Burst {
 public:
  static constexpr int kExchanges = 8;

  void begin_round(PerPath<bool> paths) {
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
      state = {.usual = state.usual};
    }
    // Beside a lane, the ring is only watched: its delays are reported, and it is there if the lane fails.
    constexpr int kRingBesideLane = 2;
    states_.ring.share = paths.ring ? (paths.lane ? kRingBesideLane : kExchanges) : 0;
    states_.lane.share = paths.lane ? kExchanges - states_.ring.share : 0;
  }

  [[nodiscard]] std::optional<Attempt> next() const {
    // The lane goes first, so that a wait for the ring cannot hold it up.
    for (const Path path : {Path::kLane, Path::kRing}) {
      const State& state = states_[path];
      if (state.tried == state.share || state.spent >= state.usual * 2) continue;
      // Only once the round has a sample for the estimate.
      const bool hurried =
          state.completed > 0 && state.share > kHurried && state.share - state.tried <= kHurried;
      return Attempt{path, state.usual, hurried};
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

}  // namespace cotime::rounds
