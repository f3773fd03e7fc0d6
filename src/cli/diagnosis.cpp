#include "cli/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "cli/text.h"

namespace cotime::cli {
namespace {

using nlohmann::json;
using enum Health;

bool any_broken(const std::vector<Finding>& findings) {
  return std::ranges::any_of(findings, [](const Finding& finding) { return finding.health == kBroken; });
}

bool reporting(const json& guest) { return guest.contains("error_ns"); }

Finding unknown(std::string link) { return {std::move(link), kUnknown, "cannot be seen without the agent"}; }

Finding check_reference(const json& daemon) {
  const std::string state = daemon.at("reference");
  if (state == "unreadable") {
    return {"reference", kBroken, "the daemon cannot read its reference clock",
            "On the host, restore the device that `reference` names, or the daemon's access to it."};
  }
  if (state == "stepped") {
    return {"reference", kBroken, "the reference clock has stepped",
            "Stop whatever steps the host's clock, such as chrony's makestep, or use reference = \"raw\"."};
  }
  if (state == "oversteered") {
    return {"reference", kBroken, "the reference clock is steered beyond its declared limit",
            "Lower chrony's maxslewrate on the host, raise steering_limit_ppm, or use reference = \"raw\"."};
  }
  if (state == "unknown") return {"reference", kUnknown, "no daemon reports on it"};
  return {"reference", kOk, "the daemon reads it"};
}

Finding check_daemon(const json& daemon, bool excused, const Finding& if_silent) {
  if (daemon.at("serving") == true) return {"daemon", kOk, "serving"};
  if (excused) return {"daemon", kAffected, "not serving"};
  return if_silent;
}

Finding check_region(const json& region) {
  if (region.contains("problem")) {
    return {
        "region", kBroken, region.at("problem"),
        "Stop the guests that map it and remove it. Then restart cotime-host, which makes the ring, or run "
        "`cotime provision NAME`."};
  }
  if (region.value("open_to_all", false)) {
    return {"region", kWarning, "any user of the host can write it",
            "Run chmod o-w on it, since a writer can forge a guest's time."};
  }
  return {"region", kOk, "whole, and of this release"};
}

Finding check_agent(const json& guest, bool excused) {
  const std::string status = guest.at("status");
  if (reporting(guest)) return {"agent", kOk, "reporting"};
  if (excused) return {"agent", kAffected, "not reporting"};
  const std::string restart = "In the guest, run `systemctl restart cotime-guest`";
  if (status == "garbled") {
    return {"agent", kBroken, "the report is rubbish, so something else writes the region",
            "Find what else in the guest maps the device, or reboot the guest."};
  }
  if (status == "absent") return {"agent", kBroken, "no agent has run", restart + ", and read its log."};
  return {"agent", kBroken, "silent: dead, hung, or its guest is paused or off",
          restart + ". If the guest is gone for good, remove its region on the host."};
}

Finding check_marker(const json& guest) {
  if (!guest.contains("has_marker")) return unknown("marker");
  if (guest.at("has_marker") == true) return {"marker", kOk, "a frozen counter will be noticed"};
  return {
      "marker", kWarning,
      "no marker: no vmclock, and never marked, so a pause may pass unnoticed and SYNCED may then be false",
      "Give the guest a vmclock device, or run `cotime mark NAME` on the host before each resume."};
}

// `status` is the agent's on a host, and a fresh reading's in a guest.
Finding check_clock(const json& guest, const std::string& status, bool excused) {
  if (status == "SYNCED") return {"application", kOk, "reads SYNCED"};
  const std::string reads = "reads " + status;
  if (excused || !reporting(guest)) return {"application", kAffected, reads};
  if (guest.at("needs_new_epoch") == true) {
    return {"application", kBroken, reads + ": the host's time is of another boot, and far behind",
            "When its applications can take a step back, run `cotime new-epoch` in the guest."};
  }
  constexpr std::int64_t kNoticeableNs = 100'000'000;
  if (guest.at("slew_left_ns") > kNoticeableNs) {
    return {"application", kBroken, reads + ": slewing for another " + span_text(guest.at("slew_left_ns")),
            "Wait, or reboot the guest. The clock never steps."};
  }
  if (guest.at("since_last_sample_ns") > kNoticeableNs) {
    return {"application", kBroken, reads + ": no exchange is usable",
            "See the discards in `cotime status`. For timeout, give the daemon a core of its own; for "
            "impossible, lower the declared floors."};
  }
  return {"application", kBroken, reads + ": the exchanges do not prove 1 us",
          "Put the guest's CPUs near the daemon's, use the lane, and declare any fixed delays as floors."};
}

Finding check_page(const json& guest, bool excused) {
  if (guest.contains("reading")) return check_clock(guest, guest.at("reading").at("status"), excused);
  return {
      "application", excused ? kAffected : kBroken, guest.at("page_problem"),
      excused ? "" : "Use the libcotime of the agent's release, or restart cotime-guest to renew the page."};
}

Finding check_chrony(const json& guest, bool excused) {
  if (!guest.contains("chrony")) return unknown("chrony");
  const json& feed = guest.at("chrony");
  const std::string socket = feed.at("socket");
  const std::string detail = feed.at("detail");
  if (feed.at("state") == "off") return {"chrony", kOk, "no feed is configured"};
  if (feed.at("state") == "feeding") return {"chrony", kOk, "fed at " + socket};
  if (feed.at("state") == "waiting") return {"chrony", excused ? kAffected : kWarning, "not fed: " + detail};
  return {
      "chrony", kBroken, fmt::format("cannot send to {}: {}", socket, detail),
      fmt::format("Run chronyd with `refclock SOCK {}`, and let the agent write to that socket.", socket)};
}

std::vector<Finding> diagnose_guest(const json& guest) {
  std::vector<Finding> findings{unknown("reference"), unknown("daemon"), unknown("region")};
  if (guest.contains("daemon")) {
    const Finding region = check_region(guest.at("region"));
    const Finding silent{"daemon", kBroken, "silent: dead, hung, or not serving this region",
                         "On the host, run `cotime doctor`, or `systemctl restart cotime-host`."};
    findings = {check_reference(guest.at("daemon")),
                check_daemon(guest.at("daemon"), region.health == kBroken, silent), region};
  }
  findings.push_back(check_agent(guest, any_broken(findings)));
  findings.push_back(check_marker(guest));
  findings.push_back(check_page(guest, any_broken(findings)));
  findings.push_back(check_chrony(guest, any_broken(findings)));
  return findings;
}

// Guests with the same trouble share a finding. A link without trouble gets just one, which names nobody.
void add_for_each_guest(std::vector<Finding>& findings, const json& guests,
                        const std::function<Finding(const json&)>& check) {
  std::vector<Finding> distinct;
  for (const json& guest : guests) {
    Finding finding = check(guest);
    auto same = std::ranges::find(distinct, finding.detail, &Finding::detail);
    if (same == distinct.end()) same = distinct.insert(same, std::move(finding));
    if (same->health != kOk) same->guests.push_back(guest.at("name"));
  }
  if (distinct.size() > 1)
    std::erase_if(distinct, [](const Finding& finding) { return finding.health == kOk; });
  findings.insert(findings.end(), distinct.begin(), distinct.end());
}

Finding check_served_region(const json& guest, bool daemon_serving) {
  if (daemon_serving && !guest.value("served", true)) {
    return {"region", kBroken, "the daemon does not serve it",
            "Let the daemon's user read and write it. The daemon's log says why it was passed over."};
  }
  return check_region(guest.at("region"));
}

std::vector<Finding> diagnose_host(const json& host) {
  const json& daemon = host.at("daemon");
  const Finding silent =
      daemon.at("pid").is_null()
          ? Finding{"daemon", kBroken, "not running", "Run `systemctl start cotime-host`, and read its log."}
          : Finding{"daemon", kBroken, "process " + daemon.at("pid").dump() + " runs but serves no guest",
                    "Read its log, then run `systemctl restart cotime-host`."};
  std::vector<Finding> findings{check_reference(daemon), check_daemon(daemon, false, silent)};
  Finding ring = check_region(host.at("ring"));
  if (ring.health == kWarning) ring.detail = "the ring: " + ring.detail;
  const json& guests = host.at("guests");
  if (ring.health != kOk || guests.empty()) findings.push_back(ring);
  if (guests.empty())
    findings.push_back({"agent", kWarning, "no guest has a region", "Run `cotime provision NAME`."});

  const bool host_broken = any_broken(findings);
  const auto region = [&](const json& guest) { return check_served_region(guest, daemon.at("serving")); };
  add_for_each_guest(findings, guests, region);
  add_for_each_guest(findings, guests,
                     [&](const json& guest) { return check_agent(guest, region(guest).health == kBroken); });
  add_for_each_guest(findings, guests, check_marker);
  add_for_each_guest(findings, guests, [&](const json& guest) {
    if (!reporting(guest)) return unknown("application");
    return check_clock(guest, guest.at("status"), host_broken || region(guest).health == kBroken);
  });
  return findings;
}

}  // namespace

std::string_view name(Health health) {
  switch (health) {
    case kOk:
      return "ok";
    case kUnknown:
      return "unknown";
    case kWarning:
      return "warning";
    case kAffected:
      return "affected";
    case kBroken:
      return "BROKEN";
  }
  return "unknown";
}

std::vector<Finding> diagnose(const json& survey) {
  return survey.at("side") == "host" ? diagnose_host(survey) : diagnose_guest(survey);
}

std::string summary(const Finding& finding) {
  if (finding.guests.empty()) return finding.detail;
  return fmt::format("[{}] {}", fmt::join(finding.guests, " "), finding.detail);
}

}  // namespace cotime::cli
