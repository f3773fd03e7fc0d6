// A thread of the product's own machine code, which runs only when it is told to.
//
// It can halt before each access to shared memory, and before and after each read of a clock. A stop at any
// other instruction looks to everyone else like a stop at the next of these.
#pragma once

#include <ucontext.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "common/base/time.h"

namespace cotime::stepped {

// A kernel abandons the restartable sequence of a thread that it stops. It knows nothing of a stall in the
// hypervisor below it.
enum class HoldUp : bool { kSeenByKernel, kUnseen };

// While it exists, Thread::hold_up() takes the kernel's part in restartable sequences. The signals that step
// a thread would otherwise abort every one.
class OwnSequences {
 public:
  OwnSequences();
  OwnSequences(const OwnSequences&) = delete;
  OwnSequences& operator=(const OwnSequences&) = delete;
  ~OwnSequences();

 private:
  std::size_t size_ = 0;  // As the C library had registered it.
};

class Thread {
 public:
  // Where it has halted.
  struct Place {
    std::uintptr_t instruction = 0;
    std::uintptr_t address = 0;  // Of shared memory. At a clock, 0 before the read and 1 after it.
  };

  explicit Thread(std::function<void()> body);
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;

  // Runs it until it sleeps. If `shared` has any memory, it also halts at the next place.
  void run(const std::vector<std::span<std::byte>>& shared = {});
  void hold_up(HoldUp kind);

  [[nodiscard]] bool halted() const { return halted_; }
  [[nodiscard]] const Place& place() const { return place_; }
  [[nodiscard]] Nanos sleeps_for() const { return sleeps_for_; }

  // These are for the thread that is running, and do nothing outside one.
  static void sleep(Nanos time);
  static void pass(Place place);
  [[nodiscard]] static bool is_stepping();

 private:
  static void before_access(const std::byte* address, mcontext_t& registers);

  std::function<void()> body_;
  std::unique_ptr<std::byte[]> stack_;  // NOLINT(modernize-avoid-c-arrays): its pages stay untouched.
  ucontext_t context_{};
  bool steps_ = false;
  bool halted_ = false;
  Place place_;
  mcontext_t* registers_ = nullptr;  // While it is halted before an access.
  std::uint64_t sequence_ = 0;       // Its pointer to a restartable sequence.
  Nanos sleeps_for_{};
};

}  // namespace cotime::stepped
