#include "store/disk_thread.h"

#include <cerrno>
#include <condition_variable>
#include <mutex>

#include "base/shortfalls.h"
#include "platform/own_descriptors.h"

namespace cotime::store {
namespace {

constexpr std::chrono::seconds kHung{5};
constexpr std::chrono::seconds kLastWait{1};  // Time is still served meanwhile.

}  // namespace

struct DiskThread::Shared {
  std::mutex mutex;
  std::condition_variable_any changed;
  std::function<void()> work;  // Until it is done.
  bool ending = false;

  void serve() {
    platform::give_up_descriptors();
    for (std::unique_lock lock{mutex};;) {
      changed.wait(lock, [this] { return ending || work; });
      if (ending) return;
      lock.unlock();
      work();
      lock.lock();
      work = nullptr;
      changed.notify_all();
    }
  }
};

DiskThread::DiskThread()
    : shared_(std::make_shared<Shared>()), thread_([shared = shared_] { shared->serve(); }) {}

DiskThread::~DiskThread() {
  std::unique_lock lock{shared_->mutex};
  shared_->ending = true;
  const bool idle = !shared_->work;
  shared_->changed.notify_all();
  lock.unlock();
  idle ? thread_.join() : thread_.detach();
}

bool DiskThread::run(const std::stop_token& stop, std::function<void()> work) {
  std::unique_lock lock{shared_->mutex};
  shared_->work = std::move(work);
  shared_->changed.notify_all();
  const auto done = [this] { return !shared_->work; };
  if (!shared_->changed.wait_for(lock, stop, kHung, done) && !stop.stop_requested()) {
    note_shortfall(Shortfall::kCalibration, ETIMEDOUT);
    shared_->changed.wait(lock, stop, done);
  }
  return shared_->changed.wait_for(lock, kLastWait, done);
}

}  // namespace cotime::store
