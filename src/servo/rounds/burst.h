// The exchanges that a round tries, and how long it spins for each.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/path.h"
#include "common/base/time.h"
#include "protocol/ptp/sample.h"

namespace cotime::rounds {

struct Attempt {
  Path path;
  Nanos patience;         // How long to spin for the replies.
  bool hurried = false;   // See ptp::Sample.
  bool streamed = false;  // It is hurried too.
};

// A burst first knocks until a responder is there, which a quick exchange shows. Each unanswered knock waits
// twice as long as the last, so a lost message costs little and a long wait sends few. The best of the
// exchanges after that comes close to the path's minimum delay. Spinning is bounded for each path, so a
// jammed ring cannot use up the lane's share.
//
// A round may begin as a spot check, with exchanges of the quickest kind. The caller ends it at the first
// that is good enough. If none is, the path has changed, and the burst follows.
class Burst {
 public:
  static constexpr int kExchanges = 9;  // The first is mostly spent waiting for a responder.
  static constexpr int kSpotChecks = 2;
  static constexpr Nanos kLeastPatience{80'000};

  // It knocks for `longest_wait` at most, unless the replies show a longer queue.
  void begin_round(PerPath<bool> paths, Nanos longest_wait, bool spot_check = false) {
    // The lane goes first, so that a wait for the ring cannot hold it up. Each is tried in turn while neither
    // answers.
    first_ = states_.lane.served || spun_ == Nanos::zero() ? Path::kLane
             : served()                                    ? Path::kRing
                                                           : other_than(first_);
    if (!paths[first_]) first_ = other_than(first_);
    // Beside a lane, the ring is only watched: its delays are reported, and it is there if the lane fails.
    constexpr int kRingBesideLane = 2;
    const int on_ring = paths.ring ? (paths.lane ? kRingBesideLane : kExchanges) : 0;
    states_ = {.ring = {on_ring, states_.ring.queue / 2},
               .lane = {paths.lane ? kExchanges - on_ring : 0, states_.lane.queue / 2}};
    longest_wait_ = longest_wait;
    spun_ = {};
    spot_checks_ = spot_check ? kSpotChecks : 0;
  }

  [[nodiscard]] std::optional<Attempt> next() const {
    for (const Path path : {first_, other_than(first_)}) {
      const PathState& state = states_[path];
      // A long queue is worth the spinning only if no other path answers.
      const Nanos queue = path == first_ || state.served ? 2 * state.queue : Nanos::zero();
      const Nanos usual = kLeastPatience + queue;
      const Nanos left = (served() ? 2 * usual : std::max(longest_wait_, 2 * queue)) - state.spent;
      if (state.tried < state.share && left > Nanos::zero()) {
        const Nanos patience = std::min(std::max(usual, state.knocked), left);
        if (is_spot_check()) return Attempt{path, patience, true, path == Path::kLane};
        // Only once the round has a sample for the estimate.
        const bool hurried = state.served && state.share > kHurried && state.share - state.tried <= kHurried;
        const bool streamed = hurried && path == Path::kLane && state.share - state.tried == 1;
        return Attempt{path, patience, hurried, streamed};
      }
      if (!served()) break;
    }
    return std::nullopt;
  }

  // `sample` is null if the replies did not come in time. `late_residence` is that of any to an earlier
  // exchange.
  void finished(const Attempt& attempt, const ptp::Sample* sample, Nanos took, Nanos late_residence) {
    PathState& state = states_[attempt.path];
    // What is over the patience was the guest's own stall.
    took = sample != nullptr ? std::clamp(took, Nanos::zero(), attempt.patience) : attempt.patience;
    spun_ += took;
    state.spent += took;
    const Nanos residence =
        sample != nullptr ? sample->residence_to_host + sample->residence_to_guest : late_residence;
    state.queue = std::max(state.queue, std::min(residence, kLongestQueue));
    if (sample == nullptr && !state.served) {
      state.knocked = 2 * attempt.patience;
      return;
    }
    if (is_spot_check()) {
      --spot_checks_;
    } else {
      ++state.tried;
    }
    if (!state.served && sample->t2 - sample->t3 - residence < kQuick)
      state = {.share = state.share, .queue = state.queue, .tried = state.tried, .served = true};
  }

  // Whether the next exchange is one of a spot check.
  [[nodiscard]] bool is_spot_check() const { return spot_checks_ > 0; }

  // Whether the round has had a quick exchange. None can be while the guest and its responder share a core.
  [[nodiscard]] bool served() const { return states_.ring.served || states_.lane.served; }
  [[nodiscard]] Nanos spun() const { return spun_; }

 private:
  static constexpr int kHurried = 2;  // The last of the main path's share.
  static constexpr Nanos kLongestQueue{600'000};
  // Far beyond any crossing, and less than a thread takes to come back after it has lost its core.
  static constexpr Nanos kQuick{20'000};

  struct PathState {
    int share = 0;
    Nanos queue{};  // The longest residence of late.
    int tried = 0;
    bool served = false;
    Nanos knocked{};
    Nanos spent{};
  };

  [[nodiscard]] static Path other_than(Path path) { return path == Path::kLane ? Path::kRing : Path::kLane; }

  PerPath<PathState> states_;
  Path first_ = Path::kLane;
  Nanos longest_wait_{};
  Nanos spun_{};
  int spot_checks_ = 0;  // Those that are left.
};

}  // namespace cotime::rounds
