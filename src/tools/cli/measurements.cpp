#include "tools/cli/measurements.h"

#include <cotime.h>
#include <unistd.h>

#include <chrono>
#include <ctime>

#include "common/platform/counter.h"
#include "common/platform/cpu_history.h"
#include "common/platform/scheduling.h"
#include "common/platform/stable_counter.h"
#include "monitor/describe.h"
#include "protocol/records/marking.h"
#include "protocol/regions/ownership.h"
#include "protocol/regions/regions.h"
#include "protocol/transport/marking.h"
#include "tools/cli/reading.h"
#include "tools/cli/survey.h"
#include "tools/qualify/cost.h"
#include "tools/qualify/cpu_agreement.h"
#include "tools/qualify/guest_watch.h"
#include "tools/qualify/kvm_clock.h"
#include "tools/qualify/stated_rate.h"
#include "tools/qualify/trial.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using nlohmann::json;
using Steady = std::chrono::steady_clock;
using transport::GuestRegion;

constexpr Nanos kPollPeriod = 50ms;
constexpr Nanos kPause = 2s;
// Linux compares its TSC with kvm-clock twice a second, and excuses a difference only after a gap of over 1
// s.
constexpr Nanos kShortPause = 100ms;
constexpr Nanos kRecovery = 3s;  // As promised.

void rest(const platform::StopSignal& stop, Nanos time) {
  if (stop.wait(time)) throw std::runtime_error("interrupted");
}

template <class Poll>
void keep_polling(const platform::StopSignal& stop, Nanos span, Poll poll) {
  for (const auto end = Steady::now() + span; Steady::now() < end && poll();) rest(stop, kPollPeriod);
}

// A guest that has just started or resumed gets the time that it is promised. The watch begins after that.
template <class Poll>
void await_synced(const platform::StopSignal& stop, Poll poll) {
  keep_polling(stop, kRecovery, [&] {
    const json guest = poll();
    return !guest.contains("agent_problem") && !(guest.contains("paths") && guest.at("synced") == true);
  });
}

json measure_cpus(const platform::StopSignal& stop) {
  constexpr Nanos kMostInAll = 10s;
  // A shell is kept off the isolated CPUs, which is just where vCPUs run.
  const int first = platform::inherited_cores().front();
  const std::vector<int> online = platform::online_cpus();
  const std::vector<int> cpus = online.empty() ? platform::inherited_cores() : online;
  const platform::Counter counter(platform::nominal_tick_scale());
  const Nanos patience = std::min<Nanos>(500ms, kMostInAll / (std::ssize(cpus) + 1));
  json results{{"first", first},        {"listed", !online.empty()},
               {"compared", 0},         {"disagreeing", json::array()},
               {"busy", json::array()}, {"forbidden", json::array()}};
  const auto keep_most = [&](const char* key, Nanos value) {
    results[key] = std::max(results.value(key, value.count()), value.count());
  };
  for (const int cpu : cpus) {
    if (cpu == first) continue;
    rest(stop, Nanos::zero());
    std::optional<qualify::CounterDifference> difference;
    try {
      difference = qualify::compare_counters(first, cpu, [&](int) { return counter.now(); }, patience);
    } catch (const qualify::ForbiddenCpu&) {
      results["forbidden"].push_back(cpu);
      continue;
    }
    if (!difference) {
      results["busy"].push_back(cpu);
      continue;
    }
    results["compared"] = results.at("compared").get<int>() + 1;
    if (!difference->may_be_zero()) {
      results["disagreeing"].push_back(cpu);
      keep_most("proved_difference_ns", std::max(difference->least, -difference->most));
    }
    const Nanos round_trip = difference->most - difference->least;
    keep_most("agree_within_ns", std::max(-difference->least, difference->most));
    keep_most("farthest_round_trip_ns", round_trip);
    results["nearest_round_trip_ns"] =
        std::min(results.value("nearest_round_trip_ns", INT64_MAX), round_trip.count());
  }
  return results;
}

// The header is read because nobody writes it, so that a cache can keep it.
json measure_mapping(const GuestRegion& region) {
  const std::atomic<std::uint64_t> ordinary{0};
  return {{"load_ns", qualify::load_cost_ns(region.header.magic)},
          {"ordinary_load_ns", qualify::load_cost_ns(ordinary)}};
}

