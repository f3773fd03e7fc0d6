#include "guest/agent.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/errors.h"
#include "control/control.h"
#include "guest/calibration_keeper.h"
#include "guest/capture.h"
#include "guest/chrony_feed.h"
#include "guest/counter_watch.h"
#include "guest/devices.h"
#include "guest/event_log.h"
#include "guest/failure_note.h"
#include "guest/link.h"
#include "guest/rescuer.h"
#include "guest/service.h"
#include "guest/status_service.h"
#include "guest/timing_loop.h"
#include "monitor/trouble.h"
#include "platform/lost_pages.h"
#include "platform/machine.h"
#include "platform/scheduling.h"
#include "platform/stable_counter.h"
#include "platform/stop_signal.h"
#include "platform/supervisor.h"
#include "records/marking.h"
#include "sync/epochs.h"
#include "transport/replacement.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr Nanos kGlance = 10ms;

// Half of what the timing thread can queue.
constexpr int kRoundsPerTick = 128;

std::vector<std::unique_ptr<Service>> start_services(const ServiceContext& context) {
  std::vector<std::unique_ptr<Service>> services;
  for (const auto start : {start_calibration_keeper, start_status_service, start_event_log, start_capture,
                           start_chrony_feed, start_failure_note}) {
    services.push_back(start(context));
  }
  return services;
}

// Readers open these by themselves, from other working folders.
clock::Sources sources_of(const Options& options, const Link& link) {
  const auto absolute = [](const std::filesystem::path& path) {
    return path.empty() ? path : std::filesystem::absolute(path);
  };
  clock::Sources sources{absolute(options.counter), absolute(options.vmclock),
                         absolute(link.region_mapping()->path()), options.state};
  if (!options.regions.empty())
    sources.reference = [](const records::HostStatus& status) {
      return records::ServedReference(status).now();
    };
  return sources;
}

// The first report that is `wanted`, if one comes within a second and a half.
template <class Wanted>
std::optional<records::GuestReport> await_report(TimingLoop& loop, Wanted wanted) {
  for (Nanos waited{}; waited < 1500ms; waited += kGlance) {
    if (const records::GuestReport report = loop.report(); wanted(report)) return report;
    platform::sleep_for(kGlance);
  }
  return std::nullopt;
}

// `forced` also releases the handles that stand ahead of a sound clock, which only their programs can see.
json start_new_epoch(TimingLoop& loop, clock::Writer& writer, bool forced) {
  // Just after a disruption, the guest does not yet know whether it needs one, and only a round that began
  // after this command is sure to have seen the disruption.
  const std::uint64_t fresh = loop.report().rounds + 2;
  auto before = await_report(loop, [fresh](const records::GuestReport& report) {
    return report.sync.needs_new_epoch != 0 || (report.rounds >= fresh && report.error != kUnbounded);
  });
  // A guest that nobody vouches for never has a bound, but its exchanges tell it all the same.
  if (const auto last = loop.report();
      !before && last.rounds >= fresh && last.since_last_sample < kIdlePeriod)
    before = last;
  if (!before) {
    loop.start_new_epoch();
    // A whole round puts the consent on the page, where a successor finds it.
    const auto is_kept = [kept = loop.report().rounds + 2](const auto& report) {
      return report.rounds >= kept;
    };
    if (!await_report(loop, is_kept) && loop.take_back_new_epoch())
      throw BadInput("the agent makes no rounds, so no consent stands");
    if (forced) {
      const std::uint64_t epoch = loop.report().epoch;
      writer.release_handles();
      await_report(loop, [epoch](const auto& report) { return report.epoch != epoch; });
    }
    throw std::runtime_error("the daemon does not answer; if a new epoch is needed, it starts when it does");
  }
  if (before->sync.needs_new_epoch != 0) {
    loop.start_new_epoch();
  } else if (forced) {
    writer.release_handles();
  } else {
    return {{"started", false}, {"epoch", before->epoch}};
  }
  const auto after = await_report(loop, [&](const auto& report) { return report.epoch != before->epoch; });
  if (!after) throw std::runtime_error("the daemon does not answer; the new epoch starts when it does");
  return {{"started", true}, {"epoch", after->epoch}};
}

