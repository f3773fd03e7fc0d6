#include "daemon/daemon.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "common/base/kernel_clocks.h"
#include "common/base/random.h"
#include "common/platform/lost_pages.h"
#include "common/platform/machine.h"
#include "common/platform/memory_lock.h"
#include "common/platform/placement.h"
#include "common/platform/scheduling.h"
#include "common/platform/stable_counter.h"
#include "common/platform/stop_signal.h"
#include "common/platform/supervisor.h"
#include "common/rescue/mover.h"
#include "daemon/admission/consent_watch.h"
#include "daemon/admission/orphans.h"
#include "daemon/admission/region_folder.h"
#include "daemon/calibration_replica.h"
#include "daemon/event_log.h"
#include "daemon/loaded_reports.h"
#include "daemon/metrics/metrics.h"
#include "daemon/reference/reference_monitor.h"
#include "daemon/reference/sleep_hook.h"
#include "daemon/serve/crowd.h"
#include "daemon/serve/responders.h"
#include "daemon/serve/startup_boost.h"
#include "daemon/service.h"
#include "daemon/standby/briefer.h"
#include "daemon/tick_relief.h"
#include "monitor/shortfalls.h"
#include "monitor/trouble.h"
#include "protocol/regions/ownership.h"
#include "protocol/transport/identity.h"
#include "servo/rounds/timetable.h"
#include "storage/events/guest_count.h"

namespace cotime::host {
namespace {

using records::ReferenceState;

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

void tell_each(const std::vector<std::unique_ptr<Service>>& services, void (Service::*news)()) {
  for (const auto& service : services) std::invoke(news, *service);
}

// Tells each guest how to talk to this daemon, and mends the headers that guests can write over.
void announce(const PortTable& port_table, records::HostInfo info, HostTime now, LoadedReports* loaded,
              std::uint64_t admitted_after = 0) {
  regions::restore_header<transport::RingRegion>(port_table.ring->as<transport::RingRegion>().header);
  static const auto mark = static_cast<std::uint16_t>(random_word());
  info.tick.daemon_mark = mark;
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
    if (loaded != nullptr) loaded->look(member.guest_id, member.region());
    member.region().host.write(info);
  }
}

// True if the guests may have changed. Those already admitted are served on, whatever happens to the folder.
bool follow_folder(RegionFolder& folder, monitor::Trouble& trouble) {
  // A refresh that failed may have done a part of its work.
  bool changed = trouble.stands();
  return trouble.attempt([&] { changed |= folder.refresh(); }) && changed;
}

// A guest that comes or goes need not wait for a tick, nor cause one.
bool is_tick_due(const RegionFolder& folder, const ReferenceMonitor& reference_monitor, Nanos due) {
  return !folder.only_guests_changed() || read_clock(CLOCK_MONOTONIC) >= due || reference_monitor.stirred();
}

// Whether a voided region has really gone can only be learned from the folder.
PortTable without_voided(PortTable port_table) {
  std::erase_if(port_table.members,
                [](const Member& member) { return member.region().host_status.signal().voided(); });
  return port_table;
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

records::Dated time_if_fine(const Reference& reference, Responders& responders) {
  const records::Dated now{reference.timescale(), reference.now()};
  return responders.report().reference == ReferenceState::kFine && ns(now.time) >= 0 ? now : records::Dated{};
}

}  // namespace

void run_daemon(const Options& options) {
  const platform::StopSignal stop;
  const platform::IsolatedCores isolated;
  if (!isolated.leave()) spdlog::warn("every CPU that the daemon may use is isolated, so it runs on those");
  // A responder with a core of its own needs no priority.
  StartupBoost startup_boost(options.cpu >= 0 ? 0 : options.rescue_priority);
  platform::Descriptor watch = RegionFolder::new_watch();
  const auto mover = rescue::start_mover(watch, startup_boost.granted() > 0);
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
          rounds::cores_to_spin_on(platform::inherited_cores().size(), startup_boost.granted() > 0),
      .may_change_epoch = static_cast<std::uint8_t>(options.may_change_epoch)};
  ReferenceMonitor reference_monitor(options, reference, info.host_id);
  reference_monitor.poll(info, folder.port_table());
  folder.note_reference(info.timescale, reference.code());

