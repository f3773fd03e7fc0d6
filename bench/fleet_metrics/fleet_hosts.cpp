// fleet_hosts FOLDER GUESTS ADDRESS...: the daemon's own metrics service on each address, over made-up
// reports.
//
// Every value moves as it does on a live guest, since Prometheus stores a constant almost for free. On every
// hundredth host, guest 0 drops out now and then and guest 1's agent is dead.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <random>
#include <span>

#include "common/base/errors.h"
#include "common/platform/stop_signal.h"
#include "daemon/metrics/metrics.h"
#include "protocol/ptp/sample.h"
#include "protocol/regions/regions.h"

namespace {

using namespace cotime;
using transport::GuestRegion;

constexpr Nanos kPeriod{7'812'500};

void advance(records::GuestReport& report, std::minstd_rand& random, bool drops_out) {
  const auto around = [&](std::int64_t middle, std::int64_t spread) {
    return middle + std::uniform_int_distribution<std::int64_t>(-spread, spread)(random);
  };
  ++report.rounds;
  report.error = Nanos{around(400, 50)};
  report.round_trip = Nanos{around(350, 50)};
  report.synced_until = host_time(around(1'500'000'000, 100'000'000));
  report.widest_recent_error = Nanos{around(500, 40)};
  report.sync.calibration = {static_cast<double>(around(41'000'000, 200'000)) / 1000, around(0, 30)};
  for (const Path path : kPaths) {
    report.paths[path].exchanges += 4;
    report.paths[path].residence_to_host += Nanos{around(800, 300)};
    report.paths[path].residence_to_guest += Nanos{around(200, 100)};
  }
  if (random() % 50 == 0) ++report.discards[static_cast<std::size_t>(ptp::Discard::kStalled)];
  if (random() % 200 == 0) ++report.discards[static_cast<std::size_t>(ptp::Discard::kTimeout)];
  if (drops_out && report.rounds % 512 == 0) {
    ++report.dropouts;
    ++report.history.by_cause[static_cast<std::size_t>(records::Cause::kNoCleanSample)];
    report.outside_synced += std::chrono::milliseconds{50};
  }
}

class Host {
 public:
  Host(const std::filesystem::path& folder, std::size_t guests, const std::string& address, bool troubled)
      : options_{.metrics = address},
        troubled_(troubled),
        reports_(guests, {.period = kPeriod,
                          .status = 2,
                          .error = Nanos{400},
                          .since_last_sample = {},
                          .vouching = {.pauses = records::PauseVouching::kLaunch}}) {
    for (std::size_t i = 0; i < guests; ++i) {
      const std::string name = fmt::format("cell-{:02}", i);
      const auto path = regions::guest_path(folder, name);
      regions::create_region<GuestRegion>(path);
      views_.push_back({.name = name,
                        .region = std::make_shared<const platform::Mapping>(
                            regions::map_region<GuestRegion>(path, platform::Access::kWrite))});
      std::filesystem::remove(path);
    }
    metrics_ = host::start_metrics(context_);
  }

  void run_round(std::minstd_rand& random) {
    for (std::size_t i = 0; i < views_.size(); ++i) {
      if (troubled_ && i == 1 && reports_[i].rounds > 0) continue;
      advance(reports_[i], random, troubled_ && i == 0);
      views_[i].region->as<GuestRegion>().report.write(reports_[i]);
    }
  }

 private:
  host::Options options_;
  bool troubled_;
  std::vector<records::GuestReport> reports_;
  std::vector<host::GuestView> views_;
  host::ServiceContext context_{
      options_, [this] { return views_; }, [this] { return views_; }, [] { return host::DaemonReport{}; },
      [] { return records::Translation{.standing = {.synchronized = 1, .max_error = Nanos{20'000}}}; }};
  std::unique_ptr<host::Service> metrics_;
};

}  // namespace

int main(int argc, char** argv) {
  return exit_code_of("fleet_hosts", [&] {
    if (argc < 4) throw BadInput("usage: fleet_hosts FOLDER GUESTS ADDRESS...");
    const platform::StopSignal stop;
    spdlog::set_level(spdlog::level::warn);
    std::deque<Host> hosts;
    for (const char* address : std::span(argv + 3, argv + argc))
      hosts.emplace_back(argv[1], std::stoul(argv[2]), address, hosts.size() % 100 == 0);
    std::minstd_rand random;
    do {
      for (Host& host : hosts) host.run_round(random);
    } while (!stop.wait(kPeriod));
    return kExitFine;
  });
}
