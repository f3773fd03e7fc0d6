#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <span>

#include "common/base/errors.h"
#include "tools/cli/apart.h"
#include "tools/cli/causes.h"
#include "tools/cli/commands.h"
#include "tools/cli/event_logs.h"
#include "tools/cli/period.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

using events::Verdict;
using nlohmann::json;

struct AuditArguments {
  Subject subject;
  std::vector<std::filesystem::path> states;
  std::string guest;
  std::string since;
  std::string until;
  bool json = false;
};

constexpr std::array kVerdicts{Verdict::kGood, Verdict::kUnknown, Verdict::kBad};
constexpr std::size_t kListedAmongMany = 20;

events::History gather_claims(const Command& command, const AuditArguments& arguments,
                              const events::Question& question) {
  if (arguments.states.size() > 1 && command.given("--regions"))
    throw BadInput("--regions belongs to one host, so give at most one --state with it");
  events::History all;
  for (const auto& state :
       arguments.states.empty() ? std::vector<std::filesystem::path>(1) : arguments.states) {
    const Logs logs(command, arguments.subject, state);
    logs.require_found();
    events::History history = logs.read(arguments.guest, question);
    for (auto& [guest, claims] : history.claims) {
      std::ranges::move(all.claims[guest], std::back_inserter(claims));
      all.claims[guest] = std::move(claims);
    }
    std::ranges::copy(history.unknown_guests, std::back_inserter(all.unknown_guests));
  }
  if (all.claims.empty()) all.claims[arguments.guest];
  all.unknown_guests = merged(std::move(all.unknown_guests));
  return all;
}

json describe_audit(const std::vector<events::Part>& parts, std::size_t most_listed) {
  json guest{{"causes", json::object()}, {"unlisted", parts.size() - std::min(parts.size(), most_listed)}};
  std::map<Verdict, Nanos> totals;
  std::map<std::string_view, std::size_t> causes;
  for (const auto& [period, verdict, cause] : parts) {
    totals[verdict] += period.until - period.since + Nanos{1};
    if (!cause.empty()) ++causes[cause];
  }
  for (const Verdict verdict : kVerdicts)
    guest[fmt::format("{}_ns", name(verdict))] = totals[verdict].count();
  for (const auto& [cause, count] : causes) guest["causes"][cause] = count;
  for (const auto& [period, verdict, cause] : std::span(parts).last(std::min(parts.size(), most_listed))) {
    guest["stretches"].push_back({{"since_utc_ns", period.since.count()},
                                  {"until_utc_ns", period.until.count()},
                                  {"verdict", name(verdict)},
                                  {"cause", cause.empty() ? json() : json(cause)}});
  }
  return guest;
}

std::string stretches_text(const json& guest) {
  std::vector<Row> rows{{"FROM", "UNTIL", "LENGTH", "VERDICT", "CAUSE"}};
  for (const json& stretch : guest.at("stretches")) {
    const std::int64_t since = stretch.at("since_utc_ns");
    const std::int64_t until = stretch.at("until_utc_ns");
    rows.push_back(
        {utc_text(since, 3), utc_text(until, 3), span_text(until - since + 1), stretch.at("verdict")});
    if (const auto* const cause = stretch.at("cause").get_ptr<const std::string*>())
      rows.back().push_back(fmt::format("{}: {}", *cause, advice_for(*cause).meaning));
  }
  return table(rows);
}

std::string totals_text(const json& guests) {
  std::vector<Row> rows{{"GUEST", "VERDICT", "GOOD", "BAD", "UNKNOWN", "CAUSES"}};
  for (const json& guest : guests) {
    rows.push_back({guest.at("guest"), guest.at("verdict"), span(guest, "good_ns"), span(guest, "bad_ns"),
                    span(guest, "unknown_ns"), printable(counts_text(guest.at("causes")))});
  }
  return table(rows);
}

int audit(const Command& command, const AuditArguments& arguments) {
  const Nanos now = utc_now();
  const events::Question question{period_of(command, arguments.since, arguments.until, now), 0, now};
  const events::Period window = question.window();
  auto [lines, guests, unknown_guests] = gather_claims(command, arguments, question);

  Verdict worst = unknown_guests.empty() ? Verdict::kGood : Verdict::kUnknown;
  json answer{{"since_utc_ns", window.since.count()}, {"until_utc_ns", window.until.count()}};
  answer["unknown_guests"] = json::array();
  for (const auto& [since, until] : unknown_guests)
    answer["unknown_guests"].push_back({{"since_utc_ns", since.count()}, {"until_utc_ns", until.count()}});
  for (auto& [guest, claims] : guests) {
    claims.push_back(question.future());
    const std::vector<events::Part> parts = judge(claims, window);
    const Verdict verdict = std::ranges::max(parts, {}, &events::Part::verdict).verdict;
    worst = std::max(worst, verdict);
    answer["guests"]
        .emplace_back(describe_audit(parts, guests.size() == 1 ? SIZE_MAX : kListedAmongMany))
        .update({{"guest", guest}, {"verdict", name(verdict)}});
  }
  answer["verdict"] = name(worst);

  constexpr std::array kMeanings{"SYNCED throughout, and no reading was found wrong",
                                 "no fault is known, but part of this time is not known to be good",
                                 "part of this time was not SYNCED, or was found wrong"};
  if (arguments.json) {
    print_json(answer);
  } else {
    const json shown = printable(answer.at("guests"));
    if (guests.size() == 1 && !guests.contains(arguments.guest))
      fmt::print("Guest {}\n", shown.at(0).at("guest").get<std::string>());
    fmt::print("{}\n", guests.size() == 1 ? stretches_text(shown.at(0)) : totals_text(shown));
    for (const auto& [since, until] : unknown_guests) {
      fmt::print("From {} to {} the host may have had guests that its logs lack.\n",
                 utc_text(since.count(), 3), utc_text(until.count(), 3));
    }
    fmt::print("{}: {}\n", name(worst), kMeanings.at(static_cast<std::size_t>(worst)));
  }
  return std::array{kExitFine, kExitCannotRun, kExitCheckFailed}.at(static_cast<std::size_t>(worst));
}

}  // namespace

void add_audit_command(Command& tool) {
  Command command = tool.subcommand(
      "audit", "Say whether a guest's time was good (exit 0), bad (1) or unknown (3) in a past window");
  auto& arguments = command.arguments<AuditArguments>();
  arguments.subject.declare(command);
  command.option("guest,--guest", arguments.guest, "On a host, only this guest")
      .option("--since", arguments.since,
              "From this time, such as 03:12 (UTC), or from this long ago, such as 90m")
      .required()
      .option("--until", arguments.until, "Up to this time; by default, now")
      .option("--state", arguments.states,
              "The daemon's or agent's state folder. Give each host's to follow a VM that moved")
      .json(arguments.json)
      .runs([command, &arguments] { return run_in_child([&] { return audit(command, arguments); }); });
}

}  // namespace cotime::cli
