// Runs the loop that looks after a calibration store, on a detached thread. The loop may use its owner
// between two pieces of disk work. If one of those hangs, the owner's end leaves it behind.
#pragma once

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "common/platform/disk_wait.h"
#include "storage/store/state_mount.h"

namespace cotime::store {

// For the disk, as a DiskThread ends. The program must still serve the time meanwhile.
constexpr std::chrono::seconds kLastWait{1};

// The loop's way to the disk.
class Disk {
 public:
  // `work` must use nothing of the owner's. After false the owner may be gone, and the loop must return.
  [[nodiscard]] bool visit(const std::function<void()>& work);

  // False if it was cut short: by the owner's end, an interrupt() since the last rest, or work that hung.
  [[nodiscard]] bool rest(std::chrono::milliseconds time);

 private:
  friend class DiskThread;

  std::vector<StateMount> mounts_;  // The thread's alone, since they hold its descriptors.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<platform::DiskWait> busy_;
  bool interrupted_ = false;
  bool ending_ = false;
  bool abandoned_ = false;
};

class DiskThread {
 public:
  DiskThread() = default;
  DiskThread(const DiskThread&) = delete;
  DiskThread& operator=(const DiskThread&) = delete;
  ~DiskThread();

  // `loop` can use none of the process's descriptors.
  void start(const std::filesystem::path& state, std::function<void(Disk&)> loop);

  // These are for any thread, and never wait for the disk.
  void interrupt();
  void note_if_hung();  // As the shortfall `calibration`, until the next log_change().

 private:
  std::shared_ptr<Disk> disk_ = std::make_shared<Disk>();
  std::future<void> ended_;
};

}  // namespace cotime::store
