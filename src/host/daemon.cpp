#include "host/daemon.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/kernel_clocks.h"
#include "events/roll.h"
#include "host/calibration_replica.h"
#include "host/consent_watch.h"
#include "host/crowd.h"
#include "host/event_log.h"
#include "host/head_start.h"
#include "host/lookout.h"
#include "host/metrics.h"
#include "host/orphans.h"
#include "host/region_folder.h"
#include "host/responders.h"
#include "host/service.h"
#include "host/sleep_hook.h"
#include "monitor/shortfalls.h"
#include "monitor/trouble.h"
#include "platform/lost_pages.h"
#include "platform/machine.h"
#include "platform/scheduling.h"
#include "platform/stable_counter.h"
#include "platform/stop_signal.h"
#include "platform/supervisor.h"
#include "regions/ownership.h"
#include "rescue/mover.h"
#include "rounds/timetable.h"
#include "transport/identity.h"

namespace cotime::host {
namespace {

using records::ReferenceState;

constexpr Nanos kTickPeriod = std::chrono::milliseconds{250};
// After trouble, nothing is served until this thread has looked twice.
constexpr Nanos kTroubledTickPeriod = std::chrono::milliseconds{50};

std::vector<std::unique_ptr<Service>> start_services(const ServiceContext& context) {
  std::vector<std::unique_ptr<Service>> services;
  services.push_back(start_calibration_replica(context));
  services.push_back(start_consent_watch(context));
  services.push_back(start_event_log(context));
  services.push_back(start_metrics(context));
  return services;
}

// Tells each guest how to talk to this daemon, and mends the headers that guests can write over.
void announce(const PortTable& port_table, records::HostInfo info, HostTime now,
              std::uint64_t admitted_after = 0) {
  regions::restore_header<transport::RingRegion>(port_table.ring->as<transport::RingRegion>().header);
  info.least_period = rounds::least_period(crowd_of(port_table, now));
  for (const Member& member : port_table.admitted_after(admitted_after)) {
    info.guest_id = member.guest_id;
    info.port = member.port;
    info.phase = rounds::phase_of(member.port);
    regions::restore_header<transport::GuestRegion>(member.region().header);
    member.region().reserved.store(0, std::memory_order_relaxed);
    // Its bound was proved under the old limit, and it may have no agent to withdraw that. In a trouble
    // it has none.
    if (const auto before = member.region().host.read();
        before && before->steering_limit_ppm < info.steering_limit_ppm &&
        info.reference == ReferenceState::kFine)
      member.region().host_status.raise_warning();
    member.region().host.write(info);
  }
}

void log_reference(ReferenceState state) {
  switch (state) {
    case ReferenceState::kFine:
      return spdlog::info("the reference is fine again");
    case ReferenceState::kUnreadable:
      return spdlog::error("the reference cannot be read; guests hold over");
    case ReferenceState::kStepped:
      return spdlog::error("the reference stepped; guests hold over");
    case ReferenceState::kOversteered:
      return spdlog::error("the reference broke its steering limit; guests hold over");
    case ReferenceState::kTscWithdrawn:
      return spdlog::error("the kernel has withdrawn the TSC; guests hold over until the host is rebooted");
    case ReferenceState::kSourceChanged:
      return spdlog::warn("the kernel's clock source changed; guests start from fresh evidence");
    case ReferenceState::kSuspended:
      return spdlog::warn("the host is being suspended, or was; guests start from fresh evidence");
  }
}

// True if the guests may have changed. Those already admitted are served on, whatever happens to the folder.
bool follow_folder(RegionFolder& folder, Responders& responders, monitor::Trouble& trouble) {
  // A refresh that failed may have done a part of its work.
  bool changed = trouble.stands();
  const auto refresh = [&] {
    changed |= folder.refresh();
    if (changed) responders.adopt(folder.port_table());
  };
  return trouble.attempt(refresh) && changed;
}

// If the lock is deleted while this daemon is held up, another can start.
void require_no_rival(const std::filesystem::path& regions) {
  if (const auto owner = regions::daemon_of(regions); owner && *owner != ::getpid())
    throw std::runtime_error(fmt::format("another cotime-host, pid {}, owns {}", *owner, regions.string()));
}

std::vector<GuestView> views_of(const PortTable& port_table) {
  std::vector<GuestView> views;
  views.reserve(port_table.members.size());
  for (const Member& member : port_table.members)
    views.push_back({member.name, member.guest_id, member.mapping});
  return views;
}

}  // namespace

void run_daemon(const Options& options) {
  const platform::StopSignal stop;
  // A responder with a core of its own needs no priority.
  HeadStart head_start(options.cpu >= 0 ? 0 : options.rescue_priority);
  platform::Descriptor watch = RegionFolder::new_watch();
  const auto mover = rescue::start_mover(watch, head_start.granted() > 0);
  platform::survive_lost_pages();
  const FoundAtStart found{events::unchanged_since(options.regions), read_clock(CLOCK_BOOTTIME)};
  if (platform::clock_sources().tsc_withdrawn()) hold_alarms(options.regions);
  platform::require_stable_counter();
  Reference reference(options.reference);
  auto& faults = platform::load_fault_points(options.fault_module, options.fault_argument);
  RegionFolder folder(options.regions, faults, std::move(watch));

  records::HostInfo info{
      .host_id = transport::identity_of(options.identity.empty() ? platform::machine_id() : options.identity),
      .boot_id = transport::identity_of(platform::boot_id()),
      .cores_to_spin_on =
          rounds::cores_to_spin_on(platform::inherited_cores().size(), head_start.granted() > 0)};
  Lookout lookout(options, reference, info.host_id);
  lookout.look(info, folder.port_table());
  folder.note_reference(info.timescale, reference.code());

  // Time is served first: after a crash, the guests' bounds are growing.
  info.demand = demand_of(folder.port_table(), reference.now());
  announce(folder.port_table(), info, reference.now());
  Responders responders(options, head_start.granted(), reference, folder.port_table(), faults);
  head_start.end();
  keep_asking(SourceAddresses::of(options.time_source), responders.system_clock().source_answers());

  Orphans orphans(options.regions);
  orphans.follow(views_of(folder.port_table()), folder.refused(), folder.stranded());
  const ServiceContext context{
      .options = options,
      .guests = [&] { return views_of(*responders.port_table()); },
      .monitored = [&] { return orphans.added_to(views_of(*responders.port_table())); },
      .report = [&] { return responders.report(); },
      .translation = [&] { return responders.system_clock().translation(); },
      .utc_dropouts = [&] { return responders.system_clock().utc_dropouts(); },
      .found = found,
      .may_have_more = [&] { return orphans.may_have_more(); }};
  const auto services = start_services(context);
  spdlog::info("serving {} in {}", options.reference, options.regions.string());
  platform::notify_supervisor("READY=1");

  monitor::Trouble folder_trouble{Shortfall::kRegions};
  std::uint64_t heartbeats = 0;
  const auto period = [&info, longest = platform::supervisor_period().value_or(kTickPeriod)] {
    return std::min(info.reference == ReferenceState::kFine ? kTickPeriod : kTroubledTickPeriod, longest);
  };
  for (Nanos due = read_clock(CLOCK_MONOTONIC) + period(); !lookout.wait(stop, due, folder.changes());) {
    const std::uint64_t admissions = folder.admissions();
    if (follow_folder(folder, responders, folder_trouble)) {
      for (const auto& service : services) service->guests_changed();
    }
    if (folder_trouble.stands()) require_no_rival(options.regions);
    orphans.follow(views_of(*responders.port_table()), folder.refused(), folder.stranded());
    // A tick visits every region, which a guest that comes or goes need not wait for, nor cause.
    if (folder.only_guests_changed() && read_clock(CLOCK_MONOTONIC) < due && !lookout.stirred()) {
      lookout.welcome(responders.port_table()->admitted_after(admissions));
      announce(*responders.port_table(), info, reference.now(), admissions);
      continue;
    }
    responders.supervise();
    const ReferenceState state = responders.report().reference;
    if (info.reference != state) log_reference(state);
    info.reference = state;
    lookout.hear(*responders.system_clock().source_answers());
    lookout.look(info, *responders.port_table(), folder.only_guests_changed());
    folder.note_reference(info.timescale, reference.code());
    for (const auto& service : services) service->tick();
    monitor::log_shortfalls();
    info.shortfalls = shortfall_bits();
    info.demand = demand_of(*responders.port_table(), reference.now());
    ++info.serial;
    announce(*responders.port_table(), info, reference.now());
    ++reference.news().looks;
    const std::uint64_t beats = responders.heartbeats();
    if (beats != heartbeats && !responders.one_has_hung()) platform::send_sign_of_life();
    heartbeats = beats;
    due = read_clock(CLOCK_MONOTONIC) + period();
  }
}

}  // namespace cotime::host
