#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "base/default_paths.h"
#include "base/errors.h"
#include "base/kernel_clocks.h"
#include "cli/commands.h"
#include "cli/guest_events.h"
#include "cli/host_events.h"
#include "cli/period.h"
#include "cli/survey.h"
#include "cli/text.h"
#include "control/control.h"
#include "monitor/incident.h"
#include "platform/detached.h"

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
  bool json = false;
};

Period period_of(const Command& command, const EventsArguments& arguments, Nanos now) {
  constexpr Nanos kAround = std::chrono::minutes{5};
  // Of a day, minute or second that has begun, only the part up to now is meant.
  const auto end_of = [now](const std::string& text) {
    const Nanos last = parse_moment(text, now, End::kLast);
    return parse_moment(text, now) <= now ? std::min(last, now) : last;
  };
  Period period;
  if (command.given("--at")) {
    const Nanos moment = parse_moment(arguments.at, now);
    const Nanos last = parse_moment(arguments.at, now, End::kLast);
    // The margin is not the user's choice, so it takes in neither the future nor another day than was named.
    const Nanos margin = last - moment < kAround ? kAround : Nanos{};
    period = {moment - margin, std::max(std::min(moment + margin, now), end_of(arguments.at))};
  }
  if (command.given("--since")) period.since = parse_moment(arguments.since, now);
  if (command.given("--until")) period.until = end_of(arguments.until);
  if (period.since > period.until)
    throw BadInput(fmt::format("the period would start at {}, after its end at {}",
                               utc_text(period.since.count(), 0), utc_text(period.until.count(), 0)));
  return period;
}

// A question about a period gets the whole answer.
std::size_t most_events(const Command& command, const EventsArguments& arguments) {
  if (arguments.last < 0) throw BadInput("--last must not be negative");
  const bool whole_period = !command.given("--last") && (command.given("--at") || command.given("--since"));
  return arguments.last == 0 || whole_period ? SIZE_MAX : static_cast<std::size_t>(arguments.last);
}

// Runs work that reads a state disk, and gives up on a disk that hangs. The work must own all that it uses.
template <class Work>
auto from_disk(Work work) {
  constexpr int kPatienceSeconds = 10;
  auto result = platform::run_detached(std::move(work));
  if (!result.valid()) throw std::runtime_error("cannot start a thread");
  // Long logs may take any time, as long as the work goes on.
  constexpr Nanos kLeastWork = std::chrono::milliseconds{1};
  const auto worked = [] {
    return read_clock(CLOCK_PROCESS_CPUTIME_ID) - read_clock(CLOCK_THREAD_CPUTIME_ID);
  };
  Nanos before = worked();
  for (int idle = 0; result.wait_for(std::chrono::seconds{1}) != std::future_status::ready;) {
    idle = worked() - before < kLeastWork ? idle + 1 : 0;
    if (idle == 0) before = worked();
    if (idle == kPatienceSeconds)
      throw std::runtime_error(fmt::format("the disk that has the logs has not answered for {} s", idle));
  }
  return result.get();
}

bool is_folder(const fs::path& path) {
  return from_disk([path] { return fs::is_directory(path); });
}

bool has_log(const fs::path& state) {
  return from_disk(
      [state] { return fs::exists(state / "events.jsonl") || fs::exists(state / "events.1.jsonl"); });
}

fs::path agents_state(const fs::path& clock) {
  try {
    return control::call(clock, {{"command", "state-folder"}}).get<std::string>();
  } catch (const control::Unreachable& error) {
    if (clock == kDefaultClockPage && has_log(kDefaultGuestState)) return kDefaultGuestState;
    throw std::runtime_error(std::string(error.what()) + "; name its state folder with --state");
  }
}

// Guests that are processes may share a state folder. An agent that cannot give its name gets the whole log.
std::optional<std::string> agents_name(const fs::path& clock) try {
  return control::call(clock, {{"command", "name"}}).get<std::string>();
} catch (const std::runtime_error&) {
  return std::nullopt;
}

void show_guests_log(const EventsArguments& arguments, const Question& question) {
  if (!arguments.guest.empty())
    throw BadInput("a guest is named only on a host; give --regions, or the daemon's --state");
  const fs::path state = arguments.state.empty() ? agents_state(arguments.subject.clock()) : arguments.state;
  if (!arguments.state.empty() && !has_log(state))
    throw std::runtime_error(state.string() +
                             " has no event log, or none yet; name the daemon's or the agent's state folder");
  const auto name = arguments.state.empty() ? agents_name(arguments.subject.clock()) : std::nullopt;
  const Answer answer = from_disk([=] { return guest_events(state, name, question); });
  if (arguments.json) {
    print_json(answer.events);
  } else {
    for (const json& event : answer.events)
      fmt::print("{}", guest_event_text(printable(event), arguments.exchanges));
  }
  require_watched(answer.unwatched);
}

void show_hosts_log(const Command& command, const EventsArguments& arguments, const Question& question) {
  if (arguments.exchanges)
    throw BadInput("the exchanges are in the guest's own log; run `cotime events --exchanges` there");
  const fs::path regions =
      arguments.state.empty() || command.given("--regions") ? arguments.subject.regions() : "";
  fs::path logs = monitor::logs_folder(arguments.state.empty() ? regions : arguments.state);
  // The daemon's link to its logs goes with the regions, at a reboot.
  if (!is_folder(logs) && arguments.state.empty() && !command.given("--regions"))
    logs = monitor::logs_folder(kDefaultHostState);
  const Answer answer =
      from_disk([=, guest = arguments.guest] { return host_events(logs, regions, guest, question); });
  const bool whole = is_folder(logs);
  if (arguments.json) {
    print_json(answer.events);
  } else if (!answer.events.empty()) {
    fmt::print("{}", host_events_text(printable(answer.events)));
  } else if (whole && answer.unwatched.empty()) {
    fmt::print("{}\n", question.names_a_period()
                           ? "No dropouts."
                           : "The log is empty. To learn whether a period was watched, give --since.");
  }
  if (!whole)
    throw std::runtime_error("the daemon's logs are not at " + logs.string() +
                             ", so dropouts may be missing; name its state folder with --state");
  require_watched(answer.unwatched);
}

int show_events(const Command& command, const EventsArguments& arguments) {
  const Nanos now = utc_now();
  const Question question{period_of(command, arguments, now), most_events(command, arguments), now};
  if (!arguments.state.empty() && !is_folder(arguments.state))
    throw BadInput(arguments.state.string() + " is not a folder");
  if (arguments.state.empty() ? arguments.subject.is_host(command)
                              : is_folder(monitor::logs_folder(arguments.state))) {
    show_hosts_log(command, arguments, question);
  } else {
    show_guests_log(arguments, question);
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
      .json(arguments.json)
      .runs([command, &arguments] { return show_events(command, arguments); });
}

}  // namespace cotime::cli
