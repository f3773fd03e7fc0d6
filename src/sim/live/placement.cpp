#include "sim/live/placement.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <regex>
#include <thread>

#include "common/base/errors.h"
#include "common/platform/scheduling.h"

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

std::size_t firing_threads(const GuestSetup& guest) { return guest.fires_per_s > 0 ? guest.fire_threads : 0; }

// The kernel makes a scheduling group of each session, unless that is off, or a cgroup already shares out the
// CPU.
bool sessions_are_groups() {
  int enabled = 0;
  std::ifstream("/proc/sys/kernel/sched_autogroup_enabled") >> enabled;
  const std::regex below_root("[0-9]+:(.*,)?cpu(,.*)?:/.+");
  const std::regex unified("0::(/[^/]*).*");
  std::ifstream cgroups("/proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    std::smatch top;
    if (std::regex_match(line, below_root) ||
        (std::regex_match(line, top, unified) &&
         std::filesystem::exists("/sys/fs/cgroup" + top[1].str() + "/cpu.weight")))
      return false;
  }
  return enabled != 0;
}

bool may_run_in_real_time() {
  const int policy = ::sched_getscheduler(0);
  sched_param before{};
  ::sched_getparam(0, &before);
  const bool allowed = take_real_time_priority();
  ::sched_setscheduler(0, policy, &before);
  return allowed;
}

// A child tries, since this process shares its session with others.
bool may_take_packaged_weight() {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(::setsid() > 0 && take_packaged_weight() ? kExitFine : kExitCannotRun);
  int status = 0;
  return child > 0 && ::waitpid(child, &status, 0) == child && status == 0;
}

}  // namespace

Placement::Placement(const Scenario& scenario)
    : scenario_(scenario),
      loaded_(std::ranges::any_of(scenario.events, [](const Event& event) { return event.as<Load>(); })),
      shared_(platform::inherited_cores()),
      actuator_cores_(scenario.guests.size()) {
  if (shared_.size() < 2) throw std::runtime_error("the daemon and its guests need two cores between them");
  const std::size_t cores = std::min(scenario.cores.value_or(shared_.size()), shared_.size());
  spare_.assign(shared_.begin() + static_cast<std::ptrdiff_t>(cores), shared_.end());
  shared_.resize(cores);
  facts_ = {
      .cores = cores,
      .spare_cores = spare_.size(),
      .scheduling_groups = scenario.has_scheduling_groups() && sessions_are_groups(),
      .packaged_weight = scenario.packaged_weight && sessions_are_groups() && may_take_packaged_weight(),
      .real_time = may_run_in_real_time()};

  if (scenario.pin_daemon) daemon_core_ = reserve();
  if (!scenario.has_scheduling_groups()) {
    reserve_for_applications();
  } else if (has_busy_senders(scenario) && spare_.size() > 1) {
    senders_core_ = spare_.back();
    spare_.pop_back();
  }
  share_out_actuators();
  confine_to(watchers_cores());
}

void Placement::share_out_actuators() {
  std::size_t next = 0;
  for (std::size_t guest = 0; guest < scenario_.guests.size(); ++guest) {
    const std::vector<int> cores = guest_cores(guest);
    while (actuator_cores_[guest].size() < firing_threads(scenario_.guests[guest]))
      actuator_cores_[guest].push_back(cores[next++ % cores.size()]);
  }
}

void Placement::reserve_for_applications() {
  // An unpinned daemon needs a core beside the agent that it answers.
  const std::ptrdiff_t for_daemon = daemon_core_ ? 0 : 1;
  if (has_busy_senders(scenario_) && std::ssize(unreserved(shared_)) > 2 + for_daemon)
    senders_core_ = reserve();

  constexpr std::ptrdiff_t kGuestsForSharedCore = 16;
  std::ptrdiff_t threads = 0;
  for (const GuestSetup& guest : scenario_.guests)
    threads += static_cast<std::ptrdiff_t>(firing_threads(guest));
  const auto spare =
      std::ssize(unreserved(shared_)) - 1 - for_daemon - std::ssize(scenario_.guests) / kGuestsForSharedCore;
  if (threads <= spare) {
    for (std::size_t guest = 0; guest < scenario_.guests.size(); ++guest) {
      while (actuator_cores_[guest].size() < firing_threads(scenario_.guests[guest]))
        actuator_cores_[guest].push_back(reserve());
    }
  }

  if (auto quiet = unreserved(shared_); std::ssize(quiet) > for_daemon) shared_ = std::move(quiet);
}

std::vector<int> Placement::guest_cores(std::size_t guest) const {
  return scenario_.guests[guest].pinned ? std::vector{shared_[guest % shared_.size()]} : shared_;
}

void Placement::keep_time(Duty duty) const {
  if (!spare_.empty()) return;
  const bool outnumbered = scenario_.has_scheduling_groups() || scenario_.has_a_crowd();
  const bool on = duty == Duty::kActing || (duty == Duty::kWatching && outnumbered);
  const sched_param priority{.sched_priority = on ? 1 : 0};
  ::sched_setscheduler(0, (on ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK, &priority);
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

cpu_set_t core_set(const std::vector<int>& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  return set;
}

void confine_to(const std::vector<int>& cores) {
  const cpu_set_t allowed = core_set(cores);
  if (::sched_setaffinity(0, sizeof allowed, &allowed) != 0) throw_errno("cannot set the CPU affinity");
}

bool take_real_time_priority() {
  const sched_param least{.sched_priority = 1};
  return ::sched_setscheduler(0, SCHED_FIFO, &least) == 0;
}

bool take_packaged_weight() {
  constexpr std::string_view kLeastNice = "-20";
  const int group = ::open("/proc/self/autogroup", O_WRONLY | O_CLOEXEC);
  const bool taken = ::write(group, kLeastNice.data(), kLeastNice.size()) > 0;
  ::close(group);
  return taken;
}

void share_out(std::size_t items, const std::function<void(std::size_t)>& work) {
  constexpr std::size_t kLeastShare = 32;  // Fewer take a few milliseconds, which is not worth a thread.
  const std::size_t shares =
      std::clamp(items / kLeastShare, std::size_t{1}, platform::inherited_cores().size());
  const auto do_share = [&](std::size_t share) {
    for (std::size_t item = share; item < items; item += shares) work(item);
  };
  const int policy = ::sched_getscheduler(0);
  sched_param priority{};
  ::sched_getparam(0, &priority);
  std::vector<std::future<void>> results;
  std::vector<std::jthread> helpers;
  for (std::size_t share = 1; share < shares; ++share) {
    std::packaged_task<void(std::size_t)> task(do_share);
    results.push_back(task.get_future());
    // A new thread has normal priority, and would wait for a core before it could raise its own.
    ::pthread_setschedparam(helpers.emplace_back(std::move(task), share).native_handle(), policy, &priority);
  }
  do_share(0);
  for (auto& result : results) result.get();
}

void yield_to_agents() {
  const sched_param none{};
  ::sched_setscheduler(0, SCHED_BATCH, &none);
}

}  // namespace cotime::sim
