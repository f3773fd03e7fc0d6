// The monotonic clocks as the program sees them: the kernel's, plus the offset of clock_offset.h, which
// starts at zero.
#pragma once

#include <cerrno>
#include <cstdint>
#include <ctime>
#include <optional>

namespace cotime::run {

[[nodiscard]] std::int64_t kernel_now();  // Its CLOCK_MONOTONIC.

// By how much its CLOCK_BOOTTIME is ahead of that, or a little less.
[[nodiscard]] std::int64_t time_suspended();

// How long this thread has been off its CPU, from any origin.
[[nodiscard]] std::int64_t time_not_working();

// Empty for what the kernel would refuse, and for a time so far off that it means "never".
[[nodiscard]] std::optional<std::int64_t> plain_time(const timespec* time);

// Whether the program sees this clock otherwise than the kernel does.
[[nodiscard]] bool is_moved(clockid_t clock);

// For a clock that is moved. It stands rather than go back.
[[nodiscard]] std::int64_t program_now(clockid_t clock);

// The same, when it is the program that asks.
[[nodiscard]] std::int64_t read_for_program(clockid_t clock);

// How often this thread has asked for the time.
[[nodiscard]] std::uint64_t clock_readings();

// What it was last told.
[[nodiscard]] std::int64_t last_reading();

// What it was told before that.
[[nodiscard]] std::int64_t reading_before_last();

// Which clock its last reading was of.
[[nodiscard]] clockid_t last_clock_read();

// Of the program's clocks from the kernel's.
[[nodiscard]] std::int64_t program_offset();

// A deadline for the kernel. It is never zero, which would disarm a timer.
[[nodiscard]] timespec for_kernel(std::int64_t deadline, std::int64_t offset = program_offset());

// From now on, the program's CLOCK_MONOTONIC reads no less.
void reach(std::int64_t time);

// Calls `wait` with the deadline as the kernel has it, and again if that times out early by the program's
// clock. `wait` returns 0 or an errno.
template <class Wait>
int wait_until(clockid_t clock, const timespec* deadline, Wait wait) {
  const auto due = is_moved(clock) ? plain_time(deadline) : std::nullopt;
  if (!due) return wait(deadline);
  for (;;) {
    const timespec translated = for_kernel(*due);
    const int result = wait(&translated);
    if (result != ETIMEDOUT || program_now(clock) >= *due) return result;
  }
}

// A sleep that is for no tick. Returns 0 or an errno.
[[nodiscard]] int sleep_until(clockid_t clock, const timespec* deadline);

}  // namespace cotime::run
