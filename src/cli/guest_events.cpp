#include "cli/guest_events.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/time.h"
#include "cli/causes.h"
#include "cli/text.h"
#include "monitor/event_files.h"
#include "monitor/incident.h"

namespace cotime::cli {
namespace {

using nlohmann::json;

std::string exchanges_text(const json& exchanges) {
  std::vector<Row> rows{{"  ", "PATH", "HOST TIME", "ROUND TRIP", "RESIDENCE TO HOST", "TO GUEST"}};
  for (const json& exchange : exchanges) {
    const auto field = [&](const char* key) { return exchange.at(key).get<std::int64_t>(); };
    const Int128 round_trip = Int128{field("t2")} - field("t3") - field("t1") + field("t4") -
                              field("residence_to_host_ns") - field("residence_to_guest_ns");
    rows.push_back({"", exchange.at("path"), seconds_text(field("t4")),
                    span_text(static_cast<std::int64_t>(round_trip)), span(exchange, "residence_to_host_ns"),
                    span(exchange, "residence_to_guest_ns")});
  }
  return table(rows);
}

// An event's `tally` counts the starts and ends of dropouts, and the wrong stretches, since the guest booted.
// So a gap shows what is missing, whichever agent lost it. This gives the event after each gap a `lost`.
void note_lost_events(std::vector<json>& events) {
  std::map<json, const json*> last_of_guest;  // Guests may share a log.
  bool after_untallied = false;
  for (json& event : events) {
    // An earlier release wrote no tally, and named no guest.
    if (!event.value("tally", json()).is_number_unsigned()) {
      last_of_guest.clear();
      after_untallied = true;
      continue;
    }
    const json* const previous = std::exchange(last_of_guest[event.value("guest", json())], &event);
    if (previous == nullptr && after_untallied) continue;
    const bool same_boot =
        previous != nullptr && previous->value("boot", json()) == event.value("boot", json());
    const std::uint64_t expected = (same_boot ? previous->at("tally").get<std::uint64_t>() : 0) +
                                   (event.contains("began_ns") || event.contains("length_ns") ? 1 : 0);
    if (const std::uint64_t tally = event.at("tally");
        tally > expected && event.value("lost", json(0)) < tally - expected)
      event["lost"] = tally - expected;
  }
}

// Empty if the line has no such number. Any number leaves room for sums.
std::optional<Int128> number_in(const json& event, const char* key) {
  const json value = event.value(key, json());
  return value.is_number_integer() ? std::optional{Int128{value.get<std::int64_t>()}} : std::nullopt;
}

std::string guest_of(const json& event) {
  const json name = event.value("guest", json());
  return name.is_string() ? name.get<std::string>() : "";
}

// A line is written after its round, and may tell of what began long before that round.
Nanos earliest_start(const json& event, Int128 logged) {
  constexpr Nanos kUsualAge = std::chrono::seconds{1};  // Releases up to 0.5.0 did not note it.
  const auto began = number_in(event, "began_ns");
  const Int128 lead = began ? number_in(event, "time_ns").value_or(*began) - *began
                            : number_in(event, "length_ns").value_or(0);
  const Int128 start = logged - number_in(event, "age_ns").value_or(kUsualAge.count()) - lead;
  return Nanos{static_cast<std::int64_t>(std::clamp(start, Int128{INT64_MIN}, logged))};
}

// The time of which each line speaks. One that leaves the guest outside SYNCED speaks until the next SYNCED,
// and one that tells of lost lines speaks for all the time since the line before it.
std::vector<Period> periods_of(const std::vector<json>& events, Holes& holes) {
  struct Thread {
    Nanos last_logged = Nanos::min();
    std::vector<std::size_t> open;
  };
  std::map<std::string, Thread> guests;
  std::vector<Period> periods(events.size());
  for (std::size_t i = 0; i < events.size(); ++i) {
    const auto date = number_in(events[i], "logged_utc_ns");
    if (!date) continue;
    const Nanos logged{static_cast<std::int64_t>(*date)};
    const std::string name = guest_of(events[i]);
    Thread& guest = guests[name];
    periods[i].since = earliest_start(events[i], *date);
    if (events[i].contains("lost")) {
      periods[i].since = std::min(periods[i].since, guest.last_logged);
      holes[name].push_back({periods[i].since, logged});
    }
    guest.last_logged = logged;
    guest.open.push_back(i);
    if (events[i].value("to", json()) != "SYNCED") continue;
    // Releases up to 0.4.0 named no guest.
    for (Thread* const ended : {&guest, &guests[""]}) {
      for (const std::size_t line : std::exchange(ended->open, {})) periods[line].until = logged;
    }
  }
  return periods;
}

}  // namespace

Answer guest_events(const std::filesystem::path& state, const std::optional<std::string>& name,
                    const Question& question) {
  Records records;
  for (const std::string& guest : name ? std::vector{*name} : monitor::covered_guests(state))
    records[guest] = monitor::coverage_file(state, guest);
  await_records(records, question);

  std::vector<json> events = monitor::read_events(state);
  if (std::ranges::any_of(events, [](const json& line) { return monitor::incident_in(line).has_value(); }))
    throw std::runtime_error(state.string() + " has one of the daemon's logs; name its state folder");
  if (name)
    std::erase_if(events, [&](const json& event) { return event.value("guest", json(*name)) != *name; });
  note_lost_events(events);
  Holes holes;
  const std::vector<Period> periods = periods_of(events, holes);
  for (const auto& [guest, file] : records) {
    if (name || was_watched(file, question.period)) holes[guest];
  }

  std::vector<json> kept;
  for (std::size_t i = 0; i < events.size(); ++i) {
    if (periods[i].overlaps(question.period)) kept.push_back(std::move(events[i]));
  }
  if (question.last < kept.size())
    kept.erase(kept.begin(), kept.end() - static_cast<std::ptrdiff_t>(question.last));
  return {kept, find_unwatched(records, holes, question)};
}

std::string guest_event_text(const json& event, bool with_exchanges) try {
  const json& from = event.at("from");
  const std::string cause = event.at("cause");
  std::string text =
      fmt::format("{}  {:>20}  {:>8} -> {:8}  {}: {}", utc_text(event.at("logged_utc_ns"), 0),
                  seconds_text(event.at("time_ns")), from.is_null() ? "" : from.get<std::string>(),
                  event.at("to").get<std::string>(), cause, advice_for(cause).meaning);
  if (event.contains("began_ns")) text += ", from " + seconds_text(event.at("began_ns"));
  if (event.contains("length_ns")) text += " (it lasted " + span(event, "length_ns") + ")";
  if (event.contains("lost")) text += " (" + event.at("lost").dump() + " earlier events were lost)";
  text += '\n';
  if (with_exchanges && !event.at("exchanges").empty()) text += exchanges_text(event.at("exchanges"));
  return text;
} catch (const json::exception&) {
  return "(a damaged event)\n";
}

}  // namespace cotime::cli
