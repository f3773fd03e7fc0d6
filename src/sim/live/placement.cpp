#include "sim/live/placement.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>

#include "base/errors.h"

namespace cotime::sim {
namespace {

// A reservation is a read lock on byte kFirstByte + core of /dev/shm itself. So it needs no file, every
// user can see it, and it ends with its process.
constexpr off_t kFirstByte = 0xC071'0000;

struct flock lock_for(int core, short type) {
  struct flock range{};
  range.l_type = type;
  range.l_start = kFirstByte + core;
  range.l_len = 1;
  return range;
}

bool reserved_by_another(const platform::Descriptor& folder, int core) {
  auto range = lock_for(core, F_WRLCK);
  return ::fcntl(folder.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

platform::Descriptor open_register() { return platform::Descriptor::open("/dev/shm", O_RDONLY); }

std::vector<int> inherited_cores() {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) throw_errno("cannot read the CPU affinity");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

}  // namespace

Placement::Placement(bool has_busy_senders) : shared_(inherited_cores()) {
  const auto folder = open_register();
  auto unreserved = shared_;
  std::erase_if(unreserved, [&](int core) { return reserved_by_another(folder, core); });
  // With one core left, the daemon and the agents could never run at once. So share all of them instead.
  if (unreserved.size() < 2) return;
  shared_ = unreserved;
  daemon_core_ = reserve();
  if (has_busy_senders && shared_.size() > 2) senders_core_ = reserve();
  confine_to(shared_);
}

// Locks first and looks second, so two runs that start together cannot both keep one core.
std::optional<int> Placement::reserve() {
  while (shared_.size() > 1) {
    const int core = shared_.back();
    shared_.pop_back();
    auto folder = open_register();
    auto range = lock_for(core, F_RDLCK);
    ::fcntl(folder.get(), F_OFD_SETLK, &range);
    if (reserved_by_another(folder, core)) continue;
    reservations_.push_back(std::move(folder));
    return core;
  }
  return std::nullopt;
}

void confine_to(const std::vector<int>& cores) {
  cpu_set_t allowed;
  CPU_ZERO(&allowed);
  for (const int core : cores) CPU_SET(core, &allowed);
  if (::sched_setaffinity(0, sizeof allowed, &allowed) != 0) throw_errno("cannot set the CPU affinity");
}

void yield_to_agents() {
  const sched_param none{};
  ::sched_setscheduler(0, SCHED_BATCH, &none);
}

}  // namespace cotime::sim
