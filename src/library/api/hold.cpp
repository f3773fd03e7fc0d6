#include "library/api/hold.h"

#include <mutex>
#include <system_error>
#include <vector>

namespace cotime::clock {

// Every Hold of the process. Its mutex is taken to open and close, at a thread's exit and around a fork.
struct Hold::Registry {
  Registry() {
    int failure = ::pthread_key_create(&enrolled, at_thread_exit);
    if (failure == 0)
      failure =
          ::pthread_atfork([] { registry().mutex.lock(); }, [] { registry().mutex.unlock(); }, in_child);
    if (failure != 0) throw std::system_error(failure, std::generic_category());
  }

  static void at_thread_exit(void* /*enrolled*/) {
    const std::scoped_lock lock(registry().mutex);
    for (Hold* const hold : registry().holds) hold->release();
  }

  static void in_child() {
    for (Hold* const hold : registry().holds) {
      if (!hold->mine()) hold->holder_ = {};
    }
    registry().mutex.unlock();
  }

  // A child that was forked while another thread made the registry would wait for that thread for ever. So it
  // is made as the library loads. If that fails, the first Hold tries again and reports it.
  [[gnu::constructor]] static void make_early() noexcept {
    try {
      static_cast<void>(registry());
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): see above.
    }
  }

  pthread_key_t enrolled{};
  std::mutex mutex;
  std::vector<Hold*> holds;
};

Hold::Registry& Hold::registry() {
  static Registry& all = *new Registry;  // Never freed, since threads may end during the process's exit.
  return all;
}

Hold::Hold() {
  const std::scoped_lock lock(registry().mutex);
  registry().holds.push_back(this);
}

// NOLINTNEXTLINE(bugprone-exception-escape): only the first call of registry() can throw.
Hold::~Hold() {
  const std::scoped_lock lock(registry().mutex);
  std::erase(registry().holds, this);
}

int Hold::enrol() { return ::pthread_setspecific(registry().enrolled, &registry()); }

}  // namespace cotime::clock
