// A lock that nobody waits for, and that is never left to a thread which has gone: by exit, by cancellation,
// or because this process is the child of a fork.
//
// A robust mutex would stay locked in such a child, and could not be freed while a thread holds it.
#pragma once

#include <pthread.h>

#include <atomic>

namespace cotime::clock {

class Hold {
 public:
  // Throws std::system_error or std::bad_alloc.
  Hold();
  Hold(const Hold&) = delete;
  Hold& operator=(const Hold&) = delete;
  ~Hold();

  // A thread calls this before try_take(), so that its exit is noticed. Returns 0 or an errno.
  [[nodiscard]] static int enrol();

  [[nodiscard]] bool taken() const { return holder_.load(std::memory_order_relaxed) != pthread_t{}; }
  [[nodiscard]] bool mine() const { return holder_.load(std::memory_order_relaxed) == ::pthread_self(); }

  // Pairs with release(), so the taker sees all that earlier holders wrote, the application's data too.
  [[nodiscard]] bool try_take() {
    pthread_t nobody{};
    return !taken() && holder_.compare_exchange_strong(nobody, ::pthread_self(), std::memory_order_acquire);
  }

  // Does nothing unless this thread is the holder.
  void release() {
    if (mine()) holder_.store({}, std::memory_order_release);
  }

 private:
  struct Registry;
  [[nodiscard]] static Registry& registry();

  std::atomic<pthread_t> holder_{};
};

}  // namespace cotime::clock
