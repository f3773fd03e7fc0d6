#include "sim/virtual/fleet.h"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <mutex>
#include <thread>

#include "common/base/errors.h"
#include "sim/report/fleet_report.h"
#include "sim/scenario/random_faults.h"
#include "sim/scenario/random_paths.h"
#include "sim/virtual/host_run.h"

namespace cotime::sim {
namespace {

// A run keeps every round, at 56 bytes each.
constexpr double kMostRounds = 5e7;

void require_room(const Scenario& scenario, const FleetOptions& options) {
  if (options.hosts < 1 || options.hosts > kMaxHosts)
    throw BadInput(fmt::format("--hosts must be from 1 to {}", kMaxHosts));
  double rounds = 0;
  for (const GuestSetup& guest : scenario.guests) rounds += guest.sync_hz * in_seconds(scenario.length);
  if (rounds > kMostRounds) {
    throw BadInput(fmt::format(
        "{}: a host would make {:.0f} sync rounds, and the limit is {:.0f}; use fewer seconds or guests",
        scenario.origin, rounds, kMostRounds));
  }
}

}  // namespace

Scenario scenario_for(const Scenario& base, const FleetOptions& options, std::size_t host) {
  Scenario scenario = base;
  scenario.seed += host;
  if (options.random_paths) scenario = with_random_path(scenario);
  return options.random_faults ? with_random_faults(scenario) : scenario;
}

int run_virtual(const Scenario& scenario, const FleetOptions& options) {
  require_room(scenario, options);
  std::filesystem::create_directories(options.out);
  const bool show_progress = ::isatty(STDERR_FILENO) != 0;
  FleetReport fleet;
  std::mutex mutex;
  std::atomic<std::size_t> next_host = 0;
  const auto work = [&] {
    for (std::size_t host = next_host++; host < options.hosts; host = next_host++) {
      const Scenario own = scenario_for(scenario, options, host);
      const Evidence evidence = run_host(own);
      const Verdict verdict = judge(own, evidence);
      Json report = report_of(own, evidence, verdict);
      const std::scoped_lock lock(mutex);
      fleet.add(std::move(report), [&] { return plots_of(own, evidence, verdict); });
      if (show_progress) fmt::print(stderr, "{} of {} hosts\r", fleet.hosts(), options.hosts);
    }
  };
  std::vector<std::future<void>> workers(
      std::clamp<std::size_t>(std::thread::hardware_concurrency(), 1, options.hosts));
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) worker.get();
  return deliver(fleet.report(), fleet.plots(), options.out, options.as_json);
}

}  // namespace cotime::sim
