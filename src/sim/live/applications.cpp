#include "sim/live/applications.h"

#include <grp.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <span>
#include <thread>

#include "base/errors.h"
#include "sim/live/mapped_file.h"
#include "sim/live/readers.h"
#include "sim/live/senders.h"

namespace cotime::sim {
namespace {

// The checker cannot see the readings of --app, so it takes these of its own.
constexpr double kWitnessReadsPerSecond = 2000;

// Applications rarely run as the agent's user. Only root can act that out, and not in every container.
void become_nobody() {
  constexpr uid_t kNobody = 65534;
  const pid_t parent = ::getppid();
  if (::geteuid() != 0 || ::setgroups(0, nullptr) != 0 || ::setgid(kNobody) != 0 || ::setuid(kNobody) != 0)
    return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);  // A change of user clears it.
  if (::getppid() != parent) ::_exit(kExitCannotRun);
}

// Readers that share one handle.
void read_in_threads(const Setting& setting, std::size_t guest, std::span<ReaderLog> logs, bool fires) {
  const GuestSetup& setup = setting.scenario.guests[guest];
  const double reads_per_s =
      setting.options.app.empty() ? setup.reads_per_s : std::min(setup.reads_per_s, kWitnessReadsPerSecond);
  become_nobody();
  const OpenClock clock = open_clock(setting, guest);
  std::vector<std::jthread> threads;
  if (fires) threads.emplace_back([&] { fire_actuator(setting, guest, clock.get()); });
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

void run_applications(const Setting& setting, std::size_t guest) {
  const auto file = map_logs(setting, guest);
  const std::span logs(&file.as<ReaderLog>(), reader_count(setting, guest));
  GuestBoard& board = setting.board.guest(guest);
  if (!board.logs_begun) {
    for (ReaderLog& log : logs) std::construct_at(&log, setting.board.start, setting.scenario.length);
    board.logs_begun = true;
  }

  Child sender;
  Child reader;
  if (is_sender(setting.scenario, guest))
    sender = Child::fork("cotime-sender", [&] { send_as_scheduled(setting, guest); });
  if (!logs.empty())
    reader = Child::fork("cotime-reader", [&] { read_in_threads(setting, guest, logs.first(1), false); });

  pid_t app = 0;
  if (setting.options.app.empty()) {
    const bool fires = setting.scenario.guests[guest].fires_per_s > 0;
    read_in_threads(setting, guest, logs.empty() ? logs : logs.subspan(1), fires);
  } else {
    app = start_app(setting, guest);
  }

  int status = 0;
  for (pid_t ended = 0; (ended = ::wait(&status)) > 0;) {
    if (ended == app && !board.ending) board.app_wait_status = status;
    if (ended == reader.pid()) board.reader_wait_status = status;
  }
}

}  // namespace

std::size_t reader_count(const Setting& setting, std::size_t guest) {
  if (setting.scenario.guests[guest].reads_per_s == 0) return 0;
  return setting.options.app.empty() ? 3 : 1;
}

void make_reader_logs(const Setting& setting, std::size_t guest) {
  const std::size_t size = std::max<std::size_t>(1, reader_count(setting, guest) * sizeof(ReaderLog));
  static_cast<void>(make_mapped_file(Workspace::reader_logs(setting.workspace.guest(guest)), {}, size));
}

std::vector<ReaderLog> reader_logs(const Setting& setting, std::size_t guest) {
  if (!setting.board.guest(guest).logs_begun) return {};
  const auto file = map_logs(setting, guest);
  const std::span logs(&file.as<ReaderLog>(), reader_count(setting, guest));
  return {logs.begin(), logs.end()};
}

Child start_applications(const Setting& setting, std::size_t guest) {
  return Child::fork("cotime-apps", [&] { run_applications(setting, guest); });
}

std::vector<std::string> guest_environment(const Setting& setting, std::size_t guest) {
  return {"COTIME_CLOCK=" + Workspace::clock(setting.workspace.guest(guest)).string(),
          "COTIME_SIM_GUEST=" + std::to_string(guest),
          "COTIME_SIM_START_NS=" + std::to_string(ns(setting.board.start))};
}

}  // namespace cotime::sim