json prepare_for_suspend(TimingLoop& loop) {
  loop.request_look();
  loop.doorbell().ring();
  if (!await_report(loop, [](const auto& report) {
        return !is_vouched(report.vouching.pauses) && report.error == kUnbounded;
      }))
    throw std::runtime_error("the clock still has a bound");
  return nullptr;
}

// The agent's main thread. A member is declared after all that it uses.
class Agent {
 public:
  Agent(Options options, platform::FaultPoints& faults, Pulses& pulses)
      : options_(std::move(options)),
        follows_an_agent_(has_had_agent(options_)),
        faults_(faults),
        devices_(options_.regions.empty() ? await_devices() : DevicePaths{}),
        links_(connect()),
        writer_(options_.clock, sources_of(options_, *links_.latest()), faults_),
        loop_(options_, links_, writer_, faults_, pulses.timing, follows_an_agent_),
        counter_watch_(options_),
        timing_(start_timing()),  // The clock is kept first: after a restart, its bound is growing.
        context_{.options = options_,
                 .commands = commands_,
                 .region = [this] { return links_.latest()->region_mapping(); },
                 .report = [this] { return loop_.report(); },
                 .inherited = loop_.inherited(),
                 .adopt = [this](const Calibration& calibration) { loop_.adopt(calibration); },
                 .wake = [this] { loop_.doorbell().ring(); },
                 .boot = writer_.boot(),
                 .recall = [this](const sync::FailureRecord& noted) { loop_.recall(noted); }},
        services_(start_services(context_)),
        control_(options_.clock, commands_) {}

  void run(const platform::StopSignal& stop, Pulse& pulse) {
    spdlog::info("publishing the clock at {}", options_.clock.string());
    platform::notify_supervisor("READY=1");
    for (std::uint64_t rounds = 0;;) {
      const Nanos rest = period();
      pulse.beat(rest);
      if (stop.wait(rest, loop_.doorbell().descriptor())) break;
      loop_.doorbell().silence();
      mend_files();
      if (page_trouble_.stands() && platform::has_lost_runtime_folder(options_.clock.parent_path()))
        return spdlog::warn("only systemd can make the clock's folder again; exiting, to be restarted");
      watch_counter();
      hand_out_rounds();
      for (const auto& service : services_) service->tick();
      const records::GuestReport report = loop_.report();
      follow_consent(report);
      if (report.rounds != rounds) platform::send_sign_of_life();
      rounds = report.rounds;
    }
    timing_.request_stop();
    timing_.join();
    hand_out_rounds();
  }

 private:
  void hand_out_rounds() {
    loop_.drain_rounds([this](const RoundRecord& round) {
      for (const auto& service : services_) service->on_round(round);
    });
  }

  std::shared_ptr<const Link> connect(const Link* before = nullptr) {
    if (!options_.regions.empty())
      return std::make_shared<const Link>(Link::in_folder(options_.regions, options_.name, before));
    DevicePaths devices = before == nullptr ? devices_ : claim_devices();
    if (before == nullptr && options_.vmclock.empty()) options_.vmclock = devices.vmclock;
    auto link = std::make_shared<const Link>(Link::of_devices(devices));
    devices_ = std::move(devices);
    return link;
  }

  std::jthread start_timing() {
    watch_counter();
    return std::jthread([this](const std::stop_token& stop) { loop_.run(stop); });
  }

  void watch_counter() {
    const auto link = links_.latest();
    loop_.look_at_own_counter(
        [&] { return counter_watch_.look(link->plugged_in() ? &link->region().host_status : nullptr); });
  }

  void follow_consent(const records::GuestReport& report) {
    const auto link = links_.latest();
    if (!link->plugged_in()) return;
    records::HostStatus& host_status = link->region().host_status;
    const std::uint64_t consent = host_status.consented_timescale;
    if (consent == 0 || consent != host_status.timescale) {
      hosts_consent_ = {};
      return;
    }
    // A report from before the consent may also be from before a pause, and say nothing of its leap.
    if (hosts_consent_.timescale != consent) hosts_consent_ = {consent, loop_.report().rounds + 2, {}};
    const bool spent = hosts_consent_.asked_in && hosts_consent_.asked_in != report.epoch;
    if (!spent && report.sync.needs_new_epoch != 0) {
      loop_.start_new_epoch();
      hosts_consent_.asked_in = report.epoch;
    } else if (spent ||
               (report.rounds >= hosts_consent_.fresh_round && sync::names_timescale(report.epoch, consent) &&
                report.since_last_sample < kIdlePeriod)) {
      host_status.consented_timescale.store(0, std::memory_order_relaxed);
      hosts_consent_ = {};
    }
  }

