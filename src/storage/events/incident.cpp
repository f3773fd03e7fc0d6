#include "storage/events/incident.h"

#include <algorithm>
#include <map>
#include <set>

#include "storage/events/files.h"

namespace cotime::events {
namespace {

using nlohmann::json;

// A year of a full host has a million lines. Building a document of each would take twice as long.
class LineReader final : public json::json_sax_t {
 public:
  [[nodiscard]] std::optional<Incident> take() {
    if (!boot_ || !number_ || !began_ || !has_length_ || incident_.cause.empty()) return std::nullopt;
    incident_.key = {*boot_, incident_.cause != kWrongCause, *number_, incident_.key.repeat};
    incident_.began_utc = incident_.ended_by ? *began_ : std::min(*began_, logged_.value_or(Nanos::max()));
    incident_.logged_utc = logged_.value_or(Nanos{});
    return std::move(incident_);
  }

  bool number_unsigned(std::uint64_t value) override {
    const std::string_view key = key_;
    const Nanos time{static_cast<std::int64_t>(value)};
    if (key == "boot") boot_ = value;
    if (key == "number") number_ = value;
    if (key == "repeat") incident_.key.repeat = value;
    if (key == "missed") incident_.missed = value;
    if (key == "began_utc_ns") began_ = time;
    if (key == "logged_utc_ns") logged_ = time;
    if (key == "ended_by_utc_ns") incident_.ended_by = time;
    if (key == "length_ns") incident_.length = time;
    return null();
  }
  bool number_integer(std::int64_t value) override {
    return number_unsigned(static_cast<std::uint64_t>(value));
  }
  bool null() override {
    has_length_ |= std::string_view(key_) == "length_ns";
    return true;
  }
  bool string(std::string& value) override {
    if (std::string_view(key_) == "cause") incident_.cause = value;
    return true;
  }
  bool key(std::string& name) override {
    key_.swap(name);
    return true;
  }
  bool start_object(std::size_t /*size*/) override { return key_.empty(); }
  bool end_object() override { return true; }
  bool boolean(bool /*value*/) override { return true; }

  // No line has these.
  bool number_float(double /*value*/, const std::string& /*text*/) override { return false; }
  bool binary(json::binary_t& /*value*/) override { return false; }
  bool start_array(std::size_t /*size*/) override { return false; }
  bool end_array() override { return false; }
  bool parse_error(std::size_t /*at*/, const std::string& /*token*/,
                   const json::exception& /*error*/) override {
    return false;
  }

 private:
  std::string key_;
  Incident incident_;
  std::optional<std::uint64_t> boot_, number_;
  std::optional<Nanos> began_, logged_;
  bool has_length_ = false;
};

}  // namespace

std::optional<Incident> incident_in(std::string_view line) {
  LineReader reader;
  return json::sax_parse(line, &reader) ? reader.take() : std::nullopt;
}

json describe(const Incident& incident) {
  json line{{"boot", incident.key.boot},
            {"number", incident.key.number},
            {"cause", incident.cause},
            {"began_utc_ns", incident.began_utc.count()},
            {"length_ns", incident.length ? json(incident.length->count()) : json()}};
  if (incident.ended_by) line["ended_by_utc_ns"] = incident.ended_by->count();
  if (incident.key.repeat > 0) line["repeat"] = incident.key.repeat;
  if (incident.missed > 0) line["missed"] = incident.missed;
  return line;
}

std::vector<Incident> standing(const std::vector<Incident>& lines) {
  std::vector<Incident> incidents;
  std::map<Incident::Key, std::size_t> places;
  for (const Incident& line : lines) {
    const auto [place, is_new] = places.try_emplace(line.key, incidents.size());
    Incident& incident =
        is_new ? incidents.emplace_back(Incident{.logged_utc = line.began_utc}) : incidents[place->second];
    // A dropout that ended unseen is known to have lasted only until the line before.
    const bool ended_unseen = line.ended_by && !line.length && !is_absence(line.cause);
    const Nanos seen = ended_unseen ? incident.logged_utc : line.logged_utc;
    incident = line;
    incident.logged_utc = seen;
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
  std::vector<Incident> lines;
  read_back(folder, [&](std::string_view text) {
    auto incident = incident_in(text);
    if (!incident) return false;
    const Incident& line = lines.emplace_back(std::move(*incident));
    if (line.cause != kWithdrawn && (last != SIZE_MAX || seen.size() <= kOpenToChange)) seen.insert(line.key);
    // Whatever was last written before `since` had ended by then.
    return seen.size() > kOpenToChange && (seen.size() - kOpenToChange > last || line.logged_utc < since);
  });
  std::ranges::reverse(lines);
  return lines;
}

}  // namespace cotime::events
