#include "common/platform/lost_pages.h"

#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "common/base/blocked_signals.h"

// What COTIME_SKIPPED_IF_LOST notes of an instruction. The linker marks both ends of the table.
struct Skipped {
  std::int32_t offset;  // From this field.
  std::int32_t length;
};
[[gnu::visibility("hidden")]] extern const Skipped first_skipped asm("__start_cotime_skipped");
[[gnu::visibility("hidden")]] extern const Skipped end_of_skipped asm("__stop_cotime_skipped");
// So that a program with no such instruction has a table too.
asm(".pushsection cotime_skipped, \"a\"\n.balign 4\n.long 0, 0\n.popsection");

namespace cotime::platform {
namespace {

constexpr std::size_t kPageSize = 4096;

struct Range {
  std::atomic<std::uintptr_t> start;  // 0 while the slot is free.
  std::atomic<std::size_t> size;
  std::atomic<std::atomic<bool>*> lost;
};

// Never freed, since a handler may be looking through them.
struct Ranges {
  std::array<Range, 170> slots;
  std::atomic<Ranges*> more;
};

Ranges guarded;
std::atomic<bool> guards_everything;
std::atomic<bool> installed;
std::atomic<std::uint64_t> losses;
struct sigaction earlier_action;

template <class Wanted>
Range* find_range(Wanted wanted) {
  for (Ranges* ranges = &guarded; ranges != nullptr; ranges = ranges->more) {
    for (Range& range : ranges->slots) {
      if (wanted(range)) return &range;
    }
  }
  return nullptr;
}

RecoveryPoint* recovery_point() {
  const RecoverySlot* const slot =
      find_recovery_slot([](const RecoverySlot& each, const void* thread) { return each.thread == thread; });
  return slot != nullptr ? slot->point.load() : nullptr;
}

[[noreturn]] void recover() { __builtin_longjmp(recovery_point()->data(), 1); }

// The handler returns into recover(), so that the kernel puts the thread's signal mask back.
bool abandon_attempt(ucontext_t& context) {
  if (recovery_point() == nullptr) return false;
  constexpr greg_t kRedZone = 128;
  greg_t* const registers = context.uc_mcontext.gregs;
  registers[REG_RSP] = ((registers[REG_RSP] - kRedZone) & ~greg_t{15}) - 8;  // As after a call.
  registers[REG_RIP] = reinterpret_cast<greg_t>(&recover);
  return true;
}

bool skip_instruction(ucontext_t& context) {
  greg_t& next = context.uc_mcontext.gregs[REG_RIP];
  const auto end = reinterpret_cast<greg_t>(&end_of_skipped);
  for (auto row = reinterpret_cast<greg_t>(&first_skipped); row != end; row += sizeof(Skipped)) {
    const Skipped& skipped = *reinterpret_cast<const Skipped*>(row);  // NOLINT(performance-no-int-to-ptr)
    if (row + skipped.offset != next) continue;
    next += skipped.length;
    return true;
  }
  return false;
}

bool replace_page(std::byte* address, ucontext_t& context) {
  const auto number = reinterpret_cast<std::uintptr_t>(address);
  const Range* const range = find_range([&](const Range& each) { return number - each.start < each.size; });
  if (range == nullptr && !guards_everything) return false;
  if (range != nullptr) range->lost.load()->store(true);
  ++losses;
  return map_zeros_over(address - number % kPageSize, kPageSize) || skip_instruction(context) ||
         abandon_attempt(context);
}

// Blocks just what the kernel would have blocked for the handler `earlier`.
void take_mask_of(const struct sigaction& earlier, const ucontext_t& context) {
  sigset_t mask;
  ::sigorset(&mask, &context.uc_sigmask, &earlier.sa_mask);
  if ((earlier.sa_flags & SA_NODEFER) == 0) ::sigaddset(&mask, SIGBUS);
  ::pthread_sigmask(SIG_SETMASK, &mask, nullptr);
}

void on_bus_error(int signal, siginfo_t* fault, void* context) {
  const int interrupted_errno = errno;
  const bool mended = fault->si_code == BUS_ADRERR && replace_page(static_cast<std::byte*>(fault->si_addr),
                                                                   *static_cast<ucontext_t*>(context));
  errno = interrupted_errno;
  if (mended || (earlier_action.sa_handler == SIG_IGN && fault->si_code <= 0)) return;
  if (earlier_action.sa_handler == SIG_DFL || earlier_action.sa_handler == SIG_IGN) {
    static_cast<void>(std::signal(signal, SIG_DFL));
    static_cast<void>(std::raise(signal));
    return;
  }
  const struct sigaction earlier = earlier_action;
  if ((static_cast<unsigned>(earlier.sa_flags) & SA_RESETHAND) != 0) earlier_action.sa_handler = SIG_DFL;
  take_mask_of(earlier, *static_cast<const ucontext_t*>(context));
  if ((earlier.sa_flags & SA_SIGINFO) != 0) {
    earlier.sa_sigaction(signal, fault, context);
  } else {
    earlier.sa_handler(signal);
  }
}

void install_handler() {
  if (installed.exchange(true)) return;
  // Writes to each slot and changes none, so that no read takes the page fault.
  for (RecoverySlot& slot : recovery_slots) {
    const void* free = nullptr;
    slot.thread.compare_exchange_strong(free, nullptr);
  }
  struct sigaction action{};
  action.sa_sigaction = on_bus_error;
  // A handler that ran inside this one would find SIGBUS blocked, and die of reading the clock.
  action.sa_mask = all_signals_but_faults();
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;  // Go's threads have small stacks.
  ::sigaction(SIGBUS, nullptr, &earlier_action);           // First, since another thread may fault at once.
  ::sigaction(SIGBUS, &action, nullptr);
}

}  // namespace

void survive_lost_pages() {
  guards_everything = true;
  install_handler();
}

std::uint64_t lost_pages() { return losses.load(); }

bool guard_against_loss(const void* start, std::size_t size, std::atomic<bool>& lost) noexcept {
  install_handler();
  const auto take = [&](Range& each) {
    std::uintptr_t free = 0;
    return each.start == 0 &&
           each.start.compare_exchange_strong(free, reinterpret_cast<std::uintptr_t>(start));
  };
  for (;;) {
    if (Range* const range = find_range(take)) {
      range->lost = &lost;
      range->size = size;
      return true;
    }
    void* const room =
        ::mmap(nullptr, sizeof(Ranges), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (room == MAP_FAILED) return false;
    auto* const added = static_cast<Ranges*>(room);
    for (Ranges* next = guarded.more; added->more = next, !guarded.more.compare_exchange_weak(next, added);) {
    }
  }
}

void stop_guarding(const void* start) noexcept {
  Range* const range =
      find_range([&](const Range& each) { return each.start == reinterpret_cast<std::uintptr_t>(start); });
  range->size = 0;
  range->start = 0;
}

// By number, since ThreadSanitizer takes libc's mmap for a write that races with other threads' reads.
bool map_over(void* start, std::size_t size, int protection, int descriptor) noexcept {
  const long flags = MAP_FIXED | (descriptor < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED);
  const auto attempt = [&] {
    return ::syscall(SYS_mmap, start, size, long{protection}, flags, long{descriptor}, 0L) != -1;
  };
  // The kernel counts both the old and the new against the limit.
  return attempt() || (errno == EAGAIN && ::munlock(start, size) == 0 && attempt());
}

}  // namespace cotime::platform
