// A thread that the kernel wakes when the system clock is set, so that translations need not stay wrong until
// the next sample. The kernel does not tell of a change of the TAI offset, so only the samples show that.
#pragma once

#include <functional>
#include <thread>

#include "common/platform/stop_signal.h"
#include "library/api/kernel_clock.h"

namespace cotime::host {

class StepWatch {
 public:
  explicit StepWatch(std::function<void()> on_step);

 private:
  void run(const std::stop_token& stop);

  std::function<void()> on_step_;
  clock::KernelClock system_clock_{CLOCK_REALTIME};
  platform::Doorbell stopped_;
  std::jthread thread_;
};

}  // namespace cotime::host
