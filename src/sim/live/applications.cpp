#include "sim/live/applications.h"

#include <grp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <span>
#include <thread>

#include "common/base/errors.h"
#include "sim/live/actuator.h"
#include "sim/live/loads.h"
#include "sim/live/mapped_file.h"
#include "sim/live/readers.h"
#include "sim/live/scheduling_group.h"
#include "sim/live/senders.h"

namespace cotime::sim {
namespace {

// The checker cannot see the readings of --app, so it takes these of its own. Readers that share their
// cores with a load take no more either, or they would be a load themselves.
constexpr double kWitnessReadsPerSecond = 2000;

// A reader that is not the agent's user is an observer. Only root can act that out, and not in every
// container.
void become_nobody() {
  constexpr uid_t kNobody = 65534;
  const pid_t parent = ::getppid();
  if (::geteuid() != 0 || ::setgroups(0, nullptr) != 0 || ::setgid(kNobody) != 0 || ::setuid(kNobody) != 0)
    return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);  // A change of user clears it.
  if (::getppid() != parent) ::_exit(kExitCannotRun);
}

bool loses_files(const Scenario& scenario, std::size_t guest) {
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    return event.as<FileLoss>() != nullptr && event.guests[guest];
  });
}

// The daemon mends such a region at its next tick, and that ends a page which the rebooted guest has made by
// then.
bool scribbles(const Scenario& scenario, std::size_t guest) {
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    const auto* const rogue = event.as<Rogue>();
    return rogue != nullptr && rogue->does == Rogue::Does::kScribble && event.guests[guest];
  });
}

// It then cannot reach a page or a region that has been made anew.
void give_up_files() {
  const rlimit none{};
  if (::setrlimit(RLIMIT_NOFILE, &none) != 0) throw_errno("cannot confine a reader");
}

// Readers that share one handle.
void read_in_threads(const Setting& setting, std::size_t guest, std::span<ReaderLog> logs) {
  const GuestSetup& setup = setting.scenario.guests[guest];
  const bool witnesses = reader_count(setting, guest) == 1 || setting.placement.watchers_crowded();
  const double reads_per_s =
      witnesses ? std::min(setup.reads_per_s, kWitnessReadsPerSecond) : setup.reads_per_s;
  // Inside the guest's group they would take a part of its weight, and read only in its turns.
  if (setting.scenario.has_scheduling_groups()) become_group(setting.placement.watchers_cores());
  if (logs.size() == 1) become_nobody();
  const OpenClock clock = open_clock(setting, guest);
  if (logs.front().confined) give_up_files();
  std::vector<std::jthread> threads;
  for (ReaderLog& log : logs) {
    threads.emplace_back([&] {
      yield_to_agents();
      read_clock(setting, guest, clock.get(), log, reader_count(setting, guest), reads_per_s);
    });
  }
}

pid_t start_app(const Setting& setting, std::size_t guest) {
  const OpenClock clock = open_clock(setting, guest);
  if (setting.options.as_json) ::dup2(STDERR_FILENO, STDOUT_FILENO);
  return Child::launch({.command = {"/bin/sh", "-c", setting.options.app},
                        .environment = guest_environment(setting, guest)})
      .pid();
}

platform::Mapping map_logs(const Setting& setting, std::size_t guest) {
  return {Workspace::reader_logs(setting.workspace.guest(guest)), platform::Access::kWrite};
}

}  // namespace

void run_applications(const Setting& setting, std::size_t guest) {
  const auto file = map_logs(setting, guest);
  const std::span logs(&file.as<ReaderLog>(), reader_count(setting, guest));
  GuestSharedState& shared = setting.shared.guest(guest);
  if (!shared.logs_begun) {
    for (ReaderLog& log : logs) std::construct_at(&log, setting.shared.start, setting.scenario.length);
    // A confined reader is excused only from a loss that the scenario has dated.
    if (logs.size() > 1)
      logs.front().confined = loses_files(setting.scenario, guest) && !scribbles(setting.scenario, guest);
    shared.logs_begun = true;
  }

  std::vector<pid_t> readers;
  const std::size_t alone = std::min<std::size_t>(1, logs.size());
  for (const std::span<ReaderLog> part : {logs.first(alone), logs.subspan(alone)}) {
    if (!part.empty())
      readers.push_back(Child::fork("cotime-reader", [&] { read_in_threads(setting, guest, part); }).pid());
  }
  // No child may stay in the process group that this one leaves. Its death would orphan that group, and the
  // kernel would then send SIGHUP to all of it if the daemon or an agent was stopped.
  if (!setting.scenario.has_scheduling_groups()) {
    for (const pid_t reader : readers) ::setpgid(reader, reader);
  }
  ::setpgid(0, 0);
  if (is_sender(setting.scenario, guest))
    static_cast<void>(Child::fork("cotime-sender", [&] { send_as_scheduled(setting, guest); }));

  std::vector<std::jthread> threads = start_guest_loads(setting, guest);
  pid_t app = 0;
  if (!setting.options.app.empty()) {
    app = start_app(setting, guest);
  } else if (setting.scenario.guests[guest].fires_per_s > 0) {
    threads.emplace_back([&] { fire_actuator(setting, guest); });
  }

  int status = 0;
  for (pid_t ended = 0; (ended = ::wait(&status)) > 0;) {
    if (shared.ending) continue;
    if (ended == app) shared.app_wait_status = status;
    if (status != 0 && std::ranges::count(readers, ended) > 0) shared.reader_wait_status = status;
  }
}

std::size_t reader_count(const Setting& setting, std::size_t guest) {
  if (setting.scenario.guests[guest].reads_per_s == 0) return 0;
  // Each process of readers is a scheduling group, so in a crowd they would outweigh the guests themselves.
  constexpr std::size_t kMostGuestsForCore = 32;
  const bool crowd =
      setting.scenario.has_scheduling_groups() &&
      setting.scenario.guests.size() > kMostGuestsForCore * setting.placement.watchers_cores().size();
  return setting.options.app.empty() && !crowd ? 3 : 1;
}

void make_reader_logs(const Setting& setting, std::size_t guest) {
  const std::size_t size = std::max<std::size_t>(1, reader_count(setting, guest) * sizeof(ReaderLog));
  static_cast<void>(make_mapped_file(Workspace::reader_logs(setting.workspace.guest(guest)), {}, size));
}

std::vector<ReaderLog> reader_logs(const Setting& setting, std::size_t guest) {
  if (!setting.shared.guest(guest).logs_begun) return {};
  const auto file = map_logs(setting, guest);
  const std::span logs(&file.as<ReaderLog>(), reader_count(setting, guest));
  return {logs.begin(), logs.end()};
}

std::vector<std::string> guest_environment(const Setting& setting, std::size_t guest) {
  return {"COTIME_CLOCK=" + Workspace::clock(setting.workspace.guest(guest)).string(),
          "COTIME_SIM_GUEST=" + std::to_string(guest),
          "COTIME_SIM_START_NS=" + std::to_string(ns(setting.shared.start))};
}

}  // namespace cotime::sim
