// Whoever can write a mapped file can also cut it short, and the next touch of a lost page raises SIGBUS.
// No file that has a name can be sealed against that, so these put private zeros in its place.
#pragma once

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace cotime::platform {

// cotime's own programs call this. From then on, any lost page turns into zeros, until Mapping::restore().
void survive_lost_pages();

// How often that has happened.
[[nodiscard]] std::uint64_t lost_pages();

// A library calls this instead. A page that is lost in this range turns into zeros, and sets `lost`. Any
// other SIGBUS goes to whatever the program had set up. False if there is no memory to note the range in.
[[nodiscard]] bool guard_against_loss(const void* start, std::size_t size, std::atomic<bool>& lost) noexcept;
void stop_guarding(const void* start) noexcept;

// For an asm statement. If this one instruction meets a lost page and no zeros can be mapped, it is skipped,
// and `lost` is set. That costs nothing until then, unlike a recovery point.
#define COTIME_SKIPPED_IF_LOST(instruction)                                   \
  "1: " instruction                                                           \
  "\n2:\n.pushsection cotime_skipped, \"a?\"\n.balign 4\n.long 1b - ., 2b - " \
  "1b\n.popsection"

// Where a thread goes on if a page is lost and no zeros can be mapped, as under a filter that fails mmap.
using RecoveryPoint = std::array<void*, 5>;

// A thread holds a slot for the length of one call. Thread-local storage will not do: the static kind may be
// used up when the library is loaded, and the other kind allocates in a thread's first read.
struct alignas(64) RecoverySlot {
  std::atomic<const void*> thread;  // Null while it is free.
  std::atomic<RecoveryPoint*> point;
};
constexpr unsigned kRecoverySlotBits = 10;
inline constinit std::array<RecoverySlot, std::size_t{1} << kRecoverySlotBits> recovery_slots{};

// The first that is `wanted`, in this thread's own order. Null if there is none.
template <class Wanted>
[[gnu::always_inline]] inline RecoverySlot* find_recovery_slot(Wanted wanted) noexcept {
  const void* const thread = __builtin_thread_pointer();
  const std::size_t first =
      reinterpret_cast<std::uintptr_t>(thread) * 0x9E37'79B9'7F4A'7C15U >> (64 - kRecoverySlotBits);
  for (std::size_t i = 0; i < recovery_slots.size(); ++i) {
    RecoverySlot& slot = recovery_slots[(first + i) % recovery_slots.size()];
    if (wanted(slot, thread)) return &slot;
  }
  return nullptr;
}

// Returns what `attempt` does, or else what `instead` does. `attempt` is then abandoned with no unwinding.
// A call within another shares its slot or takes an earlier one, so a thread's first slot has the innermost.
template <class Attempt, class Instead>
auto unless_unmendable(Attempt attempt, Instead instead) noexcept {
  bool taken = false;
  RecoverySlot* const volatile slot = find_recovery_slot([&](RecoverySlot& each, const void* thread) {
    const void* holder = nullptr;
    taken = each.thread.compare_exchange_strong(holder, thread, std::memory_order_acquire);
    return taken || holder == thread;
  });
  RecoveryPoint point;
  RecoveryPoint* const volatile outer =
      slot != nullptr ? slot->point.load(std::memory_order_relaxed) : nullptr;
  const volatile bool outermost = taken;
  const auto leave = [&] {
    if (slot != nullptr) slot->point.store(outer, std::memory_order_relaxed);
    if (outermost) slot->thread.store(nullptr, std::memory_order_release);  // Pairs with the next taking.
  };
  if (__builtin_setjmp(point.data()) != 0) {
    leave();
    return instead();
  }
  if (slot != nullptr) slot->point.store(&point, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const auto result = attempt();
  std::atomic_signal_fence(std::memory_order_seq_cst);
  leave();
  return result;
}

// Maps the start of a file in place of what is there, also at the limit on locked memory. False on failure.
bool map_over(void* start, std::size_t size, int protection, int descriptor) noexcept;

inline bool map_zeros_over(void* start, std::size_t size, int protection = PROT_READ | PROT_WRITE) noexcept {
  return map_over(start, size, protection, -1);
}

}  // namespace cotime::platform
