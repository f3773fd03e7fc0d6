#include "tools/cli/top/fleet.h"

#include <algorithm>

#include "common/base/errors.h"
#include "monitor/condition.h"
#include "tools/cli/survey.h"

namespace cotime::top {
namespace {

using nlohmann::json;

std::string why_not_synced(const Host& host, const Guest& guest) {
  if (guest.needs_new_epoch) return "needs new-epoch";
  if (host.reference_is_broken) return "reference is broken";
  if (host.daemon_is_down && !(host.standby_serves && guest.served)) return "daemon is down";
  if (guest.unvouched) return "pauses are not marked";
  if (guest.marked) return "paused or moved";
  if (guest.unserved > monitor::kRiddenOut) return "daemon does not answer";
  if (guest.overdue > monitor::kRiddenOut) return "agent lacks CPU";
  return guest.cause.empty() ? "not yet within 1 us" : guest.cause;
}

Guest guest_of_survey(const json& facts) {
  const auto span = [&](const char* key) { return Nanos{facts.value(key, std::int64_t{0})}; };
  return {.name = facts.value("name", "this guest"),
          .status = facts.at("status"),
          .version = facts.value("version", ""),
          .cause = facts.value("/last_unplanned_dropout/goes_on"_json_pointer, false)
                       ? facts.value("/last_unplanned_dropout/cause"_json_pointer, "")
                       : "",
          .margin = span("holdover_margin_ns"),
          .coasting = span("coasting_ns"),
          .overdue = span("overdue_ns"),
          .unserved = span("unserved_ns"),
          .dropouts = facts.contains("dropouts")
                          ? std::optional<std::uint64_t>{facts.at("dropouts").get<std::uint64_t>()}
                          : std::nullopt,
          .marked = facts.value("marked", false),
          .unvouched = !facts.value("has_marker", true),
          .needs_new_epoch = facts.value("needs_new_epoch", false),
          .old_page_in_use = facts.contains("old_page_in_use"),
          .served = facts.value("served", true)};
}

json text_or_null(const std::string& text) { return text.empty() ? json() : json(text); }

std::string server_of(const Host& host) {
  if (host.standby_serves) return "standby";
  return host.daemon_is_down || !host.problem.empty() ? "" : "daemon";
}

json describe_guest(const Host& host, const Guest& guest) {
  return {{"name", guest.name},
          {"status", guest.status},
          {"synced", guest.is_synced()},
          {"why", text_or_null(why(host, guest))},
          {"holdover_margin_ns", guest.margin.count()},
          {"coasting_ns", guest.coasting.count()},
          {"dropouts", guest.dropouts ? json(*guest.dropouts) : json()},
          {"version", text_or_null(guest.version)}};
}

}  // namespace

std::string why(const Host& host, const Guest& guest) {
  if (guest.status == "SYNCED") return guest.old_page_in_use ? "a lost page is in use" : "";
  if (guest.status == "HOLDOVER" || guest.status == "UNSYNCED") return why_not_synced(host, guest);
  if (guest.status == "stale") return guest.marked ? "paused or moved" : "agent is silent";
  if (guest.status == "garbled") return "report cannot be true";
  if (guest.status == "absent") return "no agent has run";
  return guest.is_off() ? "" : "see cotime doctor";
}

std::string warning_of(const Host& host) {
  if (host.daemon_is_down) return host.standby_serves ? "only standby serves" : "daemon is down";
  if (host.reference_is_broken) return "reference is broken";
  if (host.may_have_lost_vm) return "a VM lost its region";
  if (host.source_state == "lost") return "time source is lost";
  if (host.source_state != "following" && host.source_state != "unknown") return "cannot ask time daemon";
  const bool lacks_nothing = host.standby.empty() || host.standby == "ready" || host.standby == "unused";
  return lacks_nothing ? "" : "standby is " + host.standby;
}

Host host_of_survey(const json& survey) {
  const std::string reference = survey.value("/daemon/reference"_json_pointer, "unknown");
  Host host{.name = "this host",
            .daemon_is_down = !survey.value("/daemon/serving"_json_pointer, true),
            .standby_serves = cli::is_served_by_standby(survey),
            .standby = survey.value("/standby/state"_json_pointer, ""),
            .reference_is_broken = reference != "fine" && reference != "unknown",
            .source_state = survey.value("/host_clock/source/state"_json_pointer, "unknown")};
  for (const json& guest : survey.at("side") == "host" ? survey.at("guests") : json::array({survey}))
    host.guests.push_back(guest_of_survey(guest));
  return host;
}

json describe(const std::vector<Host>& hosts) {
  json described = json::array();
  for (const Host& host : hosts) {
    json guests = json::array();
    for (const Guest& guest : host.guests) guests.push_back(describe_guest(host, guest));
    described.push_back({{"name", host.name},
                         {"answered", host.problem.empty()},
                         {"problem", text_or_null(host.problem)},
                         {"warning", text_or_null(warning_of(host))},
                         {"version", text_or_null(host.version)},
                         {"served_by", text_or_null(server_of(host))},
                         {"standby", text_or_null(host.standby)},
                         {"guests", std::move(guests)}});
  }
  return {{"hosts", std::move(described)}};
}

int exit_code_for(const std::vector<Host>& hosts) {
  if (std::ranges::any_of(hosts, [](const Host& host) { return !host.problem.empty(); }))
    return kExitCannotRun;
  const auto is_fine = [](const Host& host) {
    return !host.may_have_lost_vm && std::ranges::all_of(host.guests, [](const Guest& guest) {
      return guest.is_synced() || guest.is_off();
    });
  };
  return std::ranges::all_of(hosts, is_fine) ? kExitFine : kExitCheckFailed;
}

}  // namespace cotime::top
