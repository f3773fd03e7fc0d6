#include "tools/cli/status_text.h"

#include <fmt/format.h>

#include <algorithm>

#include "tools/cli/diagnosis.h"
#include "tools/cli/survey.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

using nlohmann::json;

std::string count(const json& facts, const char* key) {
  return facts.contains(key) ? facts.at(key).dump() : "-";
}

std::string ppm(const json& facts) {
  return facts.contains("frequency_ppb")
             ? fmt::format("{:+.3f} ppm", facts.at("frequency_ppb").get<double>() / 1000)
             : "-";
}

// What applications see comes first.
std::string status(const json& guest) {
  const std::string own = guest.at("status");
  return guest.at("synced") == true && own != "SYNCED" ? "SYNCED (" + own + ")" : own;
}

bool is_coasting(const json& guest) { return guest.value("coasting_ns", std::int64_t{0}) > 0; }

std::string margin(const json& guest) {
  if (guest.value("synced", false)) return span(guest, "holdover_margin_ns");
  return is_coasting(guest) ? "at most " + span(guest, "coasting_ns") : "-";
}

// The JSON's names for two reasons sound like faults of the agent, and "stale" is a status too.
std::string discards_text(json counts) {
  for (const auto& [name, plain] :
       {std::pair{"stale", "late reply"}, std::pair{"stalled", "slow exchange"}}) {
    counts[plain] = counts.value(name, std::uint64_t{0});
    counts.erase(name);
  }
  const std::string text = counts_text(counts);
  return text == "none" ? text : text + " (every guest has some)";
}

bool has_old_page(const json& guest) { return guest.contains("old_page_in_use"); }

// The rest of the status is that of an application which has followed to the new page.
std::string old_page_warning(const json& survey) {
  Finding finding{.link = "application", .detail = "one may still be on a lost clock page, with no bound"};
  for (const json& guest : survey.value("guests", json::array())) {
    if (has_old_page(guest)) finding.guests.push_back(guest.at("name"));
  }
  if (!has_old_page(survey) && finding.guests.empty()) return "";
  return fmt::format("WARNING {}: {}\n", finding.link, summary(finding));
}

std::string standby_line(const json& host) {
  if (!host.contains("standby")) return "";
  const json& standby = host.at("standby");
  const std::string state = is_served_by_standby(host) ? "serving" : standby.at("state").get<std::string>();
  if (standby.at("pid").is_null()) return "standby " + state + "\n";
  return fmt::format("standby {} (pid {}), with {} of the guests\n", state, standby.at("pid").dump(),
                     standby.at("guests").dump());
}

std::string host_text(const json& host) {
  const json& daemon = host.at("daemon");
  const json& guests = host.at("guests");
  const auto synced =
      std::ranges::count(guests, json(true), [](const json& guest) { return guest.at("synced"); });
  const auto coasting = std::ranges::count_if(guests, is_coasting);
  const std::string state =
      daemon.at("pid").is_null()
          ? "not running"
          : fmt::format("{} (pid {})", daemon.at("serving") == true ? "serving" : "silent",
                        daemon.at("pid").dump());
  std::vector<Row> rows{{"GUEST", "STATUS", "BOUND", "WIDEST", "DROPOUTS", "OUTSIDE", "FREQUENCY",
                         "ASYMMETRY", "ROUND TRIP", "MARGIN", "VERSION"}};
  for (const json& guest : guests) {
    rows.push_back({guest.at("name"), status(guest), span(guest, "error_ns"),
                    span(guest, "widest_recent_error_ns"), count(guest, "dropouts"),
                    span(guest, "outside_synced_ns"), ppm(guest), span(guest, "asymmetry_ns"),
                    span(guest, "round_trip_ns"), margin(guest), guest.value("version", "-")});
  }
  const std::string quality = quality_text(host.value("host_clock", json::object()));
  return fmt::format(
      "daemon {}, reference {}, {} of {} guests SYNCED{}\n{}\n{}{}{}", state,
      daemon.at("reference").get<std::string>(), synced, guests.size(),
      coasting > 0 ? fmt::format(", and {} with a silent agent may be", coasting) : "", standby_line(host),
      table(rows),
      host.contains("host_clock") ? "\nsystem clock " + host_clock_text(host.at("host_clock")) + "\n" : "",
      quality.empty() ? "" : quality + "\n");
}

