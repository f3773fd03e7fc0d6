#include "tools/cli/utc_checks.h"

#include <fmt/format.h>

#include <chrono>

#include "common/base/time.h"
#include "monitor/describe.h"
#include "tools/cli/guest_checks.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

using nlohmann::json;
using enum Grade;

constexpr std::string_view kLeapSettings =
    "`leapseclist /usr/share/zoneinfo/leap-seconds.list`, or before chrony 4.6 `leapsectz right/UTC`";

// The feed can be in order while chronyd follows another source, or slews for a minute.
Finding compare_system_clock(const json& guest, const std::string& socket) {
  const json& feed = guest.at("chrony");
  // Well above what chronyd's own steering leaves, and well below what a lost pause does.
  constexpr Nanos kTolerated = std::chrono::microseconds{10};
  if (!feed.value("offset_ns", json()).is_number()) return {"chrony", kOk, "fed at " + socket};
  const Nanos offset{feed.at("offset_ns").get<std::int64_t>()};
  const Nanos doubt{feed.at("bound_ns").get<std::int64_t>()};
  const std::string detail =
      fmt::format("the system clock is {} {} cotime's UTC", span_text(std::chrono::abs(offset).count()),
                  offset < Nanos::zero() ? "behind" : "ahead of");
  if (std::chrono::abs(offset) - kTolerated > doubt) {
    return {"chrony", kBroken, "fed, but " + detail,
            "Use the chrony configuration that cotime ships, and see with `chronyc sources` that it follows "
            "this feed."};
  }
  // A sample cannot carry the TAI offset, so chronyd takes it from the guest's own time zone files.
  const int hosts = guest.value("/host_clock/tai_offset_s"_json_pointer, 0);
  if (const int own = feed.value("tai_offset_s", hosts); hosts != 0 && own != hosts) {
    return {
        "chrony", kWarning,
        fmt::format("fed, but CLOCK_TAI is wrong: its offset is {} s here, and {} s on the host", own, hosts),
        fmt::format("Install tzdata, and give chronyd {}.", kLeapSettings)};
  }
  return {"chrony", kOk, "fed at " + socket + "; " + detail};
}

std::string fix_for_source(const json& source) {
  const std::string state = source.at("state");
  const std::string program = source.at("program");
  if (state == "lost")
    return "See that the grandmaster or time server runs, and that the host's network reaches it.";
  if (program == "none") {
    return "cotime can ask only ptp4l and chronyd, and found neither. On the host, name its socket or port "
           "in "
           "cotime-host's setting time_source, or set that to \"off\".";
  }
  const std::string restart =
      "On the host, restart that program, or correct cotime-host's setting time_source.";
  if (program == "chronyd") {
    return restart +
           " If chrony.conf has `cmdport 0`, chronyd must keep its socket, /run/chrony/chronyd.sock, and "
           "`journalctl -u cotime-source-chronyd` shows whether cotime could use that.";
  }
  return restart + (state == "silent" ? " A ptp4l that wants signed requests ignores cotime's."
                                      : " cotime must be allowed to use its uds_address or uds_ro_address.");
}

}  // namespace

Finding check_host_clock(const json& survey) {
  if (!survey.contains("host_clock"))
    return {"utc", kUnknown, "no daemon reports on the host's system clock"};
  const json& clock = survey.at("host_clock");
  if (is_outdated(clock)) return {"utc", kUnknown, "the host's system clock is " + host_clock_text(clock)};
  std::vector<Problem> problems;
  if (const std::string state = clock.value("/source/state"_json_pointer, "unknown");
      state != "unknown" && state != "following") {
    problems.push_back(
        {"the host's " + monitor::source_text(clock.at("source")), fix_for_source(clock.at("source"))});
  }
  // A plant that uses only the reference has nothing more to mend here.
  if (clock.at("limit") == "none" && survey.value("/chrony/state"_json_pointer, "off") == "off")
    return warn_of("utc", problems,
                   "no bound of 1 us is asked for; the host's system clock is " + host_clock_text(clock));
  if (clock.at("limit") == "suspended") {
    problems.push_back(
        {fmt::format("the host's system clock has yet to settle on its source, or has stepped or broken "
                     "steering_limit_ppm = "
                     "{:g}, so UTC and TAI are not SYNCED",
                     clock.value("steering_limit_ppm", 0.0)),
         "On the host, keep the time daemon from stepping the clock (chrony: no makestep). With the "
         "reference raw, also keep its slews under half of steering_limit_ppm (chrony: "
         "maxslewrate), or raise that limit, to 30 at most. After a boot, wait until the time daemon has "
         "reached its source. If it is meant to have none, set time_source to \"off\"."});
  }
  if (clock.at("synchronized") == false) {
    problems.push_back(
        {"the host's system clock follows nothing, so its UTC may be any amount off",
         "On the host, see that the time daemon runs and has its source or grandmaster. chronyd tells the "
         "kernel its state only with rtcsync."});
  }
  if (clock.at("tai_offset_s") == 0) {
    problems.push_back(
        {"the host's TAI offset is unset, so there is no TAI",
         "On the host, give chrony " + std::string(kLeapSettings) +
             ". linuxptp sets the offset only if "
             "the grandmaster announces currentUtcOffsetValid and timeTraceable: set those there, "
             "or run `ntptime -T 37` on the host at each boot."});
  }
  Finding finding = warn_of("utc", problems, "the host's system clock is " + host_clock_text(clock));
  if (!problems.empty() && clock.at("leap") != 0) finding.detail += "; " + leap_text(clock);
  return finding;
}

Finding check_chrony(const json& guest, bool excused) {
  if (!guest.contains("chrony")) return unseen_without_agent("chrony");
  const json& feed = guest.at("chrony");
  const std::string socket = feed.at("socket");
  const std::string detail = feed.at("detail");
  if (feed.at("state") == "off") return {"chrony", kOk, "no feed is configured"};
  if (feed.at("state") == "feeding") return compare_system_clock(guest, socket);
  if (feed.at("state") == "waiting") return {"chrony", excused ? kAffected : kWarning, "not fed: " + detail};
  return {
      "chrony", kBroken, fmt::format("cannot send to {}: {}", socket, detail),
      fmt::format("Run chronyd with `refclock SOCK {}`, and let the agent write to that socket.", socket)};
}

}  // namespace cotime::cli
