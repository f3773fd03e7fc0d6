#include "guest/agent.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "control/control.h"
#include "guest/calibration_keeper.h"
#include "guest/capture.h"
#include "guest/chrony_feed.h"
#include "guest/devices.h"
#include "guest/event_log.h"
#include "guest/link.h"
#include "guest/service.h"
#include "guest/status_service.h"
#include "guest/timing_loop.h"
#include "platform/machine.h"
#include "platform/process.h"
#include "platform/stable_counter.h"

namespace cotime::guest {
namespace {

constexpr Nanos kTickPeriod = std::chrono::milliseconds{100};
constexpr int kLooksInSilentTick = 10;

std::vector<std::unique_ptr<Service>> start_services(const ServiceContext& context) {
  std::vector<std::unique_ptr<Service>> services;
  for (const auto start :
       {start_calibration_keeper, start_status_service, start_event_log, start_capture, start_chrony_feed}) {
    services.push_back(start(context));
  }
  return services;
}

Link connect(Options& options) {
  if (!options.regions.empty()) return Link::in_folder(options.regions, options.name);
  const Devices devices = claim_devices();
  if (options.vmclock.empty()) options.vmclock = devices.vmclock;
  return Link::of_devices(devices);
}

// Readers open these by themselves, from other working folders.
clock::Sources sources_of(const Options& options, const Link& link) {
  const auto absolute = [](const std::filesystem::path& path) {
    return path.empty() ? path : std::filesystem::absolute(path);
  };
  return {absolute(options.counter), absolute(options.vmclock), absolute(link.region_mapping()->path())};
}

// Only files can be replaced; a VM keeps its devices.
void follow_replacement(const Options& options, Handoff<Link>& links, std::string& trouble) {
  const auto link = links.latest();
  if (options.regions.empty() || !link->replaced()) return;
  try {
    links.publish(std::make_shared<const Link>(Link::in_folder(options.regions, options.name, link.get())));
    trouble.clear();
    spdlog::info("the regions were replaced; now using the new ones");
  } catch (const std::exception& error) {
    if (std::exchange(trouble, error.what()) != error.what()) spdlog::error("{}", trouble);
  }
}

nlohmann::json start_new_epoch(TimingLoop& loop) {
  const records::GuestReport before = loop.report();
  if (before.sync.needs_new_epoch == 0) return {{"started", false}, {"epoch", before.epoch}};
  loop.start_new_epoch();
  constexpr int kPolls = 150;
  for (int poll = 0; poll < kPolls; ++poll) {
    platform::sleep_for(std::chrono::milliseconds{10});
    if (const auto now = loop.report(); now.epoch != before.epoch)
      return {{"started", true}, {"epoch", now.epoch}};
  }
  throw std::runtime_error("the daemon does not answer; the new epoch starts when it does");
}

}  // namespace

void run_agent(Options options) {
  const platform::StopSignal stop;
  platform::require_stable_counter();
  if (options.identity.empty()) options.identity = platform::machine_id();
  auto& faults = platform::load_fault_points(options.fault_module, options.fault_argument);
  Handoff<Link> links(std::make_shared<const Link>(connect(options)));
  clock::Writer writer(options.clock, sources_of(options, *links.latest()), faults);

  // The clock is kept first: after a restart, its bound is growing.
  TimingLoop loop(options, links, writer, faults);
  const std::jthread timing([&loop](const std::stop_token& token) { loop.run(token); });

  control::Server control(options.clock);
  control.add("new-epoch", [&loop](const nlohmann::json&) { return start_new_epoch(loop); });
  const ServiceContext context{.options = options,
                               .control = control,
                               .region = [&links] { return links.latest()->region_mapping(); },
                               .report = [&loop] { return loop.report(); },
                               .adopt = [&loop](const Calibration& calibration) { loop.adopt(calibration); }};
  const auto services = start_services(context);
  spdlog::info("publishing the clock at {}", options.clock.string());
  platform::notify_supervisor("READY=1");

  std::string trouble;
  bool answered = true;
  // A daemon that has fallen silent may come back with new regions, and the bound grows until they are found.
  const auto wait_for_tick = [&] {
    const int looks = answered || options.regions.empty() ? 1 : kLooksInSilentTick;
    for (int look = 0; look < looks; ++look) {
      if (stop.wait(kTickPeriod / looks)) return false;
      follow_replacement(options, links, trouble);
    }
    return true;
  };
  // The supervisor hears from an agent for as long as its rounds are on time.
  const auto ticks_per_round = options.sync.period / kTickPeriod + 1;
  for (std::int64_t idle_ticks = 0; wait_for_tick(); ++idle_ticks) {
    loop.supervise();
    loop.drain_rounds([&](const RoundRecord& round) {
      idle_ticks = 0;
      answered = round.report.since_last_sample < kTickPeriod / 2;
      for (const auto& service : services) service->on_round(round);
    });
    for (const auto& service : services) service->tick();
    if (idle_ticks <= ticks_per_round) platform::notify_supervisor("WATCHDOG=1");
  }
}

}  // namespace cotime::guest
