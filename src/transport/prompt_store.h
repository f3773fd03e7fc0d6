// A store that is dropped if its thread is held up on the way to it.
//
// It is the last instruction of a restartable sequence, which the kernel abandons when it preempts, stops or
// signals the thread. The kernel knows nothing of a stall in the hypervisor. But a timer that ran out
// meanwhile interrupts the processor as soon as it runs again, so a timer turns that stall into a signal.
#pragma once

#include <atomic>
#include <cstdint>
#include <ctime>
#include <optional>

#include "base/time.h"

namespace cotime::transport {

// At the pace of a SYNCED slew, this much lateness makes a step of under a nanosecond.
constexpr Nanos kFreshFor{2000};
// Leaves time to set the timer, which on a VM leaves the guest.
constexpr int kTimerOverFreshness = 10;
// Each attempt allows twice the lateness of the last, so that the slowest machine gets through.
constexpr Nanos kMostAllowed = std::chrono::seconds{1};

// The scope of one attempt, on one thread. The two calls belong inside it.
class PromptStore {
 public:
  // A deadline costs six system calls, and takes SIGRTMAX - 1 for its own. Setting one also notes as a
  // shortfall whichever of the two guards this process lacks.
  explicit PromptStore(std::optional<Nanos> deadline);
  PromptStore(const PromptStore&) = delete;
  PromptStore& operator=(const PromptStore&) = delete;
  ~PromptStore();

  // Make no system call between this and commit(): some kernels overlook what happens in one.
  static void watch();

  // False, with nothing stored, if the thread was held up since watch(), the deadline has passed, or the word
  // is not as `expected`. Otherwise a sequentially consistent store.
  [[nodiscard]] static bool commit(std::atomic<std::uint64_t>& word, std::uint64_t expected,
                                   std::uint64_t value);
  [[nodiscard]] static bool commit(std::atomic<std::uint64_t>& word, std::uint64_t value) {
    return commit(word, word.load(), value);
  }

 private:
  std::optional<timer_t> timer_;
};

}  // namespace cotime::transport