void add_reference_cost(json& measured, const GuestRegion& region) {
  const records::ServedReference reference(region.host_status);
  if (reference.now().timescale != 0)
    measured["reference_read_ns"] = qualify::cost_ns([&] { static_cast<void>(reference.now()); });
}

// The agent counts as alive here, since a report that stands still gives no new pairing and soon runs out.
json describe_guest(const GuestRegion& region) {
  return monitor::describe(monitor::condition_of(region, true, monitor::reference_now(region)));
}

// The mark keeps its applications right, whatever the counter turns out to do.
qualify::Pauser with_mark(GuestRegion& region, const qualify::Pauser& pauser) {
  const auto pause_and_mark = [&] {
    std::exception_ptr failure;  // The guest may have been paused all the same.
    try {
      pauser.pause();
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
    transport::raise_marker(region.host_status);
    if (failure) std::rethrow_exception(failure);
  };
  const auto keeps_its_rounds = [&region] {
    return monitor::past_booking(region, monitor::reference_now(region)).value_or(Nanos{}) <
           monitor::kRiddenOut;
  };
  return {pause_and_mark, pauser.resume, keeps_its_rounds};
}

// The host's survey, as if this were its only guest.
json survey_of_one(const fs::path& region) {
  monitor::Heartbeats heartbeats;
  json survey = survey_host(region.parent_path(), heartbeats);
  std::erase_if(survey.at("guests").get_ref<json::array_t&>(), [&](const json& guest) {
    return guest.value("/region/path"_json_pointer, "") != region.string();
  });
  return survey;
}

json compare_with_kvm_clock(cotime_clock* clock) try {
  const auto device = qualify::find_kvm_clock();
  if (!device) return {{"problem", "there is no such device; on KVM, `modprobe ptp_kvm` makes one"}};
  const auto utc = [&] {
    cotime_reading reading = cotime_now(clock);
    return cotime_to_utc(clock, &reading, &reading) == 0 ? std::optional{reading} : std::nullopt;
  };
  const auto comparison = qualify::compare_clocks(utc, qualify::open_ptp_clock(*device));
  if (!comparison) return {{"problem", "cotime has no UTC"}};
  return {{"offset_ns", comparison->offset.count()},
          {"resolution_ns", comparison->resolution.count()},
          {"bound_ns", comparison->bound.count()}};
} catch (const std::system_error& error) {
  return {{"problem", error.what()}};
}

}  // namespace

json measure_machine(const platform::StopSignal& stop) {
  const platform::ClockSources sources = platform::clock_sources();
  return {{"clock_sources", {{"current", sources.current}, {"tsc_withdrawn", sources.tsc_withdrawn()}}},
          {"cpus", measure_cpus(stop)}};
}

json measure_trial(const std::vector<std::string>& daemon_flags, const Stopwatch& watch) {
  const qualify::Trial trial(daemon_flags);
  keep_polling(watch.stop, kRecovery, [&] { return trial.failure().empty() && !fs::exists(trial.clock()); });
  rest(watch.stop, kPollPeriod);
  if (const std::string failure = trial.failure(); !failure.empty()) return {{"trial_failure", failure}};
  json measured = measure_named_guest(trial.region(), {}, watch);
  measured["mapping"] = measure_mapping(
      regions::map_region<GuestRegion>(trial.region(), platform::Access::kRead).as<GuestRegion>());
  if (const std::string failure = trial.failure(); !failure.empty()) measured["trial_failure"] = failure;
  return measured;
}

