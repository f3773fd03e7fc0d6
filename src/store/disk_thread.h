// The thread on which a calibration store waits for its disk. Like monitor::run_detached, it holds none of
// the process's descriptors, and is left behind if it hangs.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <thread>

namespace cotime::store {

class DiskThread {
 public:
  // How long until a step is to be taken again, if at all.
  using Again = std::optional<std::chrono::milliseconds>;

  explicit DiskThread(const std::filesystem::path& state);
  DiskThread(const DiskThread&) = delete;
  DiskThread& operator=(const DiskThread&) = delete;
  ~DiskThread();

  // Waits for `work`, which must own all that it uses. False if there was a stop and the work still goes on;
  // nothing more may be run then.
  [[nodiscard]] bool run(const std::stop_token& stop, std::function<void()> work);

  // Likewise, for a step that is repeated without waking the caller. A stop, an interrupt() since the last
  // repeat, or a step that was found to hang ends the repeats.
  [[nodiscard]] bool repeat(const std::stop_token& stop, std::function<Again()> step);

  // These are for any thread, and never wait for the disk.
  void interrupt();
  void note_if_hung();  // As the shortfall `calibration`, until the next log_change().

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
  std::thread thread_;
};

}  // namespace cotime::store
