#include "actuator/program.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"
#include "common/platform/mapping.h"
#include "common/platform/scheduling.h"
#include "protocol/regions/regions.h"
#include "protocol/transport/marking.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::ordered_json;

const std::vector<Trial> kTrials{
    {"1khz-fifo", 1'000'000, true, Load::kQuiet},    {"1khz", 1'000'000, false, Load::kQuiet},
    {"stalls-fifo", 1'000'000, true, Load::kStalls}, {"busy-fifo", 1'000'000, true, Load::kBusy},
    {"busy", 1'000'000, false, Load::kBusy},         {"4khz-fifo", 250'000, true, Load::kQuiet},
    {"4khz", 250'000, false, Load::kQuiet},          {"8khz-fifo", 125'000, true, Load::kQuiet},
    {"8khz", 125'000, false, Load::kQuiet},          {"100hz-fifo", 10'000'000, true, Load::kQuiet},
    {"100hz", 10'000'000, false, Load::kQuiet}};

void sleep(Turn& turn) {
  turn.follow([&](std::int64_t deadline) {
    // The kernel's clock may run faster than the reference.
    for (std::int64_t left = 0; (left = deadline - turn.now()) > 0;) {
      const timespec span = to_timespec(Nanos{left});
      static_cast<void>(::clock_nanosleep(CLOCK_MONOTONIC, 0, &span, nullptr));
    }
  });
}

void spin(Turn& turn) {
  turn.follow([&](std::int64_t deadline) {
    while (turn.now() < deadline) continue;
  });
}

void wait(Turn& turn) {
  turn.follow(
      [&](std::int64_t deadline) { cotime_wait_until(turn.clock, deadline, 0, COTIME_UNBOUNDED, nullptr); });
}

// cotime_wait_until of another libcotime, in the loop that its header has. Each thread opens a handle of its
// own.
Contender earlier_wait(const std::string& path) {
  void* const library = ::dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) throw BadInput(::dlerror());
  const auto open = reinterpret_cast<decltype(&cotime_open)>(::dlsym(library, "cotime_open"));
  const auto now = reinterpret_cast<decltype(&cotime_now)>(::dlsym(library, "cotime_now"));
  const auto step = reinterpret_cast<decltype(&cotime_wait_step)>(::dlsym(library, "cotime_wait_step"));
  if (open == nullptr || now == nullptr || step == nullptr) throw BadInput(path + " is not a libcotime");
  return {"earlier", [=](Turn& turn) {
            thread_local cotime_clock* clock = nullptr;
            if (clock == nullptr && open(nullptr, &clock) != 0) return;
            turn.follow([&](std::int64_t deadline) {
              cotime_wait wait{deadline, 0, COTIME_UNBOUNDED};
              cotime_reading reading = now(clock);
              while (step(clock, &wait, &reading) == COTIME_WAITING) reading = now(clock);
            });
          }};
}

// How soon a wait returns UNTRUSTED.
Json notice_marker(const std::filesystem::path& region) {
  using std::chrono::steady_clock;
  const Clock clock = open_clock();
  const platform::Mapping mapping(region, platform::Access::kWrite);
  std::vector<std::int64_t> delays;
  for (int trial = 0; trial < 300; ++trial) {
    while (cotime_now(clock.get()).error_ns == COTIME_UNBOUNDED) std::this_thread::sleep_for(1ms);
    steady_clock::time_point marked;
    std::jthread marker([&] {
      std::this_thread::sleep_for(3ms + trial * 7us);
      marked = steady_clock::now();
      transport::raise_marker(mapping.as<records::HostStatus>(records::kHostStatusOffset));
    });
    cotime_wait_until(clock.get(), INT64_MAX, 0, COTIME_UNBOUNDED - 1, nullptr);
    const auto returned = steady_clock::now();
    marker.join();
    delays.push_back(Nanos{returned - marked}.count());
  }
  return {{"p50_ns", quantile(delays, 0.5)},
          {"p99_ns", quantile(delays, 0.99)},
          {"worst_ns", quantile(delays, 1)}};
}

void print(const std::string& trial, const Json& figures) {
  if (figures.is_null()) return fmt::print("{}: left out, since it needs a real-time priority\n", trial);
  fmt::print("{:<12} >100us apart%  CPU%  >1us% >10us% p50 ns ({} ticks)\n", trial,
             figures.front()["ticks"].dump());
  for (const auto& [name, row] : figures.items()) {
    const auto percent = [&](const char* key) { return 100 * row[key].get<double>(); };
    fmt::print(" {:<18}{:7.3f}{:6.1f}{:7.2f}{:7.2f}{:7}{}\n", name, percent("share_apart"),
               percent("cpu_share"), percent("share_over_1us"), percent("share_over_10us"),
               row["p50_ns"].get<std::int64_t>(),
               row["faults"] == 0 ? "" : " and ticks came twice, early or out of order");
  }
  static_cast<void>(std::fflush(stdout));
}

}  // namespace

int run_contest(int argc, char** argv, const std::vector<Contender>& contenders) {
  CLI::App app("How often two guests on one schedule fire over 100 us apart. Run it under bench/with-clock.");
  std::vector<std::string> known{"marker"};
  for (const Trial& trial : kTrials) known.push_back(trial.name);
  std::vector<std::string> chosen = known;
  double seconds = 8;
  std::size_t pairs = 4;
  std::string earlier;
  bool json = false;
  app.add_option("trials", chosen, "All by default")->check(CLI::IsMember(known));
  app.add_option("--seconds", seconds, "For each trial")->check(CLI::Range(1, 3600))->capture_default_str();
  app.add_option("--pairs", pairs, "The most pairs of guests, on four cores each")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  app.add_option("--earlier", earlier, "Another libcotime.so, whose cotime_wait_until competes too");
  app.add_flag("--json", json);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitFine : kExitBadInput;
  }

  std::vector<Contender> all{{"clock_nanosleep", sleep}, {"spin", spin}, {"cotime_wait_until", wait}};
  if (!earlier.empty()) all.insert(all.end() - 1, earlier_wait(earlier));
  all.insert(all.end(), contenders.begin(), contenders.end());
  const std::vector<int> cores = platform::inherited_cores();
  if (cores.size() < 2) throw std::runtime_error("two guests need two cores");

  Json report;
  bool faults = false;
  for (const Trial& trial : kTrials) {
    if (std::ranges::find(chosen, trial.name) == chosen.end()) continue;
    const Json& figures = report["trials"][trial.name] =
        compete(trial, all, std::span(cores).last(std::min(cores.size(), 4 * pairs)), seconds);
    for (const Json& row : figures) faults = faults || row["faults"] != 0;
    if (!json) print(trial.name, figures);
  }
  const char* const regions = std::getenv("COTIME_REGIONS");
  if (regions != nullptr && std::ranges::find(chosen, "marker") != chosen.end()) {
    report["untrusted_after"] = notice_marker(regions::guest_path(regions, "guest"));
    if (!json) fmt::print("UNTRUSTED after a marker: {}\n", report["untrusted_after"].dump());
  }
  if (json) fmt::print("{}\n", report.dump(2));
  return faults ? kExitCheckFailed : kExitFine;
}

}  // namespace cotime::bench
