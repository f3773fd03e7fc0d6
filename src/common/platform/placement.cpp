#include "common/platform/placement.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <sstream>

#include "common/platform/machine.h"
#include "common/platform/procfs.h"

namespace cotime::platform {
namespace {

// One cpu_set_t holds 1,024 CPUs, and the kernel refuses a mask that is shorter than its own.
class CoreMask {
 public:
  static constexpr std::size_t kSets = kMostCores / CPU_SETSIZE;
  static constexpr std::size_t kBytes = kSets * sizeof(cpu_set_t);

  explicit CoreMask(std::span<const int> cores = {}) {
    for (const int core : cores) CPU_SET_S(static_cast<std::size_t>(core), kBytes, sets());
  }

  [[nodiscard]] cpu_set_t* sets() { return sets_.data(); }

 private:
  std::array<cpu_set_t, kSets> sets_{};
};

// The kernel writes such a list as "2,4-7".
bool lists_core(const std::string& list, int core) {
  std::istringstream ranges(list);
  for (int first = 0; ranges >> first; ranges.ignore()) {
    int last = first;
    if (ranges.peek() == '-') ranges.ignore() >> last;
    if (first <= core && core <= last) return true;
  }
  return false;
}

}  // namespace

std::vector<int> cores_of(pid_t thread) {
  CoreMask mask;
  std::vector<int> cores;
  if (::sched_getaffinity(thread, CoreMask::kBytes, mask.sets()) != 0) return cores;
  const auto count = static_cast<std::size_t>(CPU_COUNT_S(CoreMask::kBytes, mask.sets()));
  for (std::size_t core = 0; cores.size() < count; ++core) {
    if (CPU_ISSET_S(core, CoreMask::kBytes, mask.sets())) cores.push_back(static_cast<int>(core));
  }
  return cores;
}

int keep_on(pthread_t thread, std::span<const int> cores) {
  CoreMask wanted(cores);
  CoreMask present;
  if (::pthread_getaffinity_np(thread, CoreMask::kBytes, present.sets()) == 0 &&
      CPU_EQUAL_S(CoreMask::kBytes, present.sets(), wanted.sets()))
    return 0;
  return ::pthread_setaffinity_np(thread, CoreMask::kBytes, wanted.sets());
}

bool keep_thread_on(pid_t thread, std::span<const int> cores) {
  return ::sched_setaffinity(thread, CoreMask::kBytes, CoreMask(cores).sets()) == 0;
}

IsolatedCores::IsolatedCores(const std::filesystem::path& root)
    : isolated_(first_word_of(root / "sys/devices/system/cpu/isolated")),
      tickless_(first_word_of(root / "sys/devices/system/cpu/nohz_full")) {}

bool IsolatedCores::leave() const {
  std::vector<int> cores = cores_of(0);
  const std::vector<int> of_init = cores_of(1);
  const auto is_set_aside = [&](int core) {
    return lists_core(isolated_, core) || lists_core(tickless_, core) ||
           (!of_init.empty() && !std::ranges::binary_search(of_init, core));
  };
  if (std::erase_if(cores, is_set_aside) == 0) return true;
  if (cores.empty()) return false;
  for (const auto& thread : entries_of("/proc/self/task"))
    keep_thread_on(std::stoi(thread.filename()), cores);
  return true;
}

void ask_for_short_slice() {
  if (::sched_getscheduler(0) != SCHED_OTHER) return;
  // The kernel's struct sched_attr, which glibc declares only from 2.41.
  const struct {
    std::uint32_t size = 48;
    std::uint32_t policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t nice = 0;
    std::uint32_t priority = 0;
    std::uint64_t runtime_ns = 100'000;  // The least that it takes.
    std::uint64_t deadline_ns = 0;
    std::uint64_t period_ns = 0;
  } attributes{.nice = ::getpriority(PRIO_PROCESS, 0)};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace cotime::platform
