// The free-running counter: a linear map of the TSC to nominal nanoseconds.
//
// On a real guest the map is one fixed scale. A hypervisor that virtualizes the counter, as the simulator
// does, supplies a counter file instead: a CounterHeader and then its segments.
#pragma once

#include <x86intrin.h>

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "common/base/time.h"

namespace cotime::platform {

[[nodiscard]] inline std::uint64_t unordered_ticks() { return __rdtsc(); }

// Waits for earlier loads, so a stamp taken after seeing something is never earlier than the sight.
[[nodiscard]] inline std::uint64_t ordered_ticks() {
  _mm_lfence();
  return __rdtsc();
}

// Zero, but not until `value` is there. Loads from an object that is moved by it come after a read of the
// TSC, at a small part of a fence's cost: the processor does not treat `and` with zero as breaking the
// dependency.
[[nodiscard]] inline std::uint64_t zero_after(std::uint64_t value) {
  asm volatile("and $0, %0" : "+r"(value) : : "cc");
  return value;
}

template <class T>
[[nodiscard]] inline const T& moved_by(std::uint64_t zero, const T& object) {
  return *reinterpret_cast<const T*>(reinterpret_cast<const char*>(&object) + zero);
}

template <class T>
[[nodiscard]] inline const T& after(std::uint64_t value, const T& object) {
  return moved_by(zero_after(value), object);
}

// Nanoseconds per tick, in units of 2^-56.
constexpr int kTickShift = 56;

[[nodiscard]] constexpr std::int64_t ticks_to_ns(std::uint64_t ticks, std::uint64_t scale) {
  return static_cast<std::int64_t>((Uint128{ticks} * scale) >> kTickShift);
}

// The TSC's nominal scale, from its frequency against the kernel's raw clock, rounded to 1 kHz. Takes 8 ms.
[[nodiscard]] std::uint64_t nominal_tick_scale();

struct CounterSegment {
  std::int64_t start_ns;
  std::uint64_t scale;
};

struct alignas(64) CounterHeader {
  static constexpr std::uint64_t kMagic = 0x31'52'54'4E'43'54'4F'43;  // "COTCNTR1"

  std::uint64_t magic;
  std::uint64_t origin_ticks;   // Not after any tick that is read.
  std::uint64_t segment_shift;  // Each segment lasts 2^segment_shift ticks; the last lasts for ever.
  std::uint64_t segment_count;
  // Changes only while the whole guest is stopped. This is how the counter freezes or jumps. The segments
  // may be rewritten then too, but only along with this.
  std::atomic<std::int64_t> offset_ns;
  std::uint64_t boots =
      0;  // Of the guest, which the kernel's boot id does not count if the guest is a process.

  // Whether it begins a whole counter file of `size` bytes.
  [[nodiscard]] bool fills(std::size_t size) const {
    return size >= sizeof *this && magic == kMagic && segment_shift < 64 && segment_count != 0 &&
           segment_count <= (size - sizeof *this) / sizeof(CounterSegment);
  }
};

// A Counter's usual case, with the same values in the fewest instructions: no file, and a TSC above 1 GHz.
struct PlainCounter {
  std::uint64_t scale = 0;  // Nanoseconds per tick, in units of 2^-64. Zero in any other case.

  [[nodiscard]] RawTime now() const { return at(ordered_ticks()); }
  [[nodiscard]] RawTime now_unordered() const { return at(unordered_ticks()); }
  [[nodiscard]] RawTime at(std::uint64_t ticks) const {
    return raw_time(static_cast<std::int64_t>((Uint128{ticks} * scale) >> 64));
  }
};

class Counter {
 public:
  explicit Counter(std::uint64_t scale)
      : scale_(scale), plain_{scale >> kTickShift == 0 ? scale << (64 - kTickShift) : 0} {}
  explicit Counter(const CounterHeader& header) : header_(&header) {}

  [[nodiscard]] std::uint64_t tick_scale() const { return scale_; }  // Zero with a counter file.
  [[nodiscard]] PlainCounter plain() const { return plain_; }

  [[nodiscard]] RawTime now() const { return read<ordered_ticks>(); }

  // Cheaper, but may be taken before earlier instructions have finished.
  [[nodiscard]] RawTime now_unordered() const { return read<unordered_ticks>(); }

 private:
  template <std::uint64_t (*kTicks)()>
  [[nodiscard, gnu::always_inline]] RawTime read() const {
    if (header_ == nullptr) [[likely]]
      return raw_time(ticks_to_ns(kTicks(), scale_));
    for (;;) {
      const std::int64_t offset = header_->offset_ns.load(std::memory_order_acquire);
      const std::int64_t count = mapped(kTicks());
      // A thread that was stopped in between would otherwise mix the old offset with new ticks or segments.
      // Stopping happens between instructions, so program order is enough here.
      std::atomic_signal_fence(std::memory_order_seq_cst);
      if (header_->offset_ns.load(std::memory_order_acquire) == offset) return raw_time(offset + count);
    }
  }

  [[nodiscard]] std::int64_t mapped(std::uint64_t ticks) const {
    const std::uint64_t elapsed = ticks - header_->origin_ticks;
    // A file that was cut short reads as zeros.
    const std::uint64_t last = std::max<std::uint64_t>(header_->segment_count, 1) - 1;
    const std::uint64_t index = std::min(elapsed >> header_->segment_shift, last);
    const CounterSegment& segment = reinterpret_cast<const CounterSegment*>(header_ + 1)[index];
    return segment.start_ns + ticks_to_ns(elapsed - (index << header_->segment_shift), segment.scale);
  }

  std::uint64_t scale_ = 0;
  PlainCounter plain_;
  const CounterHeader* header_ = nullptr;
};

}  // namespace cotime::platform
