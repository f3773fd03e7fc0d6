#include "host/event_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>
#include <utility>

#include "base/random.h"
#include "events/files.h"
#include "events/handover.h"
#include "events/ledger.h"
#include "platform/detached.h"
#include "platform/held_folder.h"
#include "regions/entries.h"

namespace cotime::host {
namespace {

namespace fs = std::filesystem;

// A report holds its last few dropouts with their own times, so looking more often would show no more.
constexpr auto kPeriod = std::chrono::seconds{1};
constexpr auto kPaceOfRecords = std::chrono::milliseconds{3500};  // Every fourth look.
constexpr std::size_t kMostBytesForAGuest = std::size_t{256} << 10;
constexpr std::ptrdiff_t kMostWaitingFacts = 512;  // A dropout gives up to four.
constexpr std::ptrdiff_t kMostDepartedGuests = 256;

void log_facts(const fs::path& log, const events::Writer::Texts& entries) {
  std::vector<events::Fact> facts;
  for (const std::string& entry : entries) {
    if (auto fact = events::fact_in(nlohmann::json::parse(entry))) facts.push_back(std::move(*fact));
  }
  std::optional<std::vector<events::Incident>> logged;
  try {
    logged = events::read_incidents(log, 0);
  } catch (const std::runtime_error&) {
    logged.reset();  // If it can still be written, it at worst gets again what it has already.
  }
  std::vector<std::string> lines;
  for (const auto& incident : events::lines_for(facts, logged.value_or(std::vector<events::Incident>{}))) {
    nlohmann::json line = describe(incident);
    line["logged_utc_ns"] = incident.logged_utc.count();
    lines.push_back(line.dump());
  }
  if (!lines.empty() || !logged) events::append_events(log, lines, kMostBytesForAGuest);
}

// Makes the folder of logs, and deletes those of all but the last guests to leave. Returns those guests.
std::vector<std::string> tidy_logs(const fs::path& logs, const std::set<std::string>& present) try {
  regions::create_folder(logs);
  std::vector<std::pair<fs::file_time_type, std::string>> departed;
  for (const std::string& guest : events::logged_guests(logs)) {
    if (present.contains(guest)) continue;
    const fs::path log = events::log_folder(logs, guest);
    std::error_code never_written;
    departed.emplace_back(std::max(fs::last_write_time(log / "events.jsonl", never_written),
                                   fs::last_write_time(events::record_file(log), never_written)),
                          guest);
  }
  std::ranges::sort(departed, std::greater{});
  std::vector<std::string> kept;
  for (const auto& [date, guest] : departed) {
    if (std::ssize(kept) < kMostDepartedGuests) {
      kept.push_back(guest);
    } else {
      platform::in_held_folder(events::log_folder(logs, guest),
                               [](const fs::path& held) { fs::remove_all(held); });
    }
  }
  return kept;
} catch (const std::exception& error) {
  spdlog::warn("cannot read the event log: {}", error.what());
  return {};
}

events::Writer::Disk disk_of(const fs::path& logs) {
  return {[logs](const auto& guest, const auto& facts) { log_facts(events::log_folder(logs, guest), facts); },
          [logs](const auto& guest) { return events::record_file(events::log_folder(logs, guest)); },
          kPaceOfRecords, kMostWaitingFacts};
}

class EventLog final : public Service {
 public:
  explicit EventLog(const ServiceContext& context)
      : context_(context),
        logs_(events::logs_folder(fs::absolute(context.options.state))),
        writer_(disk_of(logs_)),
        handover_(context.options.regions),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

 private:
  void run(const std::stop_token& stop) {
    watches_ = handover_.take_over(writer_);
    if (context_.options.steering_limit_ppm > 0)  // The last daemon may have left a dropout of UTC open.
      log("", {{events::Fact::Kind::kSynced, {{id_, true, 1}, "bound_proved", utc_now()}}});
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stop.stop_requested()) {
      look();
      point_to_logs();
      writer_.write();
      stopped.wait_for(lock, stop, kPeriod, [] { return false; });
    }
    look();
  }

