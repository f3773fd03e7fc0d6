#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "common/base/errors.h"
#include "monitor/standby.h"
#include "protocol/regions/ownership.h"
#include "tools/cli/apart.h"
#include "tools/cli/causes.h"
#include "tools/cli/commands.h"
#include "tools/cli/event_logs.h"
#include "tools/cli/period.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

struct EventsArguments {
  Subject subject;
  fs::path state;
  std::string guest;
  std::string since;
  std::string until;
  std::string at;
  std::int64_t last = 20;
  bool exchanges = false;
  bool utc = false;
  bool json = false;
};

// A question about a period gets the whole answer.
std::size_t most_events(const Command& command, const EventsArguments& arguments) {
  if (arguments.last < 0) throw BadInput("--last must not be negative");
  const bool whole_period = !command.given("--last") && (command.given("--at") || command.given("--since"));
  return arguments.last == 0 || whole_period ? SIZE_MAX : static_cast<std::size_t>(arguments.last);
}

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

std::string length_text(const json& event) {
  if (event.at("goes_on") == true) return "goes on";
  return event.at("length_ns").is_null() ? "unknown" : span(event, "length_ns");
}

std::string host_events_text(const json& events) {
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

// Throws, with a line for each stretch, unless there is none.
void require_watched(events::History history, const events::Question& question) {
  std::string text;
  const auto add = [&](const events::Periods& gaps, const std::string& whose) {
    for (const auto& [since, until] : gaps) {
      text += fmt::format("\n  {} to {}{}{}",
                          since == Nanos::min() ? "the beginning" : utc_text(since.count(), 3),
                          utc_text(until.count(), 3), whose.empty() ? "" : "  ", whose);
    }
  };
  if (history.claims.empty()) history.claims[""];
  for (auto& [guest, claims] : history.claims) {
    claims.push_back(question.future());
    add(unaccounted(claims, question.window(), !history.events.empty()), printable(guest));
  }
  if (text.empty()) add(history.unknown_guests, "(the list of guests)");
  if (!text.empty()) {
    throw std::runtime_error(
        "the log cannot speak for these stretches, which nobody watched, whose lines are lost, or which "
        "`cotime audit` doubts for another reason:" +
        text);
  }
}

// The standby counts the dropouts of UTC, but only a daemon logs them.
void require_logged_utc(const fs::path& regions, const events::Question& question) {
  if (regions.empty()) return;
  const monitor::Standby standby = monitor::probe_standby(regions, regions::daemon_of(regions), 0);
  if (standby.in_charge && question.asked_at - question.window().until < standby.duty.daemon_silent)
    throw std::runtime_error(
        "only the standby serves, and its dropouts are not listed until the daemon is back");
}

int show_events(const Command& command, const EventsArguments& arguments) {
  const Nanos now = utc_now();
  const events::Question question{period_of(command, arguments.since, arguments.until, now,
                                            command.given("--at") ? around(arguments.at, now) : Period{}),
                                  most_events(command, arguments), now};
  const Logs logs(command, arguments.subject, arguments.state);
  if (logs.is_host && arguments.exchanges)
    throw BadInput("the exchanges are in the guest's own log; run `cotime events --exchanges` there");
  if (arguments.utc && (!logs.is_host || !arguments.guest.empty()))
    throw BadInput("the dropouts of UTC are a host's; ask there, and name no guest");
  events::History history = arguments.utc ? logs.read_utc(question) : logs.read(arguments.guest, question);
  if (!arguments.guest.empty() && history.claims.empty())
    throw BadInput("no guest \"" + arguments.guest + "\" has a region or an event log");

  json listed = json::array();
  for (json& event : std::span(history.events).last(std::min(question.last, history.events.size()))) {
    if (logs.is_host) event["utc"] = utc_text(event.at("began_utc_ns"));
    listed.push_back(std::move(event));
  }
  if (arguments.json) {
    print_json(listed);
  } else if (!logs.is_host) {
    for (const json& event : listed)
      fmt::print("{}", guest_event_text(printable(event), arguments.exchanges));
  } else if (!listed.empty()) {
    fmt::print("{}", host_events_text(printable(listed)));
  }
  logs.require_found();
  if (arguments.utc) {
    require_logged_utc(logs.regions, question);
    return kExitFine;
  }
  if (question.names_a_period()) require_watched(std::move(history), question);
  if (logs.is_host && !arguments.json && listed.empty()) {
    fmt::print("{}\n", question.names_a_period()
                           ? "No dropouts."
                           : "The log is empty. To learn whether a period was watched, give --since.");
  }
  return kExitFine;
}

}  // namespace

void add_events_command(Command& tool) {
  Command command =
      tool.subcommand("events", "On a host, list its guests' dropouts; in a guest, its changes of status");
  auto& arguments = command.arguments<EventsArguments>();
  arguments.subject.declare(command);
  command.option("guest,--guest", arguments.guest, "On a host, only this guest")
      .option("--at", arguments.at,
              "Only within five minutes of this time, such as 03:12 (UTC) or 03:12+01:00")
      .option("--since", arguments.since, "Only from this time, or from this long ago, such as 90m")
      .option("--until", arguments.until, "Only up to this time")
      .option("--state", arguments.state, "The daemon's or agent's state folder, if it cannot be asked")
      .option("--last", arguments.last, "How many events to show, or 0 for all")
      .flag("--exchanges", arguments.exchanges, "In a guest, also show the exchanges that led up to each")
      .flag("--utc", arguments.utc, "On a host, list the dropouts of UTC and TAI instead")
      .json(arguments.json)
      .runs([command, &arguments] { return run_in_child([&] { return show_events(command, arguments); }); });
}

}  // namespace cotime::cli
