// Whoever can write a mapped file can also cut it short, and the next touch of a lost page raises SIGBUS.
// No file that has a name can be sealed against that, so these put private zeros in its place.
#pragma once

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace cotime::platform {

// For a program of ours: from now on, any lost page turns into zeros, until Mapping::restore().
void survive_lost_pages();

// How often that has happened.
[[nodiscard]] std::uint64_t lost_pages();

// For a library: a page that is lost in this range turns into zeros, and sets `lost`. Any other SIGBUS goes
// to whatever the program had set up. False if there is no memory to note the range in.
[[nodiscard]] bool guard_against_loss(const void* start, std::size_t size, std::atomic<bool>& lost) noexcept;
void stop_guarding(const void* start) noexcept;

// Where this thread goes on if a page is lost and no zeros can be mapped, as under a filter that fails mmap.
using RecoveryPoint = std::array<void*, 5>;
[[gnu::tls_model("initial-exec")]] inline thread_local RecoveryPoint* recovery_point = nullptr;

// Returns what `attempt` does, or else what `instead` does. `attempt` is then abandoned with no unwinding.
template <class Attempt, class Instead>
auto unless_unmendable(Attempt attempt, Instead instead) noexcept {
  RecoveryPoint point;
  RecoveryPoint* const volatile outer = recovery_point;
  if (__builtin_setjmp(point.data()) != 0) {
    recovery_point = outer;
    return instead();
  }
  recovery_point = &point;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const auto result = attempt();
  std::atomic_signal_fence(std::memory_order_seq_cst);
  recovery_point = outer;
  return result;
}

// Maps the start of a file in place of what is there, also at the limit on locked memory. False on failure.
bool map_over(void* start, std::size_t size, int protection, int descriptor) noexcept;

inline bool map_zeros_over(void* start, std::size_t size, int protection = PROT_READ | PROT_WRITE) noexcept {
  return map_over(start, size, protection, -1);
}

}  // namespace cotime::platform
