// Decides when the clock is set afresh, in a new epoch, instead of being slewed.
//
// An epoch's id is its timescale's. If the clock must be set again within one timescale, the id's top bits
// count up, so that no id is used twice and a restarted agent can still tell which timescale its page
// follows.
#pragma once

#include <cstdint>

#include "clock/epoch.h"
#include "sync/offset.h"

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

// `ahead` is how far the clock is ahead of the proved interval, in nanoseconds; negative if it is behind.
[[nodiscard]] EpochChoice choose_epoch(std::uint64_t epoch, std::uint64_t timescale, double ahead,
                                       const Consent& consent);

}  // namespace cotime::sync
