// Decides when the clock is set afresh, in a new epoch, instead of being slewed.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "clock/page/epoch.h"
#include "servo/sync/offset.h"

namespace cotime::sync {

using clock::names_timescale;

struct EpochChoice {
  enum class Move : std::uint8_t {
    kSlew,
    kSet,
    kRunFree,  // Unbounded, in the old epoch.
  };

  Move move = Move::kSlew;
  std::uint64_t epoch = 0;
  bool needs_consent = false;
};

struct Consent {
  bool now = false;         // The operator has just asked for a new epoch.
  bool in_advance = false;  // For any other timescale.
};

// The timescales whose own ids the clock has had as epochs.
class EpochLedger {
 public:
  // The clock is in `epoch`, while the host serves `timescale`.
  void note(std::uint64_t epoch, std::uint64_t timescale);

  // An id on that timescale that the clock has not had. `now` is the host's time, which no revert repeats.
  [[nodiscard]] std::uint64_t unused_on(std::uint64_t timescale, HostTime now) const;

 private:
  [[nodiscard]] bool may_have_been_on(std::uint64_t timescale) const;

  std::array<std::uint64_t, 64> epochs_{};  // The first on each timescale.
  std::size_t count_ = 0;                   // All of them, once the list may lack one.
};

// Whether a clock that is so many nanoseconds ahead takes consent to bring back in time.
[[nodiscard]] bool is_far_ahead(double ahead);

// `unused` is an id on the host's timescale. `ahead` is how far the clock is ahead of the proved interval, in
// nanoseconds; negative if it is behind.
[[nodiscard]] EpochChoice choose_epoch(std::uint64_t epoch, std::uint64_t unused, double ahead,
                                       const Consent& consent);

}  // namespace cotime::sync
