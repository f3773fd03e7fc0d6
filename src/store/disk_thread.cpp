#include "store/disk_thread.h"

#include <cerrno>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/shortfalls.h"
#include "platform/own_descriptors.h"
#include "store/state_mount.h"

namespace cotime::store {
namespace {

using Steady = std::chrono::steady_clock;

constexpr std::chrono::seconds kHung{5};
constexpr std::chrono::seconds kLastWait{1};  // Time is still served meanwhile.

}  // namespace

struct DiskThread::Shared {
  std::mutex mutex;
  std::condition_variable_any changed;
  std::function<Again()> step;  // Until it is done.
  std::optional<Steady::time_point> busy_since;
  bool interrupted = false;
  bool ending = false;

  void serve(const std::filesystem::path& state) {
    platform::give_up_descriptors();
    std::vector<StateMount> mounts = StateMount::of_unit(state);
    for (std::unique_lock lock{mutex};;) {
      changed.wait(lock, [this] { return ending || step; });
      if (ending) return;
      busy_since = Steady::now();
      lock.unlock();
      for (StateMount& mount : mounts) mount.restart_if_lost();
      const Again again = step();
      lock.lock();
      busy_since.reset();
      if (again) {
        if (!changed.wait_for(lock, *again, [this] { return interrupted; })) continue;
        interrupted = false;
      }
      step = nullptr;
      changed.notify_all();
    }
  }
};

DiskThread::DiskThread(const std::filesystem::path& state)
    : shared_(std::make_shared<Shared>()), thread_([shared = shared_, state] { shared->serve(state); }) {}

DiskThread::~DiskThread() {
  std::unique_lock lock{shared_->mutex};
  shared_->ending = true;
  const bool idle = !shared_->step;
  shared_->changed.notify_all();
  lock.unlock();
  idle ? thread_.join() : thread_.detach();
}

bool DiskThread::run(const std::stop_token& stop, std::function<void()> work) {
  return repeat(stop, [work = std::move(work)] {
    work();
    return Again{};
  });
}

bool DiskThread::repeat(const std::stop_token& stop, std::function<Again()> step) {
  std::unique_lock lock{shared_->mutex};
  shared_->step = std::move(step);
  shared_->changed.notify_all();
  const auto done = [this] { return !shared_->step; };
  if (shared_->changed.wait(lock, stop, done)) return true;
  shared_->interrupted = true;
  shared_->changed.notify_all();
  return shared_->changed.wait_for(lock, kLastWait, done);
}

void DiskThread::interrupt() {
  const std::scoped_lock lock{shared_->mutex};
  if (!std::exchange(shared_->interrupted, true)) shared_->changed.notify_all();
}

void DiskThread::note_if_hung() {
  const std::scoped_lock lock{shared_->mutex};
  if (!shared_->busy_since || Steady::now() < *shared_->busy_since + kHung) return;
  note_shortfall(Shortfall::kCalibration, ETIMEDOUT);
  shared_->interrupted = true;
}

}  // namespace cotime::store
