#include "tools/cli/cell_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "monitor/describe.h"
#include "protocol/records/translation.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

using nlohmann::json;
using enum Grade;

constexpr const char* kCell = "cell";

std::string fix_by_setting(std::string_view line) {
  return fmt::format(
      "On every host of the cell, put `{}` in /etc/cotime/host.conf.d/cell.toml, and run `systemctl restart "
      "cotime-host`.",
      line);
}

Finding check_cells_limit(const json& clock, const json& survey) {
  if (clock.at("limit") == "none")
    return {kCell, kBroken, "steering_limit_ppm is not set", fix_by_setting("steering_limit_ppm = 10")};
  const std::string limit = fmt::format("steering_limit_ppm is {:g}", clock.value("steering_limit_ppm", 0.0));
  const auto bound = survey.value("translation_error_ns", kUnbounded.count());
  if (clock.at("limit") == "suspended" || bound <= kSyncedLimit.count()) return {kCell, kOk, limit};
  return {kCell, kBroken,
          fmt::format("TAI is not SYNCED, since its bound is {}; {}", span_text(bound), limit),
          "Each ppm of that limit adds about 10 ns to the bound, so lower it if it is over 30. Otherwise see "
          "whether the guest's own bound is near 1 us, or `cotime events --utc` on the host shows stalls."};
}

constexpr const char* kGentler =
    "In the host's chrony.conf, set maxslewrate to under half of steering_limit_ppm, let makestep apply only "
    "to the first updates, and restart chronyd.";

// chronyd's settings show a breach before it comes, but only on the host.
std::optional<Finding> fault_in_settings(const json& chronyd, double limit_ppm) {
  if (chronyd.contains("unread")) {
    return Finding{kCell, kBroken, "the settings of the running chronyd cannot be read",
                   "Run the doctor as root, on the host itself. `chronyd -p` must accept chronyd's file."};
  }
  if (chronyd.at("steps") == true)
    return Finding{kCell, kBroken, "chronyd's makestep may step the clock at any time", kGentler};
  const double slew_ppm = chronyd.at("maxslewrate_ppm");
  if (limit_ppm == 0 || 2 * slew_ppm < limit_ppm) return std::nullopt;
  return Finding{kCell, kBroken, fmt::format("chronyd's maxslewrate of {:g} ppm is too high", slew_ppm),
                 kGentler};
}

Finding check_cells_steering(const json& clock, const json& chronyds) {
  const double limit_ppm = clock.value("steering_limit_ppm", 0.0);
  for (const json& chronyd : chronyds) {
    if (const auto fault = fault_in_settings(chronyd, limit_ppm)) return *fault;
  }
  if (clock.at("limit") == "suspended") {
    return {
        kCell, kBroken,
        "the host's time daemon has yet to settle, has stepped the clock, or has steered it beyond the limit",
        fmt::format("If it has only just started, wait three minutes. {} If that is done already, the "
                    "network's jitter may be the cause. Then set minpoll and maxpoll to 2 on its server "
                    "line, so that chronyd polls every 4 s. With linuxptp, set steering_limit_ppm to twice "
                    "the spread of `freq` in its log over 10 s.",
                    kGentler)};
  }
  if (limit_ppm == 0) return {kCell, kUnknown, "the time daemon has no limit to keep to"};
  const std::string kept = fmt::format(
      "the time daemon keeps to the limit, after {} steps and {} breaches since "
      "the host's boot",
      clock.at("steps").dump(), clock.at("breaches").dump());
  return {kCell, kOk, chronyds.empty() ? kept + "; its settings were not read" : kept};
}

