#include "agent/agent.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "agent/calibration_keeper.h"
#include "agent/chrony_feed.h"
#include "agent/counter_watch.h"
#include "agent/devices.h"
#include "agent/event_log.h"
#include "agent/failure_note.h"
#include "agent/handover_date.h"
#include "agent/link.h"
#include "agent/service.h"
#include "agent/silence_watch.h"
#include "agent/status_service.h"
#include "agent/timing_loop.h"
#include "common/base/errors.h"
#include "common/control/control.h"
#include "common/platform/lost_pages.h"
#include "common/platform/memory_lock.h"
#include "common/platform/scheduling.h"
#include "common/platform/stable_counter.h"
#include "common/platform/stop_signal.h"
#include "common/platform/supervisor.h"
#include "common/rescue/rescuer.h"
#include "monitor/shortfalls.h"
#include "monitor/trouble.h"
#include "protocol/regions/inquiry.h"
#include "protocol/regions/regions.h"
#include "protocol/regions/replacement.h"
#include "storage/store/disk_thread.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr Nanos kShortestPoll = 10ms;

constexpr Nanos kWaitForARound = 1500ms;

std::vector<std::unique_ptr<Service>> start_services(const ServiceContext& context) {
  std::vector<std::unique_ptr<Service>> services;
  for (const auto start : {start_status_service, start_calibration_keeper, start_event_log, start_chrony_feed,
                           start_failure_note}) {
    services.push_back(start(context));
  }
  return services;
}

// Whether the region of a guest that is a process has had a clock that may have left handles, and nobody has
// it now.
bool is_left_over(const Options& options) try {
  if (options.regions.empty()) return false;
  const auto region = regions::guest_path(options.regions, options.name);
  if (!exists(region)) return false;
  const auto had_a_clock = [&] {
    const auto mapping = regions::map_unchecked<transport::GuestRegion>(region, platform::Access::kRead);
    const auto& claim = mapping.as<records::Claim>(records::kClaimOffset);
    return claim.boot != 0 && !clock::has_rebooted_since(claim, options.counter);
  };
  // Nobody can tell once this agent has the region. A new region would wait for a late daemon too.
  return had_a_clock() && regions::is_in_use(options.regions, options.name, 500ms, 1500ms) == false;
} catch (const std::runtime_error&) {
  return false;
}

// Readers open these by themselves, from other working folders.
clock::Sources sources_of(const Options& options, const Link& link, bool follows_an_agent,
                          bool region_was_free) {
  const auto absolute = [](const std::filesystem::path& path) {
    return path.empty() ? path : std::filesystem::absolute(path);
  };
  return {absolute(options.counter),
          absolute(options.vmclock),
          absolute(link.region_mapping()->path()),
          options.state,
          options.members,
          std::bind_front(handover_date, options.regions),
          options.regions.empty(),
          follows_an_agent,
          options.name,
          region_was_free};
}

// The first report that is `wanted`, if one comes in time. An agent that is `ending` makes no more, and its
// successor must not be kept waiting.
template <class Wanted>
std::optional<records::GuestReport> await_report(TimingLoop& loop, const std::atomic<bool>& ending,
                                                 Wanted wanted) {
  for (Nanos waited{}; waited < kWaitForARound; waited += kShortestPoll) {
    if (const records::GuestReport report = loop.report(); wanted(report)) return report;
    if (ending) break;
    platform::sleep_for(kShortestPoll);
  }
  return std::nullopt;
}

