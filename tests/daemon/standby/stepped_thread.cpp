#include "daemon/standby/stepped_thread.h"

#include <sys/rseq.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <optional>
#include <utility>

#include "common/base/errors.h"
#include "support/access_trap.h"

namespace cotime::stepped {
namespace {

constexpr std::size_t kStackSize = std::size_t{256} << 10;

Thread* running = nullptr;
ucontext_t scheduler;

volatile rseq& sequences() {
  return *reinterpret_cast<volatile rseq*>(static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset);
}

}  // namespace

// The C library may register a larger area than it tells of, and the kernel wants the very size.
OwnSequences::OwnSequences() {
  constexpr std::size_t kLargest = 1024;
  for (size_ = __rseq_size; ::syscall(SYS_rseq, &sequences(), size_, RSEQ_FLAG_UNREGISTER, RSEQ_SIG) != 0;
       ++size_) {
    if (size_ == kLargest) throw_errno("cannot unregister restartable sequences");
  }
}

OwnSequences::~OwnSequences() {
  sequences().rseq_cs = 0;
  ::syscall(SYS_rseq, &sequences(), size_, 0, RSEQ_SIG);
}

Thread::Thread(std::function<void()> body)
    : body_(std::move(body)),
      stack_(std::make_unique_for_overwrite<std::byte[]>(kStackSize)) {  // NOLINT(modernize-avoid-c-arrays)
  ::getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackSize};
  ::makecontext(
      &context_,
      [] {
        running->body_();
        std::abort();  // The product's threads run until their process ends.
      },
      0);
}

void Thread::run(const std::vector<std::span<std::byte>>& shared) {
  steps_ = !shared.empty();
  halted_ = false;
  std::optional<AccessTrap> trap;
  if (steps_) trap.emplace(shared, PROT_READ | PROT_WRITE, before_access);
  sequences().rseq_cs = sequence_;
  running = this;
  ::swapcontext(&scheduler, &context_);
  running = nullptr;
  const std::uint64_t sequence = sequences().rseq_cs;
  sequence_ = halted_ ? sequence : 0;
}

void Thread::hold_up(HoldUp kind) {
  if (kind == HoldUp::kUnseen) return;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel's interface has an integer.
  const auto* const sequence = reinterpret_cast<const rseq_cs*>(std::exchange(sequence_, 0));
  if (sequence == nullptr || registers_ == nullptr) return;
  greg_t& next = registers_->gregs[REG_RIP];
  if (static_cast<std::uint64_t>(next) - sequence->start_ip < sequence->post_commit_offset)
    next = static_cast<greg_t>(sequence->abort_ip);
}

void Thread::sleep(Nanos time) {
  if (running == nullptr) return;
  running->sleeps_for_ = time;
  ::swapcontext(&running->context_, &scheduler);
}

bool Thread::is_stepping() { return running != nullptr && running->steps_; }

void Thread::pass(Place place) {
  if (!is_stepping()) return;
  running->halted_ = true;
  running->place_ = place;
  sleep({});
}

void Thread::before_access(const std::byte* address, mcontext_t& registers) {
  running->registers_ = &registers;
  pass({static_cast<std::uintptr_t>(registers.gregs[REG_RIP]), reinterpret_cast<std::uintptr_t>(address)});
  running->registers_ = nullptr;
}

}  // namespace cotime::stepped