  // Each is tried whatever became of the other, and again at the next tick.
  void mend_files() {
    const auto before = links_.latest();
    link_trouble_.attempt([this] { follow_regions(); });
    const auto link = links_.latest();
    page_trouble_.attempt([&] {
      const platform::Mapping& region = *link->region_mapping();
      if (writer_.mend(link->plugged_in() && !region.replaced() ? region.path() : ""))
        spdlog::warn(
            "the clock page, its region or a file beside it was lost and is back; a new page begins a new "
            "epoch");
    });
    control_trouble_.attempt([this] {
      if (control_.mend()) spdlog::warn("the control socket was deleted or replaced; it is back");
    });
    // Whoever still reads by the old region, as a library of release 0.3.0 may, must have no bound.
    if (!options_.regions.empty() && link->region_mapping() != before->region_mapping())
      transport::void_region(before->region());
    loop_.set_page_lost(page_trouble_.stands());
  }

  void follow_regions() {
    const auto link = links_.latest();
    const bool in_vm = options_.regions.empty();
    if (link->replaced() || (in_vm && (!link->plugged_in() || devices_changed(devices_)))) {
      links_.publish(connect(link.get()));
      spdlog::info("the regions were replaced; now using the new ones");
    } else if (const std::uint64_t lost = platform::lost_pages(); lost != lost_pages_) {
      lost_pages_ = lost;
      link->restore();
    }
  }

  Nanos period() {
    const records::GuestReport report = loop_.report();
    Nanos period =
        std::min(platform::supervisor_period().value_or(kIdlePeriod), report.period * kRoundsPerTick);
    for (const auto& service : services_) period = std::min(period, service->period());
    if (report.sync.needs_new_epoch != 0) period = std::min(period, 5 * kGlance);  // For the consent.
    // A daemon that has fallen silent may come back with new regions, and the bound grows until they are
    // found. Looking at this pace lengthens the outage by an eighth at most.
    if (!options_.regions.empty() && report.since_last_sample > 2 * report.period)
      period = std::min(period, report.since_last_sample / 8);
    return std::max(period, kGlance);
  }

  Options options_;
  bool follows_an_agent_;
  platform::FaultPoints& faults_;
  DevicePaths devices_;
  Handoff<Link> links_;
  clock::Writer writer_;
  TimingLoop loop_;
  CounterWatch counter_watch_;
  std::jthread timing_;
  control::Commands commands_{{{"new-epoch", {[this](const json& request) {
                                  return start_new_epoch(loop_, writer_, request.value("force", false));
                                }}},
                               {"suspend", {[this](const json&) { return prepare_for_suspend(loop_); }}}}};
  ServiceContext context_;
  std::vector<std::unique_ptr<Service>> services_;
  control::Server control_;
  monitor::Trouble link_trouble_{Shortfall::kRegions};
  monitor::Trouble control_trouble_{Shortfall::kControlSocket};
  monitor::Trouble page_trouble_;
  std::uint64_t lost_pages_ = 0;
  struct {
    std::uint64_t timescale = 0;
    std::uint64_t fresh_round = 0;          // The first that surely began after it was given.
    std::optional<std::uint64_t> asked_in;  // The epoch in which the timing thread was told of it.
  } hosts_consent_;
};

}  // namespace

void run_agent(Options options, Pulses& pulses) {
  const platform::StopSignal stop;
  platform::survive_lost_pages();
  platform::require_stable_counter();
  if (options.identity.empty()) options.identity = platform::machine_id();
  const Rescuer rescuer(pulses, options.rescue_priority);
  auto& faults = platform::load_fault_points(options.fault_module, options.fault_argument);
  const auto agent = despite_lost_files([&] { return std::make_unique<Agent>(options, faults, pulses); });
  agent->run(stop, pulses.main);
}

}  // namespace cotime::guest
