// The recorder's files. Each thread appends to its own, so a kill costs at most the burst in hand.
//
// A record is a mask of the fields that differ from the record before, and then each difference, all as
// varints. Every reading is kept, in about five bytes. A last record that was cut short is ignored.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace audit {

enum Field : std::uint8_t {
  kBefore,  // The truth, just before the call.
  kWidth,   // From there to the truth just after it.
  kOffset,  // The reading's time, less kBefore.
  kError,
  kFloor,  // The highest time in this epoch that another thread had been given before the call, if it is
           // news.
  kKind,
  kStatus,
  kDisruptions,
  kEpoch,
  kDeadline,  // The rest describe a wait, or as below.
  kTolerance,
  kMaxError,
  kResult,
  kEarlierFloor,  // Like kFloor, but in the epoch before, up to when this one was first seen.
  kSystemCalls,   // Those made within the call. Only the sealed reader counts them.
  kPeriod,        // The rest describe a tick.
  kPhase,
  kMissed,
  kHolders,              // How many other threads held a tick when this one came.
  kPrevious,             // The cycle's last deadline in this epoch, whoever got it; 0 if there is none.
  kPreviousDisruptions,  // At the tick before.
  kPreviousEpoch,
  kPreviousAt,   // The truth at the last tick, of this cycle or the one before.
  kSyncedFloor,  // Like kFloor, for what an observer had been given as SYNCED.
  kFieldCount
};

// The truth is CLOCK_MONOTONIC_RAW, unless it says otherwise.
enum Kind : std::uint8_t {
  kNow,
  kWait,  // Directly follows the kNow from which its deadline was taken.
  kStamp,
  kUtc,      // Against CLOCK_REALTIME or CLOCK_TAI. kResult is the call's.
  kLateUtc,  // The same, of a reading that is at least 20 ms old.
  kFromUtc,
  kPromise,  // The reading after a cotime_synced_until, whose answer is kDeadline.
  kWatch,    // A check: kDeadline is the answer, kTolerance the notice, and kMaxError the interval.
  kTimer,    // After a kWatch: kDeadline is how far ahead the timer was set, and kResult what poll gave.
  kOpened,   // From here on, another handle.
  kTick,     // From cotime_cycle_wait, and described as a wait too.
  // The next three are against the clock that they are on. kPreviousAt says when they were taken.
  kBridged,     // From or to a clock of the kernel's.
  kCycleNow,    // kDeadline is the answer of cotime_cycle_trusted_until, just before.
  kPolledTick,  // Has no reading. kHolders is 1 if the descriptor never became readable.
  kWaking,      // Of a loop under `cotime run`, by its own clock. kResult counts its signals.
};

using Record = std::array<std::int64_t, kFieldCount>;

class Encoder {
 public:
  void add(const Record& record) {
    std::uint64_t mask = 0;
    for (std::size_t i = 0; i < kFieldCount; ++i) mask |= record[i] != last_[i] ? 1U << i : 0;
    put(mask);
    for (std::size_t i = 0; i < kFieldCount; ++i) {
      const std::uint64_t step = static_cast<std::uint64_t>(record[i]) - static_cast<std::uint64_t>(last_[i]);
      if (step != 0) put((step << 1) ^ (0 - (step >> 63)));
    }
    last_ = record;
  }

  std::string bytes;

 private:
  void put(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<char>(value | 0x80));
    bytes.push_back(static_cast<char>(value));
  }

  Record last_{};
};

// Turns the record before into the next one. False at the end.
inline bool decode(std::string_view& bytes, Record& record) {
  const auto take = [&](std::uint64_t& value) {
    value = 0;
    for (int shift = 0; !bytes.empty() && shift < 64; shift += 7) {
      const auto byte = static_cast<unsigned char>(bytes.front());
      bytes.remove_prefix(1);
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return true;
    }
    return false;
  };
  std::uint64_t mask = 0;
  if (!take(mask)) return false;
  for (std::size_t i = 0; i < kFieldCount && mask != 0; ++i, mask >>= 1) {
    std::uint64_t step = 0;
    if ((mask & 1) != 0 && !take(step)) return false;
    record[i] =
        static_cast<std::int64_t>(static_cast<std::uint64_t>(record[i]) + ((step >> 1) ^ (0 - (step & 1))));
  }
  return true;
}

}  // namespace audit
