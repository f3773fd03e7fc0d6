// Judges each reading of one reader as it is taken, and keeps what the final pass needs.
//
//   maxima.take_snapshot();  before = reference();  reading = cotime_now();  after = reference();
//   floors = maxima.raise(reading);  log.observe(...);
//
// The truth lies somewhere in [before, after]. A breach must hold at the near end of that bracket; the
// error that is reported is taken at its far end.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <type_traits>

#include "clock/page/clock_model.h"
#include "sim/judge/histogram.h"
#include "sim/scenario/scenario.h"

namespace cotime::sim {

struct Observation {
  HostTime floor{};  // The latest time that had been read in its epoch; zero if none.
  HostTime earlier_epochs_floor{};
  HostTime observed_floor{};  // The same, of observers.
  HostTime before{};
  HostTime after{};
  clock::Reading reading;
  std::uint32_t disruptions = 0;
  std::uint64_t epoch = 0;
  HostTime synced_until{};  // From cotime_synced_until, just after the reading. Zero if it was not asked, or
                            // a disruption came between.
};

enum class Check : std::uint8_t {
  kOrder,
  kRate,
  kStep,
  kSynced,
  kHoldover,
  kOvershoot,
  kHolding,
  kSyncedUntil,
  kBelowObserver,  // Against observers' SYNCED readings in the epoch before.
  kPartingBelowObserver,
  kEpochOrder,    // Against members' readings in the epoch before.
  kPartingOrder,  // The same, for the first reading in a private epoch.
  kUnset,         // The handle has never had a time, though another has.
};
constexpr std::size_t kChecks = 13;

// Breaches of one check that came close together.
struct Episode {
  Span span;
  std::uint64_t readings = 0;
  Nanos worst{};          // By how much the check was missed.
  Nanos read_before{};    // The reading before its first; in a hold, before the hold.
  Nanos epoch_entered{};  // When the reader came into the epoch of its last reading.
  bool bounded = false;   // Whether any of them, or of the readings before them, had a bound.
};

// A stretch outside SYNCED.
struct Gap {
  static constexpr Nanos kNever = Nanos::max();

  Nanos last_synced = kNever;   // kNever if the gap began with the reader.
  Span span{.until = kNever};   // From its first reading to the next SYNCED one.
  Nanos margin_after = kNever;  // What cotime_synced_until first promised after it; kNever if nobody asked.
};

// A slice of the run, for plots. Errors are the middles of narrow brackets. A wide one counts, by its near
// end, only if that is a breach or dwarfs the bracket.
struct Slice {
  Nanos least_error = Nanos::max();
  Nanos most_error = Nanos::min();
  Nanos most_bound{};
  std::uint8_t statuses = 0;  // Bit n is set if status n was read.
};

// When it is full, its last item takes what follows.
template <class Item, std::size_t kCapacity>
struct BoundedList {
  std::array<Item, kCapacity> items{};
  std::size_t size = 0;

  [[nodiscard]] bool full() const { return size == kCapacity; }
  [[nodiscard]] Item& back() { return items[size - 1]; }
  [[nodiscard]] std::span<const Item> view() const { return {items.data(), size}; }
  void push(const Item& item) {
    items[size] = item;
    std::atomic_signal_fence(std::memory_order_release);  // SIGKILL must not leave a counted item unwritten.
    ++size;
  }
};

// Plain data that never allocates, so it may live in shared memory and outlive its reader. One writer.
class ReaderLog {
 public:
  static constexpr std::size_t kSlices = 500;
  static constexpr Nanos kNarrowBracket{150};
  static constexpr std::int64_t kSlowestCounter = 100;  // The widest envelope is 1%.
  static constexpr Nanos kOvershootLimit{250};

  // `start` is second 0 on the reference.
  ReaderLog(HostTime start, Nanos length);

  // Call when the reader starts, and so after each boot of its guest.
  void begin();
  void observe(const Observation& observation);

  bool confined = false;  // It may be unable to follow the clock to a new page, so its gaps after a loss are
                          // not the guest's.
  std::array<std::uint64_t, 3> readings{};  // By status.
  std::uint64_t promises = 0;               // Readings that came with an answer of cotime_synced_until.
  Span observed{.at = Nanos::max()};        // From the first reading to the last.
  std::array<BoundedList<Episode, 128>, kChecks> episodes;
  BoundedList<Gap, 2048> gaps;
  std::uint64_t unlisted_gaps = 0;  // Each counts as a dropout.
  Histogram synced_error;           // Narrow brackets only.
  Histogram synced_bound;
  Nanos worst_holdover_bound{};  // Of those that were bounded.
  Nanos worst_overshoot{};
  std::array<Slice, kSlices> slices;

 private:
  // A reading, in the scenario's time. Its true error lies in [least_error, most_error].
  struct Seen {
    Nanos before{};
    Nanos after{};
    Nanos time{};
    Nanos least_error{};
    Nanos most_error{};
    Nanos near_error{};  // The one of least size.
    Nanos bound = kUnbounded;
    clock::Status status = clock::Status::kUnsynced;
    std::uint32_t disruptions = 0;
    std::uint64_t epoch = 0;
  };

  // What the checks remember from one reading to the next.
  struct Memory {
    bool started = false;
    Seen previous;
    Nanos epoch_entered{};
    Nanos fastest{};  // See check_rate().
    Nanos slowest{};
    Nanos peak_error{};  // Of the correction that is being watched; zero if none is.
    Nanos watch_until = Nanos::max();
    Nanos largest_error{};  // Since the clock was last seen to be nearly right.
    // Until then, a correction may be the end of a larger one that began unseen.
    Nanos size_unknown_until = Nanos::min();
    // From a disruption until the next bounded reading: how far ahead of the truth the clock may be.
    std::optional<Nanos> hold_limit;
    Nanos read_before_hold{};
    Nanos promised = Nanos::min();  // The latest answer of cotime_synced_until since the last disruption.
  };

  void check_order(const Seen& seen, const Observation& observation);
  void check_bound(const Seen& seen);
  void check_rate(const Seen& seen);
  void check_slew(const Seen& seen);
  void note_correction(const Seen& seen, bool may_have_leapt);
  void check_hold(const Seen& seen);
  void check_promise(const Seen& seen, HostTime synced_until);
  void check_overshoot(const Seen& seen);
  void track_gaps(const Seen& seen);
  void note_margin(const Seen& seen, HostTime synced_until);
  void measure(const Seen& seen);
  void breach(Check check, const Seen& seen, Nanos by);

  HostTime start_;
  double slices_per_ns_;
  Memory memory_;
};

static_assert(std::is_trivially_copyable_v<ReaderLog>);

}  // namespace cotime::sim