  // Time is served first: after a crash, the guests' bounds are growing.
  info.demand = demand_of(folder.port_table(), reference.now());
  // The last daemon may have had another identity, so what it announced is no sign of a load.
  announce(folder.port_table(), info, reference.now(), nullptr);
  LoadedReports loaded(info);
  const auto answers = std::make_shared<SourceAnswers>();
  Responders responders(options, startup_boost.granted(), reference, folder.port_table(), faults, answers);
  startup_boost.end();
  Briefer briefer(options, reference, folder);
  keep_asking(SourceAddresses::of(options.time_source), answers);

  Orphans orphans(options.regions, options.state);
  orphans.follow(views_of(folder.port_table()), folder.refused(), folder.stranded());
  const ServiceContext context{
      .options = options,
      .guests = [&] { return views_of(*responders.port_table()); },
      .monitored = [&] { return orphans.added_to(views_of(*responders.port_table())); },
      .report = [&] { return responders.report(); },
      .translation = [&] { return responders.system_clock().translation(); },
      .utc_dropouts = [&] { return responders.system_clock().utc_dropouts(); },
      .found = found,
      .may_have_more = [&] { return orphans.may_have_more(); },
      .reference = [&] { return time_if_fine(reference, responders); },
      .has_loaded_report =
          [&](const GuestView& guest) {
            return loaded.look(guest.id, guest.region->as<transport::GuestRegion>());
          }};
  const auto services = start_services(context);
  platform::MemoryLock memory_lock;
  memory_lock.renew();  // It may be slow, so it comes before systemd's watchdog begins.
  monitor::log_shortfalls();
  spdlog::info("serving {} in {}", options.reference, options.regions.string());
  platform::notify_supervisor("READY=1");

  monitor::Trouble folder_trouble{Shortfall::kRegions};
  const auto period = [&info, longest = platform::supervisor_period().value_or(kTickPeriod)] {
    return std::min(info.reference == ReferenceState::kFine ? kTickPeriod : kTroubledTickPeriod, longest);
  };
  // It visits every region, and looks for nothing in the folder unless a notice of a suspend may have come.
  const auto tick = [&](const PortTable& port_table, bool notice_may_have_come) {
    const bool alive = responders.supervise();
    const ReferenceState state = responders.report().reference;
    if (info.reference != state) log_reference(state);
    info.reference = state;
    reference_monitor.hear(*answers);
    reference_monitor.poll(info, port_table, !notice_may_have_come);
    memory_lock.renew();
    monitor::log_shortfalls();
    info.shortfalls = shortfall_bits();
    info.demand = demand_of(port_table, reference.now());
    ++info.serial;
    announce(port_table, info, reference.now(), &loaded);
    ++reference.news().polls;
    if (alive) platform::send_sign_of_life();
  };
  TickRelief relief(period(), [&] { tick(without_voided(*responders.port_table()), false); });
  for (Nanos due = read_clock(CLOCK_MONOTONIC) + period();
       !reference_monitor.wait(stop, due, folder.changes());) {
    const std::uint64_t admissions = folder.admissions();
    bool changed = false;
    relief.cover([&] { changed = follow_folder(folder, folder_trouble); });
    if (folder.take_change_of_use() || changed) responders.adopt(folder.port_table());
    const bool ticks = is_tick_due(folder, reference_monitor, due);
    if (!changed && !ticks) continue;
    relief.cover([&] {
      if (changed) {
        briefer.follow(folder);
        tell_each(services, &Service::guests_changed);
      }
      if (folder_trouble.stands()) require_no_rival(options.regions);
      orphans.follow(views_of(*responders.port_table()), folder.refused(), folder.stranded());
    });
    if (!ticks) {
      reference_monitor.tell_newcomers(responders.port_table()->admitted_after(admissions));
      announce(*responders.port_table(), info, reference.now(), &loaded, admissions);
      continue;
    }
    static_cast<void>(isolated.leave());  // A rewritten cpuset resets every thread's cores.
    tick(*responders.port_table(), folder.notice_may_have_come());
    relief.note_tick();
    relief.cover([&] {
      briefer.tick();
      folder.find_unused(reference.now());
      folder.note_reference(reference.timescale(), reference.code());
      tell_each(services, &Service::tick);
    });
    due = read_clock(CLOCK_MONOTONIC) + period();
  }
}

}  // namespace cotime::host