// `forced` also releases the handles that stand ahead of a sound clock, which only their programs can see.
json start_new_epoch(TimingLoop& loop, const std::atomic<bool>& ending, bool forced) {
  // Just after a disruption, the guest does not yet know whether it needs one, and only a round that began
  // after this command is sure to have seen the disruption.
  const std::uint64_t so_far = loop.report().rounds;
  std::uint64_t with_next_report = so_far;  // That one's round may be under way.
  const auto is_fresh = [&](const records::GuestReport& report) {
    if (with_next_report == so_far) with_next_report = report.rounds;
    return report.rounds > with_next_report;
  };
  auto before = await_report(loop, ending, [&](const records::GuestReport& report) {
    return report.sync.needs_new_epoch != 0 || (is_fresh(report) && report.error != kUnbounded);
  });
  if (ending) throw BadInput("the agent is stopping; no consent stands, so run this again once it runs");
  // A guest that nobody vouches for never has a bound, but its exchanges tell it all the same.
  if (const auto last = loop.report(); !before && is_fresh(last) && last.since_last_sample < kIdlePeriod)
    before = last;
  const bool clock = !before || before->sync.needs_new_epoch != 0;
  if (!clock && !forced) return {{"started", false}, {"epoch", before->epoch}};
  loop.consent_slot().give({.clock = clock, .handles = forced}, kWaitForARound, ending);
  if (!before)
    throw std::runtime_error("the daemon does not answer; if a new epoch is needed, it starts when it does");
  // A lost page begins an epoch too, and leaves the consent standing.
  const auto begun = [&](const auto& report) {
    return report.epoch != before->epoch && !loop.consent_stands();
  };
  if (!await_report(loop, ending, begun))
    throw std::runtime_error(ending ? "the agent is stopping; the consent stands for the next one"
                                    : "the daemon does not answer; the new epoch starts when it does");
  return {{"started", true}, {"epoch", loop.report().epoch}};
}

json prepare_for_suspend(TimingLoop& loop, const std::atomic<bool>& ending) {
  loop.request_poll();
  loop.doorbell().ring();
  if (!await_report(loop, ending, [](const auto& report) {
        return !is_vouched(report.vouching.pauses) && report.error == kUnbounded;
      }))
    throw std::runtime_error("the clock still has a bound");
  return nullptr;
}

// The agent's main thread. A member is declared after all that it uses.
class Agent {
 public:
  Agent(Options options, platform::FaultPoints& faults, rescue::Pulses& pulses)
      : options_(std::move(options)),
        follows_an_agent_(has_had_agent(options_)),
        faults_(faults),
        devices_(options_.regions.empty() ? await_devices() : DevicePaths{}),
        region_was_free_(!follows_an_agent_ && is_left_over(options_)),
        links_(connect()),
        writer_(options_.clock, sources_of(options_, *links_.latest(), follows_an_agent_, region_was_free_),
                faults_),
        loop_(options_, links_, writer_, faults_, pulses, follows_an_agent_),
        counter_watch_(options_),
        timing_(start_timing()),  // The clock is kept first: after a restart, its bound is growing.
        context_{.options = options_,
                 .commands = commands_,
                 // A detached thread could not close an old link's lock.
                 .region = [this] { return links_.latest(&Link::region_mapping); },
                 .report = [this] { return loop_.report(); },
                 .inherited = loop_.inherited(),
                 .adopt = [this](const Calibration& calibration) { loop_.adopt(calibration); },
                 .is_adopting = [this] { return loop_.is_adopting(); },
                 .has_used_calibration = [this] { return loop_.has_used_calibration(); },
                 .boot = writer_.boot(),
                 .recall = [this](const sync::FailureRecord& noted) { loop_.recall(noted); },
                 .counter = [this] { return writer_.counter_now(); }},
        services_(start_services(context_)),
        control_(std::in_place, options_.clock, commands_) {}

  void run(const platform::StopSignal& stop, rescue::Pulses& pulses, const rescue::Rescuer& rescuer) {
    spdlog::info("publishing the clock at {}", options_.clock.string());
    platform::notify_supervisor("READY=1");
    platform::MemoryLock memory_lock;
    for (std::uint64_t rounds = 0;;) {
      memory_lock.renew();  // The first time, which may be slow, comes before the watchdog expects a beat.
      monitor::log_shortfalls();
      rescuer.listen_for(control_->owners_calls());
      if (!await_next_poll(stop, pulses)) break;
      context_.pacer->await_slack();
      mend_files();
      if (page_trouble_.stands() && platform::has_lost_runtime_folder(options_.clock.parent_path()))
        return spdlog::warn("only systemd can make the clock's folder again; exiting, to be restarted");
      context_.pacer->await_slack();
      watch_counter();
      hand_out_rounds();
      for (const auto& service : services_) {
        context_.pacer->await_slack();
        service->tick();
      }
      const records::GuestReport report = loop_.report();
      if (report.rounds != rounds) platform::send_sign_of_life();
      rounds = report.rounds;
    }
    pulses.main.beat(store::kLastWait);
    control_.reset();  // Its commands use the services.
    std::erase_if(services_, [](const auto& service) { return service->is_slow_to_end(); });
    timing_.request_stop();
    timing_.join();
    hand_out_rounds();
  }