// Behind a time server, the estimate also holds that server's own distance, which all its hosts share.
Finding check_cells_source(const json& clock) {
  const json source = clock.value("source", json{{"state", "unknown"}, {"program", "none"}});
  if (source.at("state") != "following") {
    return {kCell, kBroken, "the host is not known to follow a source: " + monitor::source_text(source),
            "See that chronyd or ptp4l runs on the host and reaches the cell's time source, and that "
            "cotime-host's setting time_source lets the daemon ask it."};
  }
  const auto estimate = clock.value("/quality/unproved_error_ns"_json_pointer, kUnbounded.count());
  const bool has_grandmaster = clock.contains("/quality/grandmaster"_json_pointer);
  if (clock.at("synchronized") == false || (has_grandmaster && estimate == kUnbounded.count())) {
    return {kCell, kBroken, "no time daemon that can be asked keeps the host's clock",
            "chronyd needs `rtcsync`. If ptp4l steers a network card, phc2sys or chronyd must copy that."};
  }
  constexpr std::int64_t kSlewsFor = 500'000;  // Times the offset, at 2 ppm.
  constexpr std::int64_t kFarthest = kUnbounded.count() / kSlewsFor;
  const std::int64_t distance = std::abs(std::clamp(
      has_grandmaster ? estimate : source.at("offset_ns").get<std::int64_t>(), -kFarthest, kFarthest));
  const std::string detail = fmt::format("the host is about {} from its source", span_text(distance));
  if (distance <= records::kNearItsSource.count()) return {kCell, kOk, detail};
  return {
      kCell, kBroken, detail,
      fmt::format("At 2 ppm, chronyd needs {} to slew that away. If that is too long, stop this host's "
                  "axes and run `chronyc makestep`. If the offset comes and goes, the network's jitter is "
                  "too large.",
                  span_text(distance * kSlewsFor))};
}

Finding check_cells_tai(const json& clock) {
  if (clock.at("tai_offset_s") == 0)
    return {kCell, kBroken, "the TAI offset is unset",
            "Give the host's chronyd `leapsectz right/UTC`, or from chrony 4.6 on `leapseclist`. With "
            "linuxptp, the grandmaster must announce the offset."};
  return {kCell, kOk, "the TAI offset is " + clock.at("tai_offset_s").dump() + " s"};
}

Finding check_cells_consent(const json& daemon) {
  if (daemon.at("may_change_epoch") == true) return {kCell, kOk, "may_change_epoch is set"};
  return {kCell, kBroken, "may_change_epoch is not set",
          "A VM that is moved to this host may have to wait for `cotime new-epoch`. " +
              fix_by_setting("may_change_epoch = true")};
}

Finding check_cells_programs(const json& survey) {
  if (!survey.contains("runs"))
    return {kCell, kUnknown, "a program's timescale can be seen only in its guest"};
  std::vector<std::int64_t> astray;
  for (const json& run : survey.at("runs")) {
    if (run.at("on_reference") == true) astray.push_back(run.at("pid"));
  }
  if (!astray.empty()) {
    return {kCell, kBroken,
            fmt::format("`cotime run` (process {}) has no --timescale tai", fmt::join(astray, ", ")),
            "Start it with `--timescale tai`. Its ticks now count from its own host's boot."};
  }
  const std::string unseen =
      "a program that calls libcotime cannot be seen, and must open its cycle on COTIME_TAI";
  if (survey.at("runs").empty()) return {kCell, kUnknown, "no `cotime run` is in sight; " + unseen};
  return {kCell, kOk, "each `cotime run` in sight is on TAI or UTC; " + unseen};
}

}  // namespace

std::vector<Finding> check_cell(const json& survey) {
  const json daemon = survey.value("daemon", json::object());
  if (!survey.contains("host_clock") || is_outdated(survey.at("host_clock")) ||
      !daemon.contains("may_change_epoch")) {
    return {{kCell, kBroken, "the host's settings show only while the daemon serves a guest",
             "Mend any other link that is broken. On a host with no guest, start a VM or move one there."},
            check_cells_programs(survey)};
  }
  const json& clock = survey.at("host_clock");
  return {check_cells_limit(clock, survey),
          check_cells_source(clock),
          check_cells_steering(clock, survey.value("chronyds", json::array())),
          check_cells_tai(clock),
          check_cells_consent(daemon),
          check_cells_programs(survey)};
}

Finding mention_cell(const std::vector<Finding>& checked) {
  std::vector<std::string> lacks;
  for (const Finding& finding : checked) {
    if (finding.grade == kBroken) lacks.push_back(finding.detail);
  }
  if (lacks.empty()) return {kCell, kOk, "nothing in sight is missing for a cell of several hosts"};
  return {kCell, kOk, fmt::format("only if axes span hosts (see --cell): {}", fmt::join(lacks, "; "))};
}

}  // namespace cotime::cli
