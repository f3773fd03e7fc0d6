// A store that is dropped if its thread is held up on the way to it.
//
// It is the last instruction of a restartable sequence, which the kernel abandons when it preempts, stops or
// signals the thread. The kernel knows nothing of a stall in the hypervisor. But a timer that ran out
// meanwhile interrupts the processor as soon as it runs again, so a timer turns that stall into a signal.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "common/base/time.h"

namespace cotime::transport {

// A deadline that is further off is no cheaper.
constexpr Nanos kMostAllowed = std::chrono::seconds{1};

// The scope of one attempt, on one thread. The two calls belong inside it.
class DeadlineStore {
 public:
  // It takes SIGRTMAX - 1 for its own, and notes as a shortfall whichever of the two guards this process
  // lacks.
  explicit DeadlineStore(Nanos deadline);
  DeadlineStore(const DeadlineStore&) = delete;
  DeadlineStore& operator=(const DeadlineStore&) = delete;
  ~DeadlineStore();

  // Make no system call between this and commit(): some kernels overlook what happens in one.
  static void watch();

  // False, with nothing stored, if the thread was held up since watch(), the deadline has passed, or the word
  // is not as `expected`. Otherwise a sequentially consistent store.
  [[nodiscard]] static bool commit(std::atomic<std::uint64_t>& word, std::uint64_t expected,
                                   std::uint64_t value);

  // Copies `count` words, the last first, while `guard` is as `expected`. False if it is not, or the thread
  // was held up since watch(); it has then stored only a part, and nothing since the hold-up. With no
  // deadline these two calls need no scope, and a stall in the hypervisor lets one word through at most.
  [[nodiscard]] static bool copy(void* to, const void* from, std::size_t count,
                                 const std::atomic<std::uint64_t>& guard, std::uint64_t expected);
};

}  // namespace cotime::transport
