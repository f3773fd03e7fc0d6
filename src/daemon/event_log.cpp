#include "daemon/event_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>
#include <utility>

#include "common/platform/detached.h"
#include "common/platform/file_facts.h"
#include "common/platform/held_folder.h"
#include "protocol/regions/allow_list.h"
#include "protocol/regions/entries.h"
#include "storage/events/files.h"
#include "storage/events/guest_count.h"
#include "storage/events/handover.h"
#include "storage/events/ledger.h"
#include "storage/events/verdict.h"

namespace cotime::host {
namespace {

namespace fs = std::filesystem;

constexpr auto kPaceOfRecords = std::chrono::milliseconds{3500};  // Every fourth poll.
constexpr std::size_t kMostBytesForAGuest = std::size_t{256} << 10;
constexpr std::ptrdiff_t kMostWaitingFacts = 512;  // A dropout gives up to four.
// At a boot of the host, all of its guests seem to have left.
constexpr std::size_t kMostLogs = transport::kMaxGuests + 256;
constexpr int kPollsToATidying = 4;

void log_facts(const fs::path& log, const events::Writer::Texts& entries) {
  std::vector<events::Fact> facts;
  for (const std::string& entry : entries) {
    if (auto fact = events::fact_in(nlohmann::json::parse(entry))) facts.push_back(std::move(*fact));
  }
  std::optional<std::vector<events::Incident>> logged;
  events::Periods proved;
  try {
    logged = events::read_incidents(log, 0);
    proved = proved_in_last_pass(events::read_record(events::record_file(log)));
  } catch (const std::runtime_error&) {
    proved.clear();  // If it can still be written, it at worst gets again what it has already.
  }
  std::vector<std::string> lines;
  for (const auto& incident :
       events::lines_for(facts, logged.value_or(std::vector<events::Incident>{}), proved)) {
    nlohmann::json line = describe(incident);
    line["logged_utc_ns"] = incident.logged_utc.count();
    lines.push_back(line.dump());
  }
  if (!lines.empty() || !logged) events::append_events(log, lines, kMostBytesForAGuest);
}

struct KeptLogs {
  std::map<std::string, std::uint64_t> imprints;
  // Since the tidying before. After a restore, they may not say that a guest has left, or is SYNCED again.
  std::vector<std::string> changed;
  std::string error;
};

bool was_ever_synced(const fs::path& log) try {
  return fs::exists(log / "events.jsonl") ||
         std::ranges::count(events::read_record(events::record_file(log)), events::Stretch::Kind::kSynced,
                            &events::Stretch::kind) > 0;
} catch (const std::runtime_error&) {
  return true;
}

// Makes the folder of logs, and deletes those of all but the last guests to leave.
KeptLogs tidy_logs(const fs::path& logs, const std::set<std::string>& present, const KeptLogs& before) try {
  regions::create_folder(logs);
  KeptLogs kept;
  const auto has_changed = [&](const std::string& guest, std::initializer_list<fs::path> files) {
    std::uint64_t& fingerprint = kept.imprints[guest];
    for (const fs::path& file : files) fingerprint += platform::imprint_of(platform::facts_of(file));
    return !before.imprints.contains(guest) || before.imprints.at(guest) != fingerprint;
  };
  std::vector<std::pair<fs::file_time_type, std::string>> departed;
  for (const std::string& guest : events::logged_guests(logs)) {
    const fs::path log = events::log_folder(logs, guest);
    if (present.contains(guest)) {
      if (has_changed(guest, {log / "events.jsonl"}) && kept.imprints[guest] != 0)
        kept.changed.push_back(guest);
      continue;
    }
    std::error_code never_written;
    departed.emplace_back(std::max(fs::last_write_time(log / "events.jsonl", never_written),
                                   fs::last_write_time(events::record_file(log), never_written)),
                          guest);
  }
  std::ranges::sort(departed, std::greater{});
  for (const auto& [date, guest] : departed) {
    const fs::path log = events::log_folder(logs, guest);
    if (kept.imprints.size() >= kMostLogs) {
      platform::in_held_folder(log, [](const fs::path& held) { fs::remove_all(held); });
      continue;
    }
    if (has_changed(guest, {log / "events.jsonl", events::record_file(log)}) && was_ever_synced(log))
      kept.changed.push_back(guest);
  }
  return kept;
} catch (const std::exception& error) {
  if (before.error != error.what()) spdlog::warn("cannot read the event log: {}", error.what());
  return {.error = error.what()};
}

std::set<std::string> names_in(const std::vector<GuestView>& guests) {
  std::set<std::string> names;
  std::ranges::transform(guests, std::inserter(names, names.end()), &GuestView::name);
  return names;
}

// Appends those of `more` whose regions are new.
void add_regions(std::vector<GuestView>& guests, std::vector<GuestView> more) {
  if (more.empty()) return;
  std::set<const platform::Mapping*> known;
  for (const GuestView& guest : guests) known.insert(guest.region.get());
  std::erase_if(more, [&](const GuestView& guest) { return known.contains(guest.region.get()); });
  std::ranges::move(more, std::back_inserter(guests));
}

// What has no guest's name is the host's own: the dropouts of UTC, and the guest count.
events::Writer::Disk disk_of(const fs::path& logs) {
  return {[logs](const auto& guest, const auto& facts) { log_facts(events::log_folder(logs, guest), facts); },
          [logs](const auto& guest) {
            return guest.empty() ? events::guest_count_file(logs)
                                 : events::record_file(events::log_folder(logs, guest));
          },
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

  // A guest may come and go between two polls.
  void guests_changed() override {
    const std::scoped_lock lock(joining_);
    add_regions(joined_, context_.guests());
  }

 private:
  void run(const std::stop_token& stop) {
    watches_ = handover_.take_over(writer_);
    timescales_ = handover_.last_timescales();
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stop.stop_requested()) {
      poll();
      point_to_logs();
      writer_.write();
      stopped.wait_for(lock, stop, events::kPollPeriod, [] { return false; });
    }
    poll();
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

  void poll() {
    writer_.collect();
    timescales_.note(events::Moment::now(context_.reference));
    std::unique_lock lock(joining_);
    std::vector<GuestView> joined = std::exchange(joined_, {});
    lock.unlock();
    std::vector<GuestView> before = std::exchange(guests_, context_.monitored());
    add_regions(before, std::move(joined));
    note_arrivals(before);
    count_guests(before);
    if (polls_ == 0 || called_ - polled_ >= 2 * events::kPollPeriod) {
      for (auto& [name, watch] : watches_) watch.note_gap(utc_now());
    }
    if (polls_ == 0 || !std::ranges::equal(before, guests_, {}, &GuestView::region, &GuestView::region))
      follow_guests(before);
    for (const GuestView& guest : guests_) {
      auto snapshot = snapshot_of(guest);
      snapshot.now.boot.guest_came = arrivals_[guest.name];
      events::Watch& watch = watches_[guest.name];
      log(guest.name, guest.deleted ? watch.observe_deleted(snapshot) : watch.observe(snapshot));
      writer_.add_sample(guest.name, snapshot.sample(guest.deleted));
    }
    tidy();
    copy_utc_dropouts();
    handover_.keep(watches_, writer_, timescales_);
  }

  [[nodiscard]] events::GuestSnapshot snapshot_of(const GuestView& guest) const {
    auto snapshot = events::GuestSnapshot::at(guest.region->as<transport::GuestRegion>());
    if (snapshot.condition.report)
      snapshot.on_reports_timescale = timescales_.time_on(snapshot.condition.report->epoch, snapshot.now);
    // Until a guest has reported here, a region with another host's report is as good as blank.
    const auto watch = watches_.find(guest.name);
    if (guest.deleted || (watch != watches_.end() && watch->second.has_had_a_report())) return snapshot;
    const bool was_synced_here = watch != watches_.end() && watch->second.last_synced();
    if (context_.has_loaded_report(guest) || (!was_synced_here && snapshot.was_synced_elsewhere()))
      snapshot.condition = {};
    return snapshot;
  }

  // A region may have been made a little before the poll that missed it, or long before this daemon began.
  void note_arrivals(std::vector<GuestView> since_last_poll) {
    const Nanos missed = utc_now() - (read_clock(CLOCK_BOOTTIME) - std::exchange(polled_, called_));
    const Nanos started = utc_now() - (read_clock(CLOCK_BOOTTIME) - context_.found.at);
    add_regions(since_last_poll, guests_);
    std::optional<regions::ListedFiles> listed;
    for (const GuestView& guest : since_last_poll) {
      if (guest.deleted || arrivals_.contains(guest.name)) continue;
      const Nanos made = platform::birth_of(guest.region->path());
      arrivals_[guest.name] = made;
      if (!listed) listed.emplace(context_.options.regions);
      if (listed->has_lost_one_of(guest.region->path())) continue;  // Its applications may never have left.
      const bool is_dated = polls_ == 0 || made != Nanos{};
      writer_.add_sample(guest.name, {.utc = is_dated ? std::min(made, missed) : missed,
                                      .is_arrival = true,
                                      .away_since = polls_ > 0 ? started : Nanos::max()});
    }
  }

  // `since_last_poll` has all that were there at any time since then.
  void count_guests(const std::vector<GuestView>& since_last_poll) {
    std::set<std::string_view> names;
    const auto count_with = [&](const std::vector<GuestView>& guests) {
      for (const GuestView& guest : guests) names.insert(guest.name);
      return names.size() + (context_.may_have_more() ? 1 : 0);
    };
    const std::size_t present = count_with(guests_);
    const Nanos last_call = std::exchange(called_, read_clock(CLOCK_BOOTTIME));
    const Nanos now = utc_now();
    const Nanos gap = read_clock(CLOCK_BOOTTIME) - last_call;
    const std::size_t all = count_with(since_last_poll);
    if (polls_ == 0)
      writer_.add_sample("",
                         events::count_sample_by_folder({context_.found.unchanged_since, now - gap}, all));
    // A daemon that was held up may have missed a guest.
    if (gap < 2 * events::kPollPeriod)
      writer_.add_sample("", events::count_sample({now - gap - events::kDatingError, now}, all));
    const Nanos unchanged_since = events::unchanged_since(context_.options.regions);
    writer_.add_sample("", events::count_sample_by_folder({unchanged_since, now}, present));
    // After a crash, the next daemon can make up only for the time since the folder's last change.
    if (unchanged_since > now - 2 * gap) writer_.hurry("");
  }

  void tidy() {
    if (platform::is_ready(tidying_)) kept_ = tidying_.get();
    for (const std::string& guest : std::exchange(kept_.changed, {})) {
      if (watches_.contains(guest)) {
        watches_[guest].log_has_changed();
      } else {
        log(guest, {events::not_on_the_host(utc_now())});
      }
    }
    if (polls_++ % kPollsToATidying != 0 || tidying_.valid()) return;
    tidying_ = platform::run_detached([logs = logs_, present = names_in(guests_), before = kept_] {
      return tidy_logs(logs, present, before);
    });
  }

  void copy_utc_dropouts() {
    const UtcDropouts all = context_.utc_dropouts();
    const UtcDropouts copied = std::exchange(utc_dropouts_, all);
    // An earlier count may have left a dropout open.
    if (all.first_daemon != copied.first_daemon && context_.options.steering_limit_ppm > 0)
      log("", {{events::Fact::Kind::kSynced,
                {{all.first_daemon, true, all.count + 1}, "bound_proved", utc_now()}}});
    for (std::uint64_t age = std::min(all.count, all.recent.size()); age-- > 0;) {
      const std::uint64_t number = all.count - age;
      const UtcDropout& dropout = all.numbered(number);
      if (number <= copied.count && dropout.length == copied.numbered(number).length) continue;
      events::Incident incident{
          {all.first_daemon, true, number}, std::string(dropout.cause_name()), dropout.began_utc};
      if (dropout.length != kUnbounded) {
        incident.length = dropout.length;
        incident.ended_by = dropout.ended_utc;
      }
      log("", {{events::Fact::Kind::kTold, incident}});
    }
  }

  void follow_guests(const std::vector<GuestView>& before) {
    const std::set<std::string> present = names_in(guests_);
    std::set<const platform::Mapping*> regions;
    for (const GuestView& guest : guests_) regions.insert(guest.region.get());
    // A guest may have had a fault since the last poll, so its region is read once more before it is let go.
    for (const GuestView& left : before) {
      if (regions.contains(left.region.get())) continue;
      const auto snapshot = snapshot_of(left);
      events::Watch& watch = watches_[left.name];
      log(left.name,
          present.contains(left.name) ? watch.region_replaced(snapshot) : watch.region_gone(snapshot));
      if (snapshot.condition.report) {
        writer_.add_sample(left.name, {.utc = snapshot.now.utc,
                                       .account = snapshot.sample().account,
                                       .boot = snapshot.now.boot,
                                       .has_left = !present.contains(left.name)});
      }
    }
    for (auto& [name, watch] : watches_) {
      if (!present.contains(name)) log(name, watch.found_gone(utc_now()));
    }
    std::erase_if(arrivals_, [&](const auto& guest) { return !present.contains(guest.first); });
    std::erase_if(watches_, [&](const auto& watch) { return !present.contains(watch.first); });
  }

  void log(const std::string& guest, const std::vector<events::Fact>& facts) {
    for (const events::Fact& fact : facts) writer_.add(guest, describe(fact));
  }

  const ServiceContext& context_;
  fs::path logs_;
  events::Writer writer_;
  events::Handover handover_;
  events::Watches watches_;
  events::Timescales timescales_;
  std::vector<GuestView> guests_;  // At the last poll.
  std::mutex joining_;
  std::vector<GuestView> joined_ = context_.guests();  // All that were there at any change since.
  std::uint64_t polls_ = 0;
  Nanos called_ = context_.found.at;  // The guest count, by CLOCK_BOOTTIME.
  Nanos polled_ = called_;            // The call before that.
  std::map<std::string, Nanos> arrivals_;
  std::future<KeptLogs> tidying_;
  KeptLogs kept_;
  UtcDropouts utc_dropouts_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Service> start_event_log(const ServiceContext& context) {
  return std::make_unique<EventLog>(context);
}

}  // namespace cotime::host
