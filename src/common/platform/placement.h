// What a thread with no privilege can do to get a core when it wakes.
#pragma once

#include <pthread.h>
#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>
#include <vector>

namespace cotime::platform {

// Four times as many as Linux can be built for.
constexpr int kMostCores = 32'768;

// The cores that a thread may run on, in order. 0 is the calling thread. The list is empty if there is no
// such thread.
[[nodiscard]] std::vector<int> cores_of(pid_t thread);

// Confines the thread to these cores, unless it already is. Gives 0, or an errno.
[[nodiscard]] int keep_on(pthread_t thread, std::span<const int> cores);

// Likewise for any process's thread. Returns false if that is refused.
bool keep_thread_on(pid_t thread, std::span<const int> cores);

// The cores that the operator has set aside: those of `isolcpus` and `nohz_full`, and those that init is kept
// off. A cpuset hands them to its tasks all the same.
class IsolatedCores {
 public:
  explicit IsolatedCores(const std::filesystem::path& root = "/");

  // If the calling thread may run on one, moves every thread of this process off them. Returns false, and
  // moves none, if it may use no other.
  [[nodiscard]] bool leave() const;

 private:
  std::string isolated_;
  std::string tickless_;
};

// From Linux 6.12, a thread with a short slice preempts others when it wakes. Its share of the CPU stays the
// same. Earlier kernels ignore the request.
void ask_for_short_slice();

}  // namespace cotime::platform
