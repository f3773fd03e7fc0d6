#include "monitor/incident.h"

#include <algorithm>
#include <map>
#include <set>

#include "monitor/event_files.h"
#include "regions/regions.h"

namespace cotime::monitor {
namespace {

using nlohmann::json;

constexpr std::string_view kPrefix = "guest-";

}  // namespace

std::optional<Incident> incident_in(const json& line) try {
  const std::string cause = line.at("cause");
  const json& length = line.at("length_ns");
  return Incident{
      .key = {line.at("boot"), cause != kFoundWrong, line.at("number"),
              line.value("repeat", std::uint64_t{0})},
      .cause = cause,
      .began_utc = Nanos{std::min(line.at("began_utc_ns").get<std::int64_t>(),
                                  line.value("logged_utc_ns", INT64_MAX))},
      .length = length.is_null() ? std::nullopt : std::optional{Nanos{length.get<std::int64_t>()}},
      .missed = line.value("missed", std::uint64_t{0})};
} catch (const json::exception&) {
  return std::nullopt;
}

json describe(const Incident& incident) {
  json line{{"boot", incident.key.boot},
            {"number", incident.key.number},
            {"cause", incident.cause},
            {"began_utc_ns", incident.began_utc.count()},
            {"length_ns", incident.length ? json(incident.length->count()) : json()}};
  if (incident.key.repeat > 0) line["repeat"] = incident.key.repeat;
  if (incident.missed > 0) line["missed"] = incident.missed;
  return line;
}

std::vector<Incident> standing(const std::vector<Incident>& lines) {
  std::vector<Incident> incidents;
  std::map<Incident::Key, std::size_t> places;
  for (const Incident& line : lines) {
    const auto [place, is_new] = places.try_emplace(line.key, incidents.size());
    (is_new ? incidents.emplace_back() : incidents[place->second]) = line;
  }
  std::erase_if(incidents, [](const Incident& incident) { return incident.cause == kWithdrawn; });
  return incidents;
}

void count_gaps(std::vector<Incident>& incidents) {
  std::map<std::pair<std::uint64_t, bool>, std::uint64_t> highest;
  for (Incident& incident : incidents) {
    std::uint64_t& before = highest[{incident.key.boot, incident.key.is_dropout}];
    if (incident.key.number <= before) continue;
    incident.missed = std::max(incident.missed, incident.key.number - before - 1);
    before = incident.key.number;
  }
}

std::vector<Incident> read_incidents(const std::filesystem::path& folder, std::size_t last, Nanos since) {
  std::set<Incident::Key> seen;
  const auto enough = [&](const json& line) {
    const auto incident = incident_in(line);
    if (incident && incident->cause != kWithdrawn) seen.insert(incident->key);
    // Whatever was last written before `since` had ended by then.
    return seen.size() > kOpenToChange &&
           (seen.size() - kOpenToChange > last || line.value("logged_utc_ns", json()) < since.count());
  };
  std::vector<Incident> lines;
  for (const json& line : read_events(folder, enough)) {
    if (auto incident = incident_in(line)) lines.push_back(std::move(*incident));
  }
  return standing(lines);
}

std::filesystem::path logs_folder(const std::filesystem::path& state_or_regions) {
  return state_or_regions / "events";
}

std::filesystem::path log_folder(const std::filesystem::path& logs, std::string_view guest) {
  return logs / std::string(kPrefix).append(guest);
}

std::vector<std::string> logged_guests(const std::filesystem::path& logs) {
  std::vector<std::string> guests;
  if (!std::filesystem::exists(logs)) return guests;
  for (const auto& entry : std::filesystem::directory_iterator(logs)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kPrefix) && regions::is_guest_name(name.substr(kPrefix.size())))
      guests.push_back(name.substr(kPrefix.size()));
  }
  std::ranges::sort(guests);
  return guests;
}

}  // namespace cotime::monitor
