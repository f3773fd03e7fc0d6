#include "cli/guest_events.h"

#include <fmt/format.h>

#include <map>
#include <utility>

#include "base/time.h"
#include "cli/causes.h"
#include "cli/text.h"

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

}  // namespace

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

std::string guest_event_text(const json& event, bool with_exchanges) {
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
}

}  // namespace cotime::cli
