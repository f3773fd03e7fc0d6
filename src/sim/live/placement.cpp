#include "sim/live/placement.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>

#include "base/errors.h"
#include "platform/scheduling.h"

namespace cotime::sim {
namespace {

// A reservation is a read lock on one byte of /dev/shm itself. So it needs no file, every user can see it,
// and it ends with its process. Each core has several, for when runs outnumber cores.
constexpr off_t kFirstByte = 0xC071'0000;
constexpr int kTurnsForCore = 64;

struct flock lock_for(int core, int turn, short type) {
  struct flock range{};
  range.l_type = type;
  range.l_start = kFirstByte + core * kTurnsForCore + turn;
  range.l_len = 1;
  return range;
}

platform::Descriptor open_register() { return platform::Descriptor::open("/dev/shm", O_RDONLY); }

bool reserved_by_another(const platform::Descriptor& folder, int core, int turn) {
  auto range = lock_for(core, turn, F_WRLCK);
  return ::fcntl(folder.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
}

std::vector<int> unreserved(std::vector<int> cores) {
  const auto folder = open_register();
  std::erase_if(cores, [&](int core) { return reserved_by_another(folder, core, 0); });
  return cores;
}

bool has_busy_senders(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events, [](const Event& event) {
    return event.as<Neighbours>() != nullptr || event.as<Rogue>() != nullptr;
  });
}

}  // namespace

Placement::Placement(const Scenario& scenario)
    : shared_(platform::inherited_cores()), actuator_cores_(scenario.guests.size()) {
  if (shared_.size() < 2) throw std::runtime_error("the daemon and its guests need two cores between them");
  if (scenario.pin_daemon) daemon_core_ = reserve();
  // An unpinned daemon needs a core beside the agent that it answers.
  const std::ptrdiff_t for_daemon = daemon_core_ ? 0 : 1;
  if (has_busy_senders(scenario) && std::ssize(unreserved(shared_)) > 2 + for_daemon)
    senders_core_ = reserve();

  constexpr std::ptrdiff_t kGuestsForSharedCore = 16;
  const auto fires = [](const GuestSetup& guest) { return guest.fires_per_s > 0; };
  const auto spare =
      std::ssize(unreserved(shared_)) - 1 - for_daemon - std::ssize(scenario.guests) / kGuestsForSharedCore;
  if (std::ranges::count_if(scenario.guests, fires) <= spare) {
    for (std::size_t guest = 0; guest < scenario.guests.size(); ++guest) {
      if (fires(scenario.guests[guest])) actuator_cores_[guest] = reserve();
    }
  }

  if (auto quiet = unreserved(shared_); std::ssize(quiet) > for_daemon) shared_ = std::move(quiet);
  confine_to(shared_);
}

// Locks first and looks second, so two runs that start together cannot both keep one place.
int Placement::reserve() {
  for (int turn = 0; turn < kTurnsForCore; ++turn) {
    for (const int core : std::vector(shared_.rbegin(), shared_.rend())) {
      auto folder = open_register();
      auto range = lock_for(core, turn, F_RDLCK);
      if (::fcntl(folder.get(), F_OFD_SETLK, &range) != 0) throw_errno("cannot reserve a core");
      if (reserved_by_another(folder, core, turn)) continue;
      reservations_.push_back(std::move(folder));
      std::erase(shared_, core);
      return core;
    }
  }
  throw std::runtime_error("too many simulations are running");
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