json measure_named_guest(const fs::path& region, const qualify::Pauser& pauser, const Stopwatch& watch) {
  const auto mapping = regions::map_region<GuestRegion>(
      region, pauser.pause ? platform::Access::kWrite : platform::Access::kRead);
  auto& shared = mapping.as<GuestRegion>();
  std::optional<qualify::Pause> pause;
  std::optional<qualify::Pause> short_pause;
  if (pauser.pause) {
    pause.emplace(with_mark(shared, pauser), kPause);
    short_pause.emplace(with_mark(shared, pauser), kShortPause);
  }
  await_synced(watch.stop, [&] { return describe_guest(shared); });
  qualify::GuestWatch watched;
  keep_polling(watch.stop, watch.span, [&] {
    watched.add(describe_guest(shared));
    watched.add_identity("daemon", regions::daemon_of(region.parent_path()).value_or(0));
    if (const auto report = shared.report.read()) watched.add_identity("agent", report->agent_id);
    return true;
  });
  json measured{{"guest", watched.results()}, {"survey", survey_of_one(region)}};
  add_reference_cost(measured, shared);
  // A guest that shows nothing of its counter is not paused for nothing.
  if (!pause) return measured;
  Nanos paused{};
  bool recovered = true;
  if (measured.at("guest").contains("line")) {
    paused = pause->run(watch.stop);
    const auto due = Steady::now() + kRecovery;
    rest(watch.stop, 10 * kPollPeriod);  // The first pairings may be from before the pause.
    keep_polling(watch.stop, kRecovery, [&] {
      const bool is_due = Steady::now() >= due;
      const json guest = describe_guest(shared);
      watched.add_pairing(guest);
      if (is_due && guest.at("synced") != true) recovered = false;
      return true;
    });
  }
  measured["pause"] = watched.pause_results(paused);
  measured["pause"]["recovered"] = recovered;
  if (short_pause && recovered && paused > Nanos::zero()) {
    static_cast<void>(short_pause->run(watch.stop));
    rest(watch.stop, kRecovery);
    measured["pause"]["recovered_from_short"] = describe_guest(shared).at("synced");
  }
  measured["pause"]["declared_marked"] = describe_guest(shared).value("pauses_vouched_by", "") == "operator";
  return measured;
}

json measure_stated_rate(const vm::LaunchRecord& launch) {
  if (launch.rate.ratio == 0) return {{"problem", launch.rate.doubt}};
  const auto mapping = regions::map_region<GuestRegion>(launch.region, platform::Access::kRead);
  const auto& region = mapping.as<GuestRegion>();
  const auto host = region.host.read();
  if (!host || host->tick.multiplier == 0)
    return {{"problem", "the daemon does not say how long a tick lasts, as with a reference other than raw"}};
  const auto agent = region.agent_version.read();
  const auto report = region.report.read();
  if (!agent || !report || agent->agent_id != report->agent_id || agent->tick_scale == 0)
    return {{"problem", "the guest has no agent of release 0.8.0 or later"}};
  const auto stated = qualify::stated_frequencies(
      {.ratio = launch.rate.ratio, .rounding = launch.rate.rounding}, host->tick, agent->tick_scale);
  return {{"least_ppm", stated.least_ppm}, {"most_ppm", stated.most_ppm}};
}

json measure_this_guest(const fs::path& clock, const Stopwatch& watch) {
  await_synced(watch.stop, [&] { return survey_guest(clock); });
  qualify::GuestWatch watched;
  json survey;
  keep_polling(watch.stop, watch.span, [&] {
    survey = survey_guest(clock);
    watched.add(survey);
    if (survey.contains("daemon")) watched.add_identity("daemon", survey.at("daemon").at("serving"));
    if (survey.contains("pid")) watched.add_identity("agent", survey.at("pid"));
    if (survey.contains("daemon_serial")) watched.add_serial("daemon", survey.at("daemon_serial"));
    return !survey.contains("agent_problem");
  });
  json measured{{"guest", watched.results()}, {"survey", survey}};
  // The region of a guest that is a process is the agent's user's alone, and is ordinary memory anyway.
  if (const fs::path path = survey.value("/region/path"_json_pointer, "");
      ::access(path.c_str(), R_OK) == 0 && !survey.at("region").contains("problem")) {
    measured["mapping"] =
        measure_mapping(regions::map_region<GuestRegion>(path, platform::Access::kRead).as<GuestRegion>());
  }
  if (!survey.contains("reading")) return measured;
  const OpenClock opened = open_clock(clock);
  timespec time{};
  measured["clock_read_ns"] = qualify::cost_ns([&] { cotime_now(opened.get()); });
  measured["system_read_ns"] = qualify::cost_ns([&] { return ::clock_gettime(CLOCK_MONOTONIC, &time); });
  measured["ptp_kvm"] = compare_with_kvm_clock(opened.get());
  return measured;
}

}  // namespace cotime::cli
