#include "platform/core_changer.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <utility>

namespace cotime::platform {
namespace {

constexpr std::chrono::seconds kRest{2};

// The main thread's, read afresh because an operator may change them at any time.
std::optional<cpu_set_t> cores_of_process() {
  cpu_set_t cores;
  return ::sched_getaffinity(::getpid(), sizeof cores, &cores) == 0 ? std::optional{cores} : std::nullopt;
}

std::size_t current_core() { return static_cast<std::size_t>(std::max(::sched_getcpu(), 0)); }

}  // namespace

bool CoreChanger::leave_core() {
  auto others = cores_of_process();
  if (resting_ || !others) return false;
  CPU_CLR(current_core(), &*others);
  keeping_ = false;
  return CPU_COUNT(&*others) > 0 && confine(*others);
}

void CoreChanger::keep_core() {
  if (resting_ || keeping_.exchange(true)) return;
  cpu_set_t only{};
  CPU_SET(current_core(), &only);
  confine(only);
}

bool CoreChanger::confine(const cpu_set_t& cores) {
  confined_ = ::gettid();  // First, since the move may not return.
  return ::sched_setaffinity(0, sizeof cores, &cores) == 0;
}

bool CoreChanger::was_preempted() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return std::exchange(preemptions_, usage.ru_nivcsw) != usage.ru_nivcsw;
}

void CoreChanger::supervise(std::uint64_t progress, Nanos patience) {
  const auto now = Steady::now();
  if (resting_ && now - rescued_ > kRest) resting_ = false;
  if (std::exchange(progress_, progress) != progress) progressed_ = now;
  if (now - progressed_ <= patience || confined_ == 0) return;
  resting_ = true;
  keeping_ = false;
  rescued_ = now;
  if (const auto cores = cores_of_process())
    ::sched_setaffinity(confined_.exchange(0), sizeof *cores, &*cores);
}

}  // namespace cotime::platform
