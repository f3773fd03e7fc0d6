#include "storage/store/disk_thread.h"

#include <cerrno>
#include <stdexcept>
#include <utility>

#include "common/base/shortfalls.h"
#include "common/platform/detached.h"

namespace cotime::store {

bool Disk::visit(const std::function<void()>& work) {
  std::unique_lock lock{mutex_};
  if (ending_) return false;
  busy_.emplace().begin();
  lock.unlock();
  for (StateMount& mount : mounts_) mount.restart_if_lost();
  work();
  lock.lock();
  busy_.reset();
  return !abandoned_;
}

bool Disk::rest(std::chrono::milliseconds time) {
  std::unique_lock lock{mutex_};
  return !changed_.wait_for(lock, time, [this] { return std::exchange(interrupted_, false) || ending_; });
}

void DiskThread::start(const std::filesystem::path& state, std::function<void(Disk&)> loop) {
  // NOLINTNEXTLINE(bugprone-exception-escape): a store must not stop unnoticed, so the program ends with it.
  ended_ = platform::run_detached([disk = disk_, state, loop = std::move(loop)]() noexcept {
    disk->mounts_ = StateMount::of_unit(state);
    loop(*disk);
    disk->mounts_.clear();
  });
  if (!ended_.valid()) throw std::runtime_error("cannot start a thread for calibration");
}

DiskThread::~DiskThread() {
  std::unique_lock lock{disk_->mutex_};
  disk_->ending_ = true;
  disk_->changed_.notify_all();
  lock.unlock();
  if (!ended_.valid() || platform::is_ready(ended_, kLastWait)) return;
  lock.lock();
  disk_->abandoned_ = true;
  if (disk_->busy_) return;
  lock.unlock();
  ended_.wait();  // It is still using the owner, and will not go to the disk again.
}

void DiskThread::interrupt() {
  const std::scoped_lock lock{disk_->mutex_};
  if (!std::exchange(disk_->interrupted_, true)) disk_->changed_.notify_all();
}

void DiskThread::note_if_hung() {
  const std::scoped_lock lock{disk_->mutex_};
  if (!disk_->busy_ || !disk_->busy_->has_hung()) return;
  note_shortfall(Shortfall::kCalibration, ETIMEDOUT);
  disk_->interrupted_ = true;
}

}  // namespace cotime::store