 private:
  // A poll of the files costs several rounds, so a service that cannot wait for the next one is ticked alone
  // meanwhile. False once it is time to stop.
  bool await_next_poll(const platform::StopSignal& stop, rescue::Pulses& pulses) {
    for (const Countdown wait{period()};;) {
      const Nanos left = wait.left();
      Nanos rest = left;
      for (const auto& service : services_) rest = std::min(rest, std::max(service->period(), kShortestPoll));
      pulses.main.beat(rest, std::max(rescue::Pulse::kUsualSlack, pulses.crowd.load()));
      if (stop.wait(rest, loop_.doorbell().descriptor())) return false;
      if (const bool rung = loop_.doorbell().silence(); rung || rest == left) {
        context_.pacer->begin_spell(writer_.cycles_now(), writer_.counter_now(), rung);
        return true;
      }
      for (const auto& service : services_) {
        if (service->period() < kIdlePeriod) service->tick();
      }
    }
  }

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
    loop_.poll_own_counter(
        [&] { return counter_watch_.poll(link->plugged_in() ? &link->region().host_status : nullptr); });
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
      if (control_->mend()) spdlog::warn("the control socket was deleted or replaced; it is back");
    });
    // Whoever still reads by the old region, for want of a new page, must have no bound.
    if (!options_.regions.empty() && link->region_mapping() != before->region_mapping())
      regions::void_region(before->region());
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
    Nanos period = std::min(platform::supervisor_period().value_or(kIdlePeriod), kIdlePeriod);
    if (!options_.regions.empty()) {
      const HostTime published = host_time(links_.latest()->region().host_status.host_time_ns.load());
      period = std::min(period, silence_.poll(report, published));
    }
    // Most handles follow a lost page at once, and no time is known to be good until that has been seen.
    patience_ = writer_.has_stragglers() ? std::min(2 * patience_, kIdlePeriod) : kShortestPoll;
    if (writer_.has_stragglers()) period = std::min(period, patience_);
    return std::max(period, kShortestPoll);
  }

  Options options_;
  bool follows_an_agent_;
  platform::FaultPoints& faults_;
  DevicePaths devices_;
  bool region_was_free_;
  Handoff<Link> links_;
  clock::Publisher writer_;
  TimingLoop loop_;
  CounterWatch counter_watch_;
  std::jthread timing_;
  control::Commands commands_{
      {{"new-epoch", {[this](const json& request) {
          return start_new_epoch(loop_, commands_.ending, request.value("force", false));
        }}},
       {"capture",
        {[this](const json& request) { return loop_.tap().fetch(request, loop_.report().agent_id); }}},
       {"suspend", {[this](const json&) { return prepare_for_suspend(loop_, commands_.ending); }}}}};
  ServiceContext context_;
  std::vector<std::unique_ptr<Service>> services_;
  std::optional<control::Server> control_;
  monitor::Trouble link_trouble_{Shortfall::kRegions};
  monitor::Trouble control_trouble_{Shortfall::kControlSocket};
  monitor::Trouble page_trouble_;
  SilenceWatch silence_;
  Nanos patience_ = kShortestPoll;
  std::uint64_t lost_pages_ = 0;
};

}  // namespace

void run_agent(Options options, rescue::Pulses& pulses) {
  const platform::StopSignal stop;
  platform::survive_lost_pages();
  platform::require_stable_counter();
  rescue::Rescuer rescuer(pulses, options.rescue_priority);
  auto& faults = platform::load_fault_points(options.fault_module, options.fault_argument);
  const auto agent = despite_lost_files([&] { return std::make_unique<Agent>(options, faults, pulses); });
  agent->run(stop, pulses, rescuer);
}

}  // namespace cotime::guest
