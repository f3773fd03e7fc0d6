#include "host/event_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <utility>

#include "base/kernel_clocks.h"
#include "host/backlog.h"
#include "host/roll_call.h"
#include "monitor/event_writer.h"
#include "monitor/held_looks.h"
#include "monitor/incident_watch.h"
#include "platform/detached.h"
#include "platform/held_folder.h"
#include "regions/entries.h"

namespace cotime::host {
namespace {

namespace fs = std::filesystem;
using monitor::IncidentWatch;
using Watches = std::map<std::string, IncidentWatch>;

// A report holds its last few dropouts with their own times, so looking more often would show no more.
constexpr auto kPeriod = std::chrono::seconds{1};
constexpr std::size_t kMostBytesForAGuest = std::size_t{256} << 10;
constexpr std::ptrdiff_t kMostDepartedGuests = 256;

void forget_oldest_departed(const fs::path& logs, const std::set<std::string>& present) {
  std::vector<std::pair<fs::file_time_type, fs::path>> departed;
  for (const std::string& guest : monitor::logged_guests(logs)) {
    const fs::path folder = monitor::log_folder(logs, guest);
    std::error_code never_written;
    if (!present.contains(guest))
      departed.emplace_back(std::max(fs::last_write_time(folder / "events.jsonl", never_written),
                                     fs::last_write_time(monitor::coverage_file(folder), never_written)),
                            folder);
  }
  std::ranges::sort(departed);
  for (std::ptrdiff_t i = 0; i < std::ssize(departed) - kMostDepartedGuests; ++i)
    platform::in_held_folder(departed[static_cast<std::size_t>(i)].second,
                             [](const fs::path& held) { fs::remove_all(held); });
}

std::vector<monitor::Incident> end_of_log(const fs::path& logs, const std::string& guest,
                                          std::size_t last) try {
  return monitor::read_incidents(monitor::log_folder(logs, guest), last);
} catch (const std::exception& error) {
  spdlog::warn("cannot read the event log: {}", error.what());
  return {};
}

struct Resumed {
  Watches watches;
  Backlog::Guests unlogged;  // By the last daemon.
};

// Whatever the disk does, each newcomer gets a watch. At worst it logs again what is logged already.
// So does every guest that has a log, at a daemon's `first` look, since it may have left in a dropout.
Resumed resume_watches(const fs::path& logs, const std::vector<std::string>& newcomers,
                       const std::set<std::string>& present, const RollCall::Guests& seen_before,
                       Backlog::Guests inherited, bool first) {
  std::map<std::string, std::vector<monitor::Incident>> logged;
  for (const std::string& guest : newcomers) logged.try_emplace(guest);
  try {
    regions::create_folder(logs);
    forget_oldest_departed(logs, present);
    if (first) {
      for (const std::string& guest : monitor::logged_guests(logs)) logged.try_emplace(guest);
    }
  } catch (const std::exception& error) {
    spdlog::warn("cannot read the event log: {}", error.what());
  }
  Resumed resumed;
  for (auto& [guest, lines] : logged) {
    // A backlog may be of any age, since an earlier release's daemon leaves it as it is.
    lines = end_of_log(logs, guest, inherited[guest].empty() ? 0 : SIZE_MAX);
    const auto& unlogged = resumed.unlogged[guest] = news_to(lines, inherited[guest]);
    lines.insert(lines.end(), unlogged.begin(), unlogged.end());
    const auto seen = seen_before.find(guest);
    resumed.watches[guest] = IncidentWatch(
        monitor::standing(lines), seen == seen_before.end() ? std::nullopt : std::optional{seen->second});
  }
  return resumed;
}

class EventLog final : public Service {
 public:
  explicit EventLog(const ServiceContext& context)
      : context_(context),
        logs_(monitor::logs_folder(fs::absolute(context.options.state))),
        roll_call_(context.options.regions),
        seen_before_(roll_call_.recall()),
        backlog_(context.options.regions),
        inherited_(backlog_.guests()),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

 private:
  void run(const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stop.stop_requested()) {
      look();
      point_to_logs();
      writer_.tick();
      stopped.wait_for(lock, stop, kPeriod, [] { return false; });
    }
    look();
  }

  // The tool names a host by its regions, and has to find the logs from there, with or without a daemon.
  void point_to_logs() const try {
    const fs::path link = monitor::logs_folder(context_.options.regions);
    std::error_code none;
    const fs::path target = fs::read_symlink(link, none);
    if (target == logs_ || fs::absolute(link) == logs_) return;
    platform::in_held_folder(link, [&](const fs::path& held) {
      if (!target.empty()) fs::remove(held);
      fs::create_directory_symlink(logs_, held);
    });
  } catch (const std::runtime_error&) {
    return;  // The tool can still be given the state folder.
  }

