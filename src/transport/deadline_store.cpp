#include "transport/deadline_store.h"

#include <pthread.h>
#include <sys/rseq.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "base/kernel_clocks.h"
#include "base/shortfalls.h"

// The kernel clears a thread's pointer to this description whenever it holds the thread up, and if the thread
// is inside the sequence, resumes it at the label behind the signature. The arguments are the word, the
// value, the address of that pointer, and what the word must hold before.
extern "C" const rseq_cs cotime_store_sequence;
extern "C" bool cotime_store_if_watched(std::atomic<std::uint64_t>*, std::uint64_t, const volatile void*,
                                        std::uint64_t);
static_assert(RSEQ_SIG == 0x53053053);
asm(R"(
  .pushsection .text
  .type cotime_store_if_watched, @function
cotime_store_if_watched:
    movq %rcx, %rax
1:  cmpq $0, (%rdx)
    je 3f
    lock cmpxchgq %rsi, (%rdi)
2:  sete %al
    ret
    .long 0x53053053
3:  xorl %eax, %eax
    ret
  .size cotime_store_if_watched, . - cotime_store_if_watched
  .popsection
  .pushsection .data.rel.ro, "aw"
  .balign 32
cotime_store_sequence:
    .long 0, 0
    .quad 1b, 2b - 1b, 3b
  .popsection
)");

namespace cotime::transport {
namespace {

thread_local std::atomic<bool> expired{false};

// The last one is Valgrind's.
int timer_signal() { return SIGRTMAX - 1; }

// The C library registers each thread's area. Where it could not, nothing clears the pointer.
volatile auto& watched_sequence() {
  return reinterpret_cast<volatile rseq*>(static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset)
      ->rseq_cs;
}

void admit_timer_signal() {
  sigset_t only;
  ::sigemptyset(&only);
  ::sigaddset(&only, timer_signal());
  ::pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
}

// A thread keeps its timer, since one that is deleted while it runs costs several times as much.
class Timer {
 public:
  Timer() = default;
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() {
    if (thread_ == ::gettid()) static_cast<void>(::timer_delete(timer_));
  }

  // Returns 0 or an errno.
  [[nodiscard]] int start(Nanos deadline) {
    // A forked child has none of its parent's timers.
    if (thread_ != ::gettid() && !create()) return errno;
    const itimerspec once{.it_value = to_timespec(deadline)};
    return ::timer_settime(timer_, 0, &once, nullptr) == 0 ? 0 : errno;
  }

  void stop() const {
    const itimerspec never{};
    if (thread_ != 0) static_cast<void>(::timer_settime(timer_, 0, &never, nullptr));
  }

 private:
  bool create() {
    struct sigaction action{};
    action.sa_flags = SA_RESTART;
    action.sa_handler = [](int /*signal*/) { expired = true; };
    ::sigaction(timer_signal(), &action, nullptr);
    sigevent event{};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = timer_signal();
    event._sigev_un._tid = ::gettid();
    thread_ = ::timer_create(CLOCK_MONOTONIC, &event, &timer_) == 0 ? event._sigev_un._tid : 0;
    return thread_ != 0;
  }

  timer_t timer_{};
  pid_t thread_ = 0;  // That made it.
};

thread_local Timer timer;

}  // namespace

// A user who has run out of timers is better served by a store without a deadline than by none.
DeadlineStore::DeadlineStore(Nanos deadline) {
  admit_timer_signal();
  expired = false;
  note_shortfall(Shortfall::kTimer, timer.start(deadline));
  note_shortfall(Shortfall::kRestartableSequences, __rseq_size == 0 ? ENOSYS : 0);
}

DeadlineStore::~DeadlineStore() {
  watched_sequence() = 0;
  timer.stop();
}

void DeadlineStore::watch() {
  watched_sequence() = reinterpret_cast<std::uintptr_t>(&cotime_store_sequence);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

bool DeadlineStore::commit(std::atomic<std::uint64_t>& word, std::uint64_t expected, std::uint64_t value) {
  return !expired && cotime_store_if_watched(&word, value, &watched_sequence(), expected);
}

}  // namespace cotime::transport
