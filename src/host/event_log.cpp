#include "host/event_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/kernel_clocks.h"
#include "monitor/detached.h"
#include "monitor/event_writer.h"
#include "monitor/incident_watch.h"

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
      departed.emplace_back(fs::last_write_time(folder / "events.jsonl", never_written), folder);
  }
  std::ranges::sort(departed);
  for (std::ptrdiff_t i = 0; i < std::ssize(departed) - kMostDepartedGuests; ++i)
    fs::remove_all(departed[static_cast<std::size_t>(i)].second);
}

// Whatever the disk does, each newcomer gets a watch. At worst it logs again what is logged already.
Watches resume_watches(const fs::path& logs, const std::vector<std::string>& newcomers,
                       const std::set<std::string>& present) {
  Watches watches;
  for (const std::string& guest : newcomers) watches[guest];
  try {
    fs::create_directories(logs);
    forget_oldest_departed(logs, present);
    for (auto& [guest, watch] : watches)
      watch = IncidentWatch(monitor::read_incidents(monitor::log_folder(logs, guest), 0));
  } catch (const std::exception& error) {
    spdlog::warn("cannot read the event log: {}", error.what());
  }
  return watches;
}

class EventLog final : public Service {
 public:
  explicit EventLog(const ServiceContext& context)
      : context_(context),
        logs_(monitor::logs_folder(fs::absolute(context.options.state))),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

 private:
  void run(const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stop.stop_requested()) {
      point_to_logs();
      look();
      writer_.tick();
      stopped.wait_for(lock, stop, kPeriod, [] { return false; });
    }
  }

  // The tool names a host by its regions, and has to find the logs from there, with or without a daemon.
  void point_to_logs() const {
    const fs::path link = monitor::logs_folder(context_.options.regions);
    std::error_code ignored;  // The tool can still be given the state folder.
    const fs::path target = fs::read_symlink(link, ignored);
    if (target == logs_ || fs::absolute(link) == logs_) return;
    if (!target.empty()) fs::remove(link, ignored);
    fs::create_directory_symlink(logs_, link, ignored);
  }

  void look() {
    const std::vector<GuestView> guests = context_.guests();
    std::set<std::string> present;
    for (const GuestView& guest : guests) present.insert(guest.name);
    admit(present);

    for (const GuestView& guest : guests) {
      const auto watch = watches_.find(guest.name);
      if (watch == watches_.end()) continue;
      // The report's own dates say all that is needed here, so no heartbeat is waited for.
      const auto& region = guest.region->as<transport::GuestRegion>();
      const monitor::HostMoment now{utc_now(), monitor::reference_now(region)};
      const auto condition = monitor::condition_of(region, false, now.reference);
      log(guest.name, watch->second.observe(condition, now));
    }
    for (auto& [name, watch] : watches_) {
      if (!present.contains(name)) log(name, watch.region_gone({utc_now()}));
    }
    std::erase_if(watches_, [&](const auto& watch) { return !present.contains(watch.first); });
  }

  void admit(const std::set<std::string>& present) {
    std::vector<std::string> newcomers;
    std::ranges::copy_if(present, std::back_inserter(newcomers),
                         [&](const std::string& name) { return !watches_.contains(name); });
    if (!resuming_.valid() && !newcomers.empty()) {
      resuming_ = monitor::run_detached(
          [logs = logs_, newcomers, present] { return resume_watches(logs, newcomers, present); });
      constexpr auto kUsualDisk = std::chrono::milliseconds{20};  // Spares the newcomers a period's wait.
      if (resuming_.valid()) resuming_.wait_for(kUsualDisk);
    }
    if (monitor::is_ready(resuming_)) watches_.merge(resuming_.get());
  }

  void log(const std::string& guest, const std::vector<monitor::Incident>& news) {
    for (const monitor::Incident& incident : news)
      writer_.add(monitor::log_folder(logs_, guest), describe(incident));
  }

  const ServiceContext& context_;
  fs::path logs_;
  Watches watches_;
  std::future<Watches> resuming_;
  monitor::EventWriter writer_{kMostBytesForAGuest};
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Service> start_event_log(const ServiceContext& context) {
  return std::make_unique<EventLog>(context);
}

}  // namespace cotime::host