  void look() {
    const std::vector<GuestView> guests = context_.monitored();
    std::set<std::string> present;
    for (const GuestView& guest : guests) present.insert(guest.name);
    admit(present);

    // A guest may have had a fault since the last look, so its region is read once more before it is let go.
    std::set<const platform::Mapping*> regions;
    for (const GuestView& guest : guests) regions.insert(guest.region.get());
    for (const GuestView& left : std::exchange(guests_, guests)) {
      if (!regions.contains(left.region.get()))
        look_at(left,
                present.contains(left.name) ? &IncidentWatch::region_replaced : &IncidentWatch::region_gone);
    }
    for (auto& [name, watch] : watches_) {
      seen_before_.erase(name);
      if (!present.contains(name)) log(name, watch.found_gone(utc_now()));
    }
    // If the guest comes back, a new watch would know only what the disk has taken.
    std::erase_if(watches_, [&](const auto& watch) {
      return !present.contains(watch.first) && !writer_.holds(monitor::log_folder(logs_, watch.first));
    });
    for (const GuestView& guest : guests)
      look_at(guest, guest.deleted ? &IncidentWatch::observe_deleted : &IncidentWatch::observe);

    // Before the roll call, which tells the next daemon that all up to now is accounted for.
    backlog_.forget_if([&](const std::string& name) {
      return !inherited_.contains(name) && !held_.contains(name) &&
             !writer_.holds(monitor::log_folder(logs_, name));
    });
    backlog_.keep();

    RollCall::Guests synced;
    for (const auto& [name, watch] : watches_) {
      if (const auto& last = watch.last_synced()) synced[name] = *last;
    }
    // The last daemon's stands until the logs have been read.
    roll_call_.keep(seen_before_.empty() ? synced : seen_before_,
                    seen_before_.empty() ? utc_now() : seen_before_.begin()->second.utc);
  }

  void log(const std::string& guest, const std::vector<monitor::Incident>& incidents) {
    for (const auto& incident : incidents) {
      const Nanos logged = writer_.add(monitor::log_folder(logs_, guest), describe(incident));
      if (const auto coverage = coverages_.find(guest); coverage != coverages_.end())
        coverage->second.logged(logged);
    }
    backlog_.add(guest, incidents);
  }

  void look_at(const GuestView& guest, decltype(&IncidentWatch::observe) way) {
    // The report's own dates say all that is needed here, so no heartbeat is waited for.
    const auto& region = guest.region->as<transport::GuestRegion>();
    const monitor::HostMoment now{utc_now(), monitor::reference_now(region)};
    const Nanos monotonic = read_clock(CLOCK_MONOTONIC);
    const monitor::Look look{way, monitor::condition_of(region, false, now.reference), now};
    const auto watch = watches_.find(guest.name);
    if (watch == watches_.end()) return backlog_.add(guest.name, held_[guest.name].add(look));
    log(guest.name, look.show_to(watch->second));
    cover(guest.name, look, monotonic);
  }

  void cover(const std::string& guest, const monitor::Look& look, Nanos monotonic) {
    const auto& report = look.condition.report;
    if (look.way != &IncidentWatch::observe || (report && report->contested != 0)) {
      coverages_.erase(guest);
    } else if (report) {
      const bool synced = look.condition.may_be_synced() && report->time <= look.now.reference;
      if (const auto stretch = coverages_[guest].look({look.now.utc, monotonic}, *report, synced))
        writer_.cover(monitor::coverage_file(monitor::log_folder(logs_, guest)), *stretch);
    }
  }

  void admit(const std::set<std::string>& present) {
    std::vector<std::string> newcomers;
    std::ranges::copy_if(present, std::back_inserter(newcomers),
                         [&](const std::string& name) { return !watches_.contains(name); });
    for (const auto& seen : seen_before_) {
      if (!present.contains(seen.first)) newcomers.push_back(seen.first);
    }
    for (const auto& held : held_) {
      if (!present.contains(held.first)) newcomers.push_back(held.first);
    }
    for (const auto& left : inherited_) newcomers.push_back(left.first);
    if (!resuming_.valid() && (!newcomers.empty() || !has_made_folder_)) {
      resuming_ = platform::run_detached([logs = logs_, newcomers, present, seen = seen_before_,
                                          left = inherited_, first = !has_made_folder_] {
        return resume_watches(logs, newcomers, present, seen, left, first);
      });
      has_made_folder_ |= resuming_.valid();
      constexpr auto kUsualDisk = std::chrono::milliseconds{20};  // Spares the newcomers a period's wait.
      if (resuming_.valid()) resuming_.wait_for(kUsualDisk);
    }
    if (platform::is_ready(resuming_)) {
      Resumed resumed = resuming_.get();
      watches_.merge(resumed.watches);
      for (const auto& [name, incidents] : resumed.unlogged) log(name, incidents);
      inherited_.clear();
    }
    for (auto& [name, watch] : watches_) {
      if (const auto held = held_.extract(name)) {
        for (const monitor::Look& look : held.mapped().all()) log(name, look.show_to(watch));
      }
    }
  }

  const ServiceContext& context_;
  fs::path logs_;
  RollCall roll_call_;
  RollCall::Guests seen_before_;  // By the last daemon, and not yet by this one.
  Backlog backlog_;
  Backlog::Guests inherited_;      // From the last daemon, until the logs have been read.
  std::vector<GuestView> guests_;  // At the last look.
  Watches watches_;
  std::map<std::string, monitor::Coverage> coverages_;
  std::map<std::string, monitor::HeldLooks> held_;  // For guests that have no watch yet.
  bool has_made_folder_ = false;                    // The tool takes a missing one for lost logs.
  std::future<Resumed> resuming_;
  monitor::EventWriter writer_{kMostBytesForAGuest};
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Service> start_event_log(const ServiceContext& context) {
  return std::make_unique<EventLog>(context);
}

}  // namespace cotime::host
