#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/default_paths.h"
#include "base/errors.h"
#include "base/time.h"
#include "cli/commands.h"
#include "cli/text.h"
#include "control/control.h"
#include "monitor/event_files.h"

namespace cotime::cli {
namespace {

using nlohmann::json;

struct Arguments {
  std::filesystem::path clock;
  std::filesystem::path state;
  std::int64_t last = 20;
  bool exchanges = false;
  bool json = false;
};

std::string explanation(const std::string& cause) {
  const std::map<std::string, std::string> explanations{
      {"agent_started", "an agent started"},
      {"clock_set", "the first exchanges set the clock"},
      {"bound_proved", "the bound is within 1 us again"},
      {"marker", "the hypervisor marked a frozen or jumped counter"},
      {"unmarked_pause", "the host's time revealed a pause that nobody marked"},
      {"counter_went_back", "the counter went back"},
      {"reference_broke", "the host's reference stepped, failed or changed"},
      {"host_behind", "the host's time is of another boot and far behind; waiting for `cotime new-epoch`"},
      {"new_epoch", "a new epoch began"},
      {"contradiction", "new exchanges contradicted old ones, so an assumption was false"},
      {"agent_held_up", "the agent, or its whole guest, did not run for too long"},
      {"unseen", "it happened in rounds that the log fell too far behind to see"},
      {"daemon_silent", "the daemon did not answer"},
      {"no_clean_sample", "the exchanges were too slow to prove 1 us"}};
  const auto known = explanations.find(cause);
  return known == explanations.end() ? cause : cause + ": " + known->second;
}

std::string exchanges_text(const json& exchanges) {
  std::vector<Row> rows{{"  ", "PATH", "HOST TIME", "ROUND TRIP", "RESIDENCE TO HOST", "TO GUEST"}};
  for (const json& exchange : exchanges) {
    const auto field = [&](const char* key) { return exchange.at(key).get<std::int64_t>(); };
    const Int128 round_trip = Int128{field("t2")} - field("t3") - field("t1") + field("t4") -
                              field("residence_to_host_ns") - field("residence_to_guest_ns");
    rows.push_back({"", exchange.at("path"), seconds_text(field("t4")),
                    span_text(static_cast<std::int64_t>(round_trip)),
                    span_text(field("residence_to_host_ns")), span_text(field("residence_to_guest_ns"))});
  }
  return table(rows);
}

std::string event_text(const json& event, bool with_exchanges) {
  constexpr std::size_t kToTheSecond = 19;
  const json& from = event.at("from");
  std::string text = fmt::format(
      "{}Z  {:>20}  {:>8} -> {:8}  {}{}\n", utc_text(event.at("logged_utc_ns")).substr(0, kToTheSecond),
      seconds_text(event.at("time_ns")), from.is_null() ? "" : from.get<std::string>(),
      event.at("to").get<std::string>(), explanation(event.at("cause")),
      event.contains("lost") ? " (this agent has lost " + event.at("lost").dump() + " events to its disk)"
                             : "");
  if (with_exchanges && !event.at("exchanges").empty()) text += exchanges_text(event.at("exchanges"));
  return text;
}

std::filesystem::path state_folder(const Arguments& arguments) {
  if (!arguments.state.empty()) {
    if (!std::filesystem::is_directory(arguments.state))
      throw BadInput(arguments.state.string() + " is not a folder");
    return arguments.state;
  }
  try {
    return control::call(arguments.clock, {{"command", "status"}}).at("state_folder").get<std::string>();
  } catch (const control::Unreachable& error) {
    if (arguments.clock == kDefaultClockPage && std::filesystem::is_directory(kDefaultGuestState))
      return kDefaultGuestState;
    throw std::runtime_error(std::string(error.what()) + "; name its state folder with --state");
  }
}

int show_events(const Arguments& arguments) {
  if (arguments.last < 0) throw BadInput("--last must not be negative");
  std::vector<json> events = monitor::read_events(state_folder(arguments));
  if (arguments.last > 0 && arguments.last < std::ssize(events))
    events.erase(events.begin(), events.end() - arguments.last);

  if (arguments.json) {
    print_json(events);
    return kExitFine;
  }
  for (const json& event : events) {
    try {
      fmt::print("{}", event_text(event, arguments.exchanges));
    } catch (const json::exception&) {
      fmt::print("(a damaged event)\n");
    }
  }
  return kExitFine;
}

}  // namespace

void add_events_command(Command& tool) {
  Command command = tool.subcommand("events", "List the guest's changes of status, each with its cause");
  auto& arguments = command.arguments<Arguments>();
  command.clock(arguments.clock)
      .option("--state", arguments.state, "The agent's state folder; by default the agent is asked")
      .option("--last", arguments.last, "How many events to show, or 0 for all")
      .flag("--exchanges", arguments.exchanges, "Also show the exchanges that led up to each")
      .json(arguments.json)
      .runs([&arguments] { return show_events(arguments); });
}

}  // namespace cotime::cli
