// Which descriptors are of one timerfd. A descriptor can be closed in too many ways to watch them all, so a
// number may have come to mean another file.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>

namespace cotime::run {

enum class Identity : std::uint32_t { kUnknown };

struct alignas(8) TimerNumber {
  int file;
  Identity identity;
};

[[nodiscard]] Identity new_identity();
[[nodiscard]] Identity identity_of(int file);
void set_identity(int file, Identity identity);

// A forked child has its own copy of them. That of vfork() has other descriptors, but its parent's memory.
void claim_identities();
[[nodiscard]] bool owns_identities();

// Every number that has an identity is among these.
[[nodiscard]] std::span<const std::atomic<TimerNumber>> timer_numbers();

}  // namespace cotime::run
