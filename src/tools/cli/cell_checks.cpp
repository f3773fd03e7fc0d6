#include "tools/cli/cell_checks.h"

#include <fmt/format.h>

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

Finding check_cells_limit(const json& clock) {
  if (clock.at("limit") == "none")
    return {kCell, kBroken, "steering_limit_ppm is not set", fix_by_setting("steering_limit_ppm = 10")};
  return {kCell, kOk, fmt::format("steering_limit_ppm is {:g}", clock.value("steering_limit_ppm", 0.0))};
}

// chronyd's settings show a breach before it comes, but only on the host.
Finding check_cells_steering(const json& clock, const json& chronyd) {
  const std::string gentler =
      "In the host's chrony.conf, set maxslewrate to under half of steering_limit_ppm, let makestep apply "
      "only to the first updates, and restart chronyd.";
  const double limit_ppm = clock.value("steering_limit_ppm", 0.0);
  if (chronyd.value("steps", false))
    return {kCell, kBroken, "chronyd's makestep may step the clock at any time", gentler};
  if (const double slew_ppm = chronyd.value("maxslewrate_ppm", 0.0);
      limit_ppm > 0 && 2 * slew_ppm >= limit_ppm)
    return {kCell, kBroken, fmt::format("chronyd's maxslewrate of {:g} ppm is too high", slew_ppm), gentler};
  if (clock.at("limit") == "suspended") {
    return {
        kCell, kBroken, "the host's time daemon has stepped the clock, or steered it beyond the limit",
        "If it has only just started, wait a minute. " + gentler +
            " If that is done already, the network's jitter may be the cause. Then set minpoll and maxpoll "
            "to 2 on its server line, so that chronyd polls every 4 s."};
  }
  if (clock.at("synchronized") == false)
    return {kCell, kBroken, "no time daemon keeps the host's clock",
            "See that its time daemon reaches the cell's time source. chronyd also needs `rtcsync`."};
  if (limit_ppm == 0) return {kCell, kUnknown, "the time daemon has no limit to keep to"};
  const std::string kept = fmt::format(
      "the time daemon keeps to the limit, after {} steps and {} breaches since "
      "the host's boot",
      clock.at("steps").dump(), clock.at("breaches").dump());
  return {kCell, kOk, chronyd.empty() ? kept + "; its settings were not read" : kept};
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
  return {check_cells_limit(clock), check_cells_steering(clock, survey.value("chronyd", json::object())),
          check_cells_tai(clock), check_cells_consent(daemon), check_cells_programs(survey)};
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
