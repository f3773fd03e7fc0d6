// The correction field of a timed message, which its sender keeps fresh after the message has gone.
//
// A message pays for two crossings: the sender takes the cache line from the receiver, who then fetches it
// back. A sender that keeps writing owns the line already, so a poll finds a stamp that is one crossing old.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "common/base/time.h"

namespace cotime::transport {

// One word, so that no poll finds it torn, and no access is locked. It is scrambled with the checksum of its
// message: a word of another message, or a damaged one, comes out far too long, but for one in 2^48.
// A sender writes zero before its message, so a receiver hardly ever meets such a word.
class Stream {
 public:
  static constexpr Nanos kLongest{0xFFFF};

  // False, with nothing written, if the correction is negative or too long.
  bool write(std::uint64_t checksum, Nanos correction) {
    if (!fits(correction)) return false;
    word_.store((static_cast<std::uint64_t>(correction.count()) * kScramble) ^ checksum,
                std::memory_order_release);
    return true;
  }

  // Pairs with write(): a stamp that is taken after this is later than the one that it has read.
  [[nodiscard]] std::optional<Nanos> read(std::uint64_t checksum) const {
    const Nanos correction{
        static_cast<std::int64_t>((word_.load(std::memory_order_acquire) ^ checksum) * kUnscramble)};
    return fits(correction) ? std::optional{correction} : std::nullopt;
  }

 private:
  static constexpr std::uint64_t kScramble = 0x9E37'79B9'7F4A'7C15;  // 2^64 over the golden ratio.
  static constexpr std::uint64_t kUnscramble = 0xF1DE'83E1'9937'733D;
  static_assert(kScramble * kUnscramble == 1);

  [[nodiscard]] static bool fits(Nanos correction) {
    return Nanos::zero() <= correction && correction <= kLongest;
  }

  std::atomic<std::uint64_t> word_;
};

}  // namespace cotime::transport
