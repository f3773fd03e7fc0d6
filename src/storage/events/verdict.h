// Weighs what the records and the logs say of one guest, from any number of hosts. No I/O and no clock.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "storage/events/record.h"

namespace cotime::events {

struct Claim {
  // Where several overlap, the last of these counts. A doubt also cancels kSynced.
  enum class Rank : std::uint8_t {
    kExplained,  // A log says why nothing may be known.
    kLost,       // Lines of a log are missing, or nobody saw when the guest left.
    kDoubted,
    kOutside,
    // A log's dropout. It may be presumed, or be dated from before a snapshot, so it gives way to proof.
    kLogged,
    kSynced,
    kUnproved,
    kDropout,
    kWrong,
    kLoggedWrong,
  };

  Period period;
  Rank rank = Rank::kExplained;
  std::string cause;
};
using Claims = std::vector<Claim>;

// A time that the system clock showed more than once is good only if each pass proves it.
[[nodiscard]] Claims claims_of(const std::vector<Stretch>& record);

// When the guest was SYNCED, since the last step of the system clock.
[[nodiscard]] Periods proved_in_last_pass(const std::vector<Stretch>& record);

// The worst of several is the greatest.
enum class Verdict : std::uint8_t { kGood, kUnknown, kBad };
[[nodiscard]] std::string_view name(Verdict verdict);

struct Part {
  Period period;
  Verdict verdict = Verdict::kUnknown;
  std::string_view cause;  // Empty if it is good. It lives as long as the claims.
};

// All of `window`, in order. Neighbours differ.
[[nodiscard]] std::vector<Part> judge(const Claims& claims, const Period& window);

[[nodiscard]] Periods not_good(const Claims& claims, const Period& window);

// The parts of `window` that are not good, and of which the log's lines for that window are not the whole
// story. So with no such line, or none listed, none is left only if all is good. A window with no start
// begins with the first SYNCED.
[[nodiscard]] Periods unaccounted(const Claims& claims, Period window, bool lists_any = true);

// When the guest was there, or may have been. One that was ever SYNCED stays until its log says that it left.
[[nodiscard]] Periods stays_of(const Claims& claims);

}  // namespace cotime::events
