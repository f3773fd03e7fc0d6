// Whoever can write a mapped file can also cut it short, and the next touch of a lost page raises SIGBUS.
// No file that has a name can be sealed against that, so these put private zeros in its place.
#pragma once

#include <sys/mman.h>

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

// Maps the start of a file in place of what is there, also at the limit on locked memory. False on failure.
bool map_over(void* start, std::size_t size, int protection, int descriptor) noexcept;

inline bool map_zeros_over(void* start, std::size_t size, int protection = PROT_READ | PROT_WRITE) noexcept {
  return map_over(start, size, protection, -1);
}

}  // namespace cotime::platform
