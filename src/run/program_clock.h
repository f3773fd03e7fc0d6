// The monotonic clocks as the program sees them: the kernel's, plus an offset that starts at zero.
//
// A loop's deadlines must fall on ticks and yet look punctual to it, so each loop needs an offset of its own.
// One loop leads: its offset serves every thread of the run that has no loop. So the threads' clocks differ
// by less than a period, however far the kernel's drifts from the host's. See journal/unchanged-programs.md.
#pragma once

#include <cerrno>
#include <cstdint>
#include <ctime>
#include <optional>

namespace cotime::run {

[[nodiscard]] std::int64_t kernel_now();  // Its CLOCK_MONOTONIC.

// Empty for what the kernel would refuse, and for a time so far off that it means "never".
[[nodiscard]] std::optional<std::int64_t> plain_time(const timespec* time);

// Whether the program sees this clock otherwise than the kernel does.
[[nodiscard]] bool is_moved(clockid_t clock);

// For a clock that is moved. It stands rather than go back.
[[nodiscard]] std::int64_t program_now(clockid_t clock);

[[nodiscard]] std::int64_t thread_offset();

// A deadline for the kernel. It is never zero, which would disarm a timer.
[[nodiscard]] timespec for_kernel(std::int64_t deadline, std::int64_t offset = thread_offset());

// Gives the calling thread this loop's offset, and the whole run too unless another loop leads. The claim
// ends at `until` on the kernel's clock.
void steer(std::uint64_t loop, std::int64_t offset, std::int64_t until);

// A thread has one clock, so of the loops that it serves only one may steer: the first, until it ends.
[[nodiscard]] bool may_steer(std::uint64_t loop);
void stop_steering(std::uint64_t loop);

// From now on, the calling thread's CLOCK_MONOTONIC reads no less.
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
