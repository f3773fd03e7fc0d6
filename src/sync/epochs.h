// Decides when the clock is set afresh, in a new epoch, instead of being slewed.
//
// An epoch's id is its timescale's. If the clock must be set again within one timescale, the id's top bits
// count up, so that no id is used twice and a restarted agent can still tell which timescale its page
// follows. A guest that returns to a timescale counts on from where it left it.
#pragma once

#include <array>
#include <cstddef>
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

// The last id that the clock has had on each timescale.
class EpochLedger {
 public:
  // The clock is in `epoch`, while the host serves `timescale`.
  void note(std::uint64_t epoch, std::uint64_t timescale);

  // The clock may have been on other timescales under an agent that kept no ledger.
  void allow_for_unlisted_stays();

  // An id on that timescale that the clock has not had.
  [[nodiscard]] std::uint64_t unused_on(std::uint64_t timescale) const;

 private:
  struct Stay {
    std::uint64_t timescale = 0;
    std::uint64_t last_epoch = 0;
  };

  std::array<Stay, 64> stays_{};
  std::size_t count_ = 0;     // Ever; the array holds the newest.
  std::uint64_t served_ = 0;  // At the last note.
  // For a timescale that is not listed. It is 0 for as long as the list is known to be whole.
  std::uint64_t first_offset_ = 0;
};

// Whether a clock that is so many nanoseconds ahead takes consent to bring back in time.
[[nodiscard]] bool is_far_ahead(double ahead);

// `unused` is an id on the host's timescale. `ahead` is how far the clock is ahead of the proved interval, in
// nanoseconds; negative if it is behind.
[[nodiscard]] EpochChoice choose_epoch(std::uint64_t epoch, std::uint64_t unused, double ahead,
                                       const Consent& consent);

}  // namespace cotime::sync
