#include "cli/host_events.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <span>

#include "base/errors.h"
#include "base/kernel_clocks.h"
#include "cli/causes.h"
#include "cli/text.h"
#include "monitor/incident_watch.h"
#include "regions/regions.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;
using monitor::Incident;
using nlohmann::json;
using transport::GuestRegion;
using Logs = std::map<std::string, std::vector<Incident>>;

// The daemon logs once a second, and not at all while it is dead, which is the likeliest cause of a dropout.
void add_what_the_region_shows(std::vector<Incident>& logged, const fs::path& path) try {
  const auto mapping = regions::map_region<GuestRegion>(path, platform::Access::kRead);
  const auto& region = mapping.as<GuestRegion>();
  const monitor::HostMoment now{utc_now(), monitor::reference_now(region)};
  if (!now.reference) return;
  const auto news =
      monitor::IncidentWatch(logged).observe(monitor::condition_of(region, false, now.reference), now);
  logged.insert(logged.end(), news.begin(), news.end());
  logged = monitor::standing(logged);
} catch (const std::runtime_error&) {
  return;  // It has no region that can be read, so its log is all there is.
}

Records records_of(const fs::path& folder, const fs::path& regions, const std::string& wanted) {
  std::vector<std::string> guests = monitor::logged_guests(folder);
  if (!regions.empty()) std::ranges::copy(regions::guest_names(regions), std::back_inserter(guests));
  Records records;
  for (const std::string& guest : guests) {
    if (wanted.empty() || guest == wanted)
      records[guest] = monitor::coverage_file(monitor::log_folder(folder, guest));
  }
  if (!wanted.empty() && records.empty())
    throw BadInput("no guest \"" + wanted + "\" has a region or an event log");
  return records;
}

Logs read_logs(const fs::path& folder, const fs::path& regions, const Records& records, std::size_t last,
               Nanos since) {
  Logs logs;
  for (const auto& record : records) logs[record.first];
  const auto read = [&](const std::string& guest, std::size_t most, Nanos from) {
    auto incidents = monitor::read_incidents(monitor::log_folder(folder, guest), most, from);
    if (!regions.empty()) add_what_the_region_shows(incidents, regions::guest_path(regions, guest));
    monitor::count_gaps(incidents);
    return incidents;
  };
  const auto seems_to_follow_a_gap = [](const Incident& incident) {
    return !incident.key.is_dropout && incident.missed > 0;
  };
  for (auto& [guest, incidents] : logs) {
    incidents = read(guest, last, since);
    // Wrong stretches are rare, so the one before may lie further back than was read.
    if (std::ranges::any_of(incidents, seems_to_follow_a_gap))
      incidents = read(guest, SIZE_MAX, Nanos::min());
  }
  return logs;
}

struct Listed {
  const std::string* guest;
  const Incident* incident;
  Nanos earliest_start;  // Its own, or that of any that are missing before it.
  Int128 latest_end;
  bool goes_on;
};

// The one before it in its own count, or else the last of another boot, is the latest that is known to be
// older.
Nanos earliest_start(std::span<const Incident> earlier, const Incident& incident) {
  if (incident.missed == 0) return incident.began_utc;
  for (std::size_t i = earlier.size(); i-- > 0;) {
    if (earlier[i].key.boot != incident.key.boot || earlier[i].key.is_dropout == incident.key.is_dropout)
      return std::min(earlier[i].began_utc, incident.began_utc);
  }
  return Nanos::min();
}

// `has_left` is known from the regions, whether or not a daemon has logged it.
void list(std::vector<Listed>& entries, const std::string& guest, const std::vector<Incident>& incidents,
          bool has_left) {
  for (auto incident = incidents.begin(); incident != incidents.end(); ++incident) {
    const auto next = std::find_if(incident + 1, incidents.end(),
                                   [](const Incident& later) { return later.key.is_dropout; });
    const bool is_last = next == incidents.end();
    const Nanos next_began = is_last ? Nanos::max() : std::max(next->began_utc, incident->began_utc);
    const bool needs_a_region =
        !monitor::is_absence(incident->cause) && incident->cause != monitor::kRegionDeleted;
    entries.push_back({.guest = &guest,
                       .incident = &*incident,
                       .earliest_start = earliest_start({incidents.begin(), incident}, *incident),
                       .latest_end = incident->length
                                         ? Int128{incident->began_utc.count()} + incident->length->count()
                                         : next_began.count(),
                       .goes_on = !incident->length && is_last && !(has_left && needs_a_region)});
  }
}

bool overlaps(const Listed& entry, const Period& period) {
  return entry.earliest_start <= period.until && entry.latest_end >= period.since.count();
}

std::string length_text(const json& event) {
  if (event.at("goes_on") == true) return "goes on";
  return event.at("length_ns").is_null() ? "unknown" : span(event, "length_ns");
}

}  // namespace

Answer host_events(const fs::path& logs, const fs::path& regions, const std::string& guest,
                   const Question& question) {
  const Records records = records_of(logs, regions, guest);
  await_records(records, question);
  const Period& period = question.period;
  const Logs read =
      read_logs(logs, regions, records, question.names_a_period() ? SIZE_MAX : question.last, period.since);
  std::vector<Listed> entries;
  Holes holes;
  for (const auto& [name, incidents] : read) {
    std::error_code no_access;
    const bool has_left =
        !regions.empty() &&
        fs::symlink_status(regions::guest_path(regions, name), no_access).type() == fs::file_type::not_found;
    list(entries, name, incidents, has_left);
    // The host is not asked about a guest that was away all the time, unless by its name.
    if (!guest.empty() || (!regions.empty() && !has_left) || was_watched(records.at(name), period))
      holes[name];
  }
  std::erase_if(entries, [&](const Listed& entry) { return !overlaps(entry, period); });
  for (const Listed& entry : entries) {
    if (entry.incident->missed > 0)
      holes[*entry.guest].push_back({entry.earliest_start, entry.incident->began_utc});
  }
  std::ranges::stable_sort(entries, {}, [](const Listed& entry) { return entry.incident->began_utc; });

  std::vector<json> events;
  for (const Listed& entry : std::span(entries).last(std::min(question.last, entries.size()))) {
    events.push_back(describe(*entry.incident));
    events.back().update({{"guest", *entry.guest},
                          {"utc", utc_text(entry.incident->began_utc.count())},
                          {"planned", monitor::is_planned(entry.incident->cause)},
                          {"goes_on", entry.goes_on}});
  }
  return {events, find_unwatched(records, holes, question)};
}

std::string host_events_text(const std::vector<json>& events) {
  std::vector<Row> rows{{"UTC", "GUEST", "LENGTH", "CAUSE"}};
  for (const json& event : events) {
    const std::string cause = event.at("cause");
    rows.push_back({utc_text(event.at("began_utc_ns"), 3), event.at("guest"), length_text(event),
                    fmt::format("{}{}: {}{}", cause, event.at("planned") == true ? " (planned)" : "",
                                advice_for(cause).meaning,
                                event.contains("missed")
                                    ? " (after " + event.at("missed").dump() + " that are not in the log)"
                                    : "")});
  }
  return table(rows);
}

}  // namespace cotime::cli
