#include "daemon/serve/responders.h"

#include <sched.h>

#include "common/base/shortfalls.h"
#include "common/platform/placement.h"
#include "common/platform/scheduling.h"

namespace cotime::host {
namespace {

// A real-time task may own all of a responder's cores. A thread that is trapped there cannot even end, and
// would keep a crashed daemon from being started again. So one that has not run for this long may use any
// core for a while.
// But the kernel may leave them all on one core, so they go back as soon as a guest goes unanswered.
constexpr std::chrono::milliseconds kStarvedAfter{200};
constexpr std::chrono::minutes kRoamsFor{1};

// One that has not run for so long, though it was given a working core, has hung. The polls are counted too,
// since a freeze of the whole daemon stops them all.
constexpr std::chrono::seconds kHungAfter{2};
constexpr int kPollsUntilHung = 8;

}  // namespace

Responders::Responders(const Options& options, int priority, const Reference& reference,
                       const PortTable& port_table, platform::FaultPoints& faults,
                       const std::shared_ptr<SourceAnswers>& answers)
    : priority_(priority),
      group_{options, reference, {options, reference, faults, answers}, {priority_ > 0, reference.now()}},
      earlier_alarms_(group_.standing.alarms() - (group_.standing.load().fine() ? 0 : 1)) {
  group_.note_list(port_table);
  alarm_unless_evidenced(reference, port_table);
  const auto first = std::make_shared<const PortTable>(port_table);
  const std::size_t count = options.cpu >= 0 ? 1 : kResponders;
  for (std::size_t number = 0; number < count; ++number) {
    const bool polls = options.mode == Mode::kPoll && number == 0;
    responders_.push_back(std::make_unique<Responder>(group_, number, polls ? 0 : priority_, first,
                                                      number == 0 ? faults : faults.for_another_thread()));
  }
  for (const auto& responder : responders_) {
    threads_.emplace_back([this, &running = *responder](const std::stop_token& stop) {
      if (priority_ > 0) platform::take_priority(0);  // It has inherited the startup boost's priority.
      platform::prepare_timing_thread(-1);
      platform::ask_for_short_slice();
      running.run(stop);
    });
  }
  place();
  if (reference.settable()) return;
  step_watch_.emplace([this] {
    if (group_.standing.load().fine())
      group_.system_clock.catch_step(group_.reference.now(), *this->port_table());
  });
}

// Each must run to end.
Responders::~Responders() {
  for (Progress& progress : progress_) progress.roams_until = Steady::time_point::max();
  place();
}

void Responders::adopt(const PortTable& port_table) {
  group_.note_list(port_table);
  const auto next = port_table.shared();
  for (const auto& responder : responders_) responder->port_tables().publish(next);
}

bool Responders::supervise() {
  const HostTime now = group_.reference.now();
  group_.main_boost.note_pass(now);
  const auto unserved = [now](const Member& member) { return goes_unserved(member.region(), now, {}); };
  if (std::ranges::any_of(port_table()->members, unserved)) {
    for (Progress& progress : progress_) progress.roams_until = {};
  }
  place();
  group_.system_clock.tend();
  // This unmaps the regions that they have all let go of.
  for (const auto& responder : responders_) static_cast<void>(responder->port_tables().latest());
  return are_alive();
}

bool Responders::are_alive() const {
  const auto has_moved = [](const Progress& progress) { return progress.idle_polls == 0; };
  const auto has_hung = [now = Steady::now()](const Progress& progress) {
    return progress.idle_polls == kPollsUntilHung && now - progress.moved > kHungAfter;
  };
  const auto all = std::span(progress_).first(threads_.size());
  return std::ranges::any_of(all, has_moved) && std::ranges::none_of(all, has_hung);
}

// The daemon's cores are dealt out, so responders share one only if there are too few. An operator may change
// those cores at any time, and a rewritten cpuset resets every thread's.
void Responders::place() {
  std::vector<int> cores = platform::inherited_cores();
  if (group_.options.cpu >= 0) cores = {group_.options.cpu};
  const Steady::time_point now = Steady::now();
  int error = 0;
  for (std::size_t number = 0; number < threads_.size(); ++number) {
    Progress& progress = progress_[number];
    const std::uint64_t beats = responders_[number]->heartbeats();
    const bool moved = std::exchange(progress.beats, beats) != beats;
    if (moved) progress.moved = now;
    progress.idle_polls = moved ? 0 : std::min(progress.idle_polls + 1, kPollsUntilHung);
    if (now - progress.moved > kStarvedAfter) {
      progress.roams_until = now + kRoamsFor;
      // The kernel's throttle gives no turn to a real-time thread that another outranks.
      if (priority_ > 0) platform::take_back_priority(threads_[number].native_handle());
      // More cores alone would leave it waiting where it is. This thread's own is known to give turns.
      if (const int here = ::sched_getcpu(); std::ranges::count(cores, here) > 0)
        static_cast<void>(platform::keep_on(threads_[number].native_handle(), {&here, 1}));
    }
    std::vector<int> share;
    for (std::size_t index = number % cores.size(); index < cores.size(); index += threads_.size())
      share.push_back(cores[index]);
    error = std::max(error, platform::keep_on(threads_[number].native_handle(),
                                              now < progress.roams_until ? cores : share));
  }
  note_shortfall(Shortfall::kPin, error);
}

DaemonReport Responders::report() {
  DaemonReport all{.reference = group_.standing.state(),
                   .reference_alarms = group_.standing.alarms() - earlier_alarms_};
  for (const auto& responder : responders_) {
    const DaemonReport one = responder->report();
    for (const Path path : kPaths) all.requests[path] += one.requests[path];
    all.traffic += one.traffic;
    all.rejected += one.rejected;
    all.overflows += one.overflows;
    all.time = std::max(all.time, one.time);
  }
  return all;
}

}  // namespace cotime::host
