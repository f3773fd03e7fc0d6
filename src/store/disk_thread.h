// The thread on which a calibration store waits for its disk. Like monitor::run_detached, it holds none of
// the process's descriptors, and is left behind if it hangs.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <thread>

namespace cotime::store {

class DiskThread {
 public:
  DiskThread();
  DiskThread(const DiskThread&) = delete;
  DiskThread& operator=(const DiskThread&) = delete;
  ~DiskThread();

  // Waits for `work`, which must own all that it uses. A long wait is the shortfall `calibration`, until
  // the next log_change(). False if there was a stop and the work still goes on; nothing more may be run
  // then.
  [[nodiscard]] bool run(const std::stop_token& stop, std::function<void()> work);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
  std::thread thread_;
};

}  // namespace cotime::store