  // The tool names a host by its regions, and has to find the logs from there, with or without a daemon.
  void point_to_logs() const try {
    const fs::path link = events::logs_folder(context_.options.regions);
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
    writer_.collect();
    const std::vector<GuestView> before = std::exchange(guests_, context_.monitored());
    if (!has_tidied_ ||
        !std::ranges::equal(before, guests_, [](const GuestView& one, const GuestView& other) {
          return one.name == other.name && one.region == other.region;
        }))
      follow_guests(before);
    for (const GuestView& guest : guests_) {
      const auto look = events::Look::at(guest.region->as<transport::GuestRegion>());
      events::Watch& watch = watches_[guest.name];
      log(guest.name, guest.deleted ? watch.observe_deleted(look) : watch.observe(look));
      writer_.add_sighting(guest.name, look.sighting(guest.deleted));
    }
    // A guest may have left in a dropout, before this daemon's time.
    if (platform::is_ready(tidying_)) {
      for (const std::string& guest : tidying_.get()) {
        if (!has_swept_ && !watches_.contains(guest)) log(guest, events::Watch().found_gone(utc_now()));
      }
      has_swept_ = true;
    }
    copy_utc_dropouts();
    handover_.keep(watches_, writer_);
  }

  void copy_utc_dropouts() {
    const UtcDropouts all = context_.utc_dropouts();
    const UtcDropouts copied = std::exchange(utc_dropouts_, all);
    for (std::uint64_t age = std::min(all.count, all.recent.size()); age-- > 0;) {
      const std::uint64_t number = all.count - age;
      const UtcDropout& dropout = all.numbered(number);
      if (number <= copied.count && dropout.length == copied.numbered(number).length) continue;
      events::Incident incident{{id_, true, number}, std::string(dropout.cause_name()), dropout.began_utc};
      if (dropout.length != kUnbounded) incident.length = dropout.length;
      log("", {{events::Fact::Kind::kTold, incident}});
    }
  }

  void follow_guests(const std::vector<GuestView>& before) {
    std::set<std::string> present;
    std::set<const platform::Mapping*> regions;
    for (const GuestView& guest : guests_) {
      present.insert(guest.name);
      regions.insert(guest.region.get());
    }
    // A guest may have had a fault since the last look, so its region is read once more before it is let go.
    for (const GuestView& left : before) {
      if (regions.contains(left.region.get())) continue;
      const auto look = events::Look::at(left.region->as<transport::GuestRegion>());
      events::Watch& watch = watches_[left.name];
      log(left.name, present.contains(left.name) ? watch.region_replaced(look) : watch.region_gone(look));
      writer_.add_sighting(left.name, {look.now.utc, look.sighting().account});
    }
    for (auto& [name, watch] : watches_) {
      if (!present.contains(name)) log(name, watch.found_gone(utc_now()));
    }
    std::erase_if(watches_, [&](const auto& watch) { return !present.contains(watch.first); });

    if (!tidying_.valid())
      tidying_ = platform::run_detached([logs = logs_, present] { return tidy_logs(logs, present); });
    has_tidied_ |= tidying_.valid();
  }

  void log(const std::string& guest, const std::vector<events::Fact>& facts) {
    for (const events::Fact& fact : facts) writer_.add(guest, describe(fact));
  }

  const ServiceContext& context_;
  fs::path logs_;
  events::Writer writer_;
  events::Handover handover_;
  events::Watches watches_;
  std::vector<GuestView> guests_;  // At the last look.
  std::future<std::vector<std::string>> tidying_;
  bool has_tidied_ = false;  // The tool takes a missing folder for lost logs.
  bool has_swept_ = false;
  std::uint64_t id_ = random_word();  // Each daemon counts the dropouts of UTC from 1.
  UtcDropouts utc_dropouts_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Service> start_event_log(const ServiceContext& context) {
  return std::make_unique<EventLog>(context);
}

}  // namespace cotime::host
