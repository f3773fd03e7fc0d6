// What a guest's application does with its clock: it fires on a cycle, and takes stamps at a steady rate.
// Every tick, reading and stamp is checked against the reference, and each breach is named on standard error.
#pragma once

#include <atomic>
#include <stdexcept>
#include <utility>
#include <vector>

#include "visit.h"

namespace cotime::bench {

constexpr std::int64_t kSecondNs = 1'000'000'000;

// As bench/suite/applications.py reads it.
struct Tally {
  std::atomic<std::int64_t> stamps;
  std::atomic<std::int64_t> firings;
  std::atomic<std::int64_t> firings_on_time;
  std::atomic<std::int64_t> dropouts;
  std::atomic<std::int64_t> first_synced_ns;
  std::atomic<std::int64_t> untrusted_ticks;
  std::atomic<std::int64_t> untrusted_stamps;
};

struct Work {
  std::int64_t stamps_per_s;
  std::int64_t fires_per_s;
  std::int64_t phase_ns;

  [[nodiscard]] std::int64_t period_ns() const { return kSecondNs / fires_per_s; }
};

class Worker {
 public:
  Worker(VisitedGuest& guest, Tally& tally, const Work& work)
      : guest_(guest), tally_(tally), stamp_gap_ns_(kSecondNs / work.stamps_per_s) {
    if (const int failure =
            cotime_cycle_open(guest.clock(), work.period_ns(), work.phase_ns % work.period_ns(), kToleranceNs,
                              kToleranceNs, &cycle_))
      throw std::runtime_error(cotime_strerror(failure));
  }

  // Waits for the next tick.
  void fire() {
    cotime_tick tick{};
    const std::int64_t before = reference_ns();
    const int outcome = cotime_cycle_wait(cycle_, &tick);
    const Bracketed woke{before, tick.woke, reference_ns()};
    const bool fired = outcome == COTIME_ON_TIME || outcome == COTIME_LATE;
    if (fired) {
      guest_.report(woke.after < tick.deadline_ns - tick.woke.error_ns ? "firing_honest" : untruth(woke),
                    woke);
      ++tally_.firings;
      if (outcome == COTIME_ON_TIME) ++tally_.firings_on_time;
    }
    if (!fired || tick.woke.status != COTIME_SYNCED) ++tally_.untrusted_ticks;
    const Bracketed now = guest_.read();
    const bool synced = now.reading.status == COTIME_SYNCED;
    if (std::exchange(synced_, synced) && !synced) ++tally_.dropouts;
    if (synced && tally_.first_synced_ns == 0) tally_.first_synced_ns = now.after;
  }

  // Takes the stamps that have fallen due.
  void stamp() {
    const std::int64_t now = reference_ns();
    stamped_until_ns_ = std::max(stamped_until_ns_, now - kBufferNs);
    stamps_.clear();
    between_.assign(1, now);
    for (; stamped_until_ns_ + stamp_gap_ns_ <= now; stamped_until_ns_ += stamp_gap_ns_) {
      stamps_.push_back(cotime_stamp_now(guest_.clock()));
      between_.push_back(reference_ns());
    }
    if (stamps_.empty()) return;
    readings_.resize(stamps_.size());
    cotime_convert(guest_.clock(), stamps_.data(), stamps_.size(), readings_.data());
    for (std::size_t i = 0; i < readings_.size(); ++i) {
      const Bracketed stamp{between_[i], readings_[i], between_[i + 1]};
      guest_.report(untruth(stamp), stamp);
      if (stamp.reading.status != COTIME_SYNCED) ++tally_.untrusted_stamps;
    }
    tally_.stamps += std::ssize(stamps_);
  }

 private:
  static constexpr std::int64_t kToleranceNs = 50'000;
  static constexpr std::int64_t kBufferNs =
      100'000'000;  // A sensor's. Samples that wait for longer are lost.

  VisitedGuest& guest_;
  Tally& tally_;
  cotime_cycle* cycle_ = nullptr;
  std::int64_t stamp_gap_ns_;
  std::int64_t stamped_until_ns_ = reference_ns();
  bool synced_ = false;
  std::vector<cotime_stamp> stamps_;
  std::vector<std::int64_t> between_;  // The reference before each stamp, and after the last.
  std::vector<cotime_reading> readings_;
};

}  // namespace cotime::bench
