// Sees every instruction that touches some pages: each one faults, is noted, and then runs as a single step.
// For one thread, and one trap at a time.
#pragma once

#include <sys/mman.h>
#include <ucontext.h>

#include <algorithm>
#include <csignal>
#include <cstdint>
#include <span>
#include <vector>

namespace cotime {

class AccessTrap {
 public:
  struct Counts {
    int loads = 0;
    int stores = 0;
    int locked = 0;
  };

  // It runs in the signal's handler, before the instruction does. It may end this trap, and begin another.
  using BeforeAccess = void (*)(const std::byte* address, mcontext_t& thread);

  explicit AccessTrap(std::vector<std::span<std::byte>> ranges, int usual = PROT_READ | PROT_WRITE,
                      BeforeAccess before_access = nullptr)
      : ranges_(std::move(ranges)), usual_(usual), before_access_(before_access) {
    active = this;
    before_fault_ = handle(SIGSEGV, on_fault);
    before_step_ = handle(SIGTRAP, on_step);
    protect(PROT_NONE);
  }
  AccessTrap(const AccessTrap&) = delete;
  AccessTrap& operator=(const AccessTrap&) = delete;
  ~AccessTrap() {
    protect(usual_);
    ::sigaction(SIGSEGV, &before_fault_, nullptr);
    ::sigaction(SIGTRAP, &before_step_, nullptr);
    active = nullptr;
  }

  [[nodiscard]] Counts counts() const {
    asm volatile("" ::: "memory");
    return counts_;
  }

 private:
  static constexpr greg_t kSingleStep = 0x100;
  static constexpr greg_t kWasWrite = 2;

  static struct sigaction handle(int number, void (*handler)(int, siginfo_t*, void*)) {
    struct sigaction action{};
    struct sigaction before{};
    action.sa_sigaction = handler;
    action.sa_flags = SA_SIGINFO;
    ::sigaction(number, &action, &before);
    return before;
  }

  // It has the LOCK prefix, or is an exchange, which locks without one.
  static bool locks(const std::uint8_t* code) {
    for (; *code == 0x66 || *code == 0x67 || *code == 0xF2 || *code == 0xF3 || (*code & 0xF0U) == 0x40;
         ++code) {
    }
    return *code == 0xF0 || *code == 0x86 || *code == 0x87;
  }

  static void on_fault(int /*number*/, siginfo_t* info, void* context) {
    const auto* const address = static_cast<std::byte*>(info->si_addr);
    const auto holds = [&](auto range) {
      return address >= range.data() && address < range.data() + range.size();
    };
    if (std::ranges::none_of(active->ranges_, holds)) std::abort();
    auto& registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
    ++((registers[REG_ERR] & kWasWrite) != 0 ? active->counts_.stores : active->counts_.loads);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the register holds an address.
    if (locks(reinterpret_cast<const std::uint8_t*>(registers[REG_RIP]))) ++active->counts_.locked;
    if (active->before_access_ != nullptr)
      active->before_access_(address, static_cast<ucontext_t*>(context)->uc_mcontext);
    if (active == nullptr) return;
    active->protect(active->usual_);
    registers[REG_EFL] |= kSingleStep;
  }

  static void on_step(int /*number*/, siginfo_t* /*info*/, void* context) {
    active->protect(PROT_NONE);
    static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_EFL] &= ~kSingleStep;
  }

  void protect(int access) const {
    for (const auto range : ranges_) ::mprotect(range.data(), range.size(), access);
  }

  static inline AccessTrap* active = nullptr;
  std::vector<std::span<std::byte>> ranges_;
  int usual_;
  BeforeAccess before_access_;
  Counts counts_;
  struct sigaction before_fault_{};
  struct sigaction before_step_{};
};

}  // namespace cotime
