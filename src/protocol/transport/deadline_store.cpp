#include "protocol/transport/deadline_store.h"

#include <sys/rseq.h>

#include <cerrno>
#include <csignal>

#include "common/base/shortfalls.h"
#include "protocol/transport/thread_timer.h"

// The kernel clears a thread's pointer to this description whenever it holds the thread up, and if the thread
// is inside the sequence, resumes it at the label behind the signature. The arguments are the word, the
// value, the address of that pointer, and what the word must hold before. The copy is a second way into the
// same sequence, and takes the destination, the source, that address, the count, the guard and its value.
extern "C" const rseq_cs cotime_store_sequence;
extern "C" bool cotime_store_if_watched(std::atomic<std::uint64_t>*, std::uint64_t, const volatile void*,
                                        std::uint64_t);
extern "C" bool cotime_copy_if_watched(void*, const void*, const volatile void*, std::size_t,
                                       const std::atomic<std::uint64_t>*, std::uint64_t);
static_assert(RSEQ_SIG == 0x53053053);
asm(R"(
  .pushsection .text
  .type cotime_copy_if_watched, @function
cotime_copy_if_watched:
1:  cmpq $0, (%rdx)
    je 3f
4:  cmpq %r9, (%r8)
    jne 3f
    movq -8(%rsi,%rcx,8), %rax
    movq %rax, -8(%rdi,%rcx,8)
    decq %rcx
    jnz 4b
    movl $1, %eax
    ret
  .size cotime_copy_if_watched, . - cotime_copy_if_watched
  .type cotime_store_if_watched, @function
cotime_store_if_watched:
    movq %rcx, %rax
    cmpq $0, (%rdx)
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

// The C library registers each thread's area. Where it could not, nothing clears the pointer.
volatile auto& watched_sequence() {
  return reinterpret_cast<volatile rseq*>(static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset)
      ->rseq_cs;
}

// The last signal is Valgrind's.
thread_local ThreadTimer timer(SIGRTMAX - 1, [](int /*signal*/) { expired = true; });

}  // namespace

// A user who has run out of timers is better served by a store without a deadline than by none.
DeadlineStore::DeadlineStore(Nanos deadline) {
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

bool DeadlineStore::copy(void* to, const void* from, std::size_t count,
                         const std::atomic<std::uint64_t>& guard, std::uint64_t expected) {
  return cotime_copy_if_watched(to, from, &watched_sequence(), count, &guard, expected);
}

}  // namespace cotime::transport