void add_measurements(std::vector<Row>& rows, const json& guest) {
  const json& bound = guest.at("frequency_bound_ppb");
  const std::int64_t slew = guest.at("slew_left_ns");
  rows.push_back({"widest recent bound", span(guest, "widest_recent_error_ns")});
  rows.push_back({"oscillator",
                  guest.at("oscillator").get<std::string>() +
                      (guest.value("uses_stated_rate", false) ? ", at the rate that the host states" : "")});
  rows.push_back({"round trip", span(guest, "round_trip_ns")});
  rows.push_back({"slew", slew == 0 ? "none" : "ends in " + span_text(slew)});
  rows.push_back(
      {"frequency",
       ppm(guest) + (bound.is_number() ? fmt::format(" +/- {:.3f}", bound.get<double>() / 1000) : "")});
  rows.push_back({"asymmetry", span(guest, "asymmetry_ns")});
  rows.push_back({"rounds", count(guest, "rounds") + ", one every " + span(guest, "period_ns")});
  for (const auto& entry : guest.at("paths").items()) {
    const json& path = entry.value();
    if (path.at("exchanges") == 0) continue;
    rows.push_back(
        {entry.key(), fmt::format("{} exchanges; delay {} to the host, {} back; mean residence {}, {}",
                                  count(path, "exchanges"), span(path, "delay_to_host_ns"),
                                  span(path, "delay_to_guest_ns"), span(path, "mean_residence_to_host_ns"),
                                  span(path, "mean_residence_to_guest_ns"))});
  }
}

std::string guest_text(const json& guest) {
  std::vector<Row> rows{{"status", status(guest)}};
  if (guest.contains("reading")) {
    const json& reading = guest.at("reading");
    rows.push_back({"applications read",
                    fmt::format("{} s +/- {}, {}", seconds_text(reading.at("time_ns")),
                                span(reading, "error_ns"), reading.at("status").get<std::string>())});
    rows.push_back({"epoch", count(reading, "epoch")});
    rows.push_back({"this user is", reading.value("member", true) ? "a member" : "an observer"});
    rows.push_back({"holdover margin", margin(guest)});
  }
  if (const json server = guest.value("served_by", json()); server.is_string())
    rows.push_back({"served by", "the host's " + server.get<std::string>()});
  if (guest.contains("host_clock"))
    rows.push_back({"host's system clock", host_clock_text(guest.at("host_clock"))});
  if (const std::string quality = quality_text(guest.value("host_clock", json::object())); !quality.empty())
    rows.push_back({"its quality", quality});
  if (guest.contains("version")) rows.push_back({"agent's version", guest.at("version")});
  if (guest.contains("error_ns")) add_measurements(rows, guest);
  if (guest.contains("dropouts")) {
    rows.push_back(
        {"dropouts", count(guest, "dropouts") + ", " + span(guest, "outside_synced_ns") + " in all"});
    rows.push_back({"their causes", counts_text(guest.at("dropouts_by_cause"))});
    rows.push_back({"disruptions", count(guest, "disruptions")});
    rows.push_back({"contradictions", count(guest, "contradictions")});
    rows.push_back({"discards", discards_text(guest.at("discards"))});
  }
  if (guest.contains("chrony")) rows.push_back({"chrony feed", guest.at("chrony").at("state")});
  return table(rows);
}

}  // namespace

std::string status_text(const json& survey) {
  std::string trouble = old_page_warning(survey);
  for (const Finding& finding : diagnose(survey)) {
    if (finding.grade == Grade::kBroken)
      trouble += fmt::format("BROKEN {}: {}\n", finding.link, summary(finding));
  }
  return (survey.at("side") == "host" ? host_text(survey) : guest_text(survey)) +
         (trouble.empty() ? "" : "\n" + trouble + "Run `cotime doctor` for the fix.\n");
}

}  // namespace cotime::cli
