#include "common/platform/disk_wait.h"

#include <unistd.h>

#include <utility>

#include "common/platform/procfs.h"

namespace cotime::platform {

DiskWait::DiskWait(Nanos limit) : left_(limit), polled_(std::chrono::steady_clock::now()) {}

void DiskWait::begin() { worker_ = ::gettid(); }

bool DiskWait::has_hung() {
  const auto before = std::exchange(polled_, std::chrono::steady_clock::now());
  if (left_ > Nanos{} && worker_ != 0 && !facts_after_name(proc_folder(worker_)).starts_with('R'))
    left_ -= polled_ - before;
  return left_ <= Nanos{};
}

}  // namespace cotime::platform
