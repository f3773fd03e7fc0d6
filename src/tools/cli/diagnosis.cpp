#include "tools/cli/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>

#include "common/base/time.h"
#include "tools/cli/causes.h"
#include "tools/cli/guest_checks.h"
#include "tools/cli/survey.h"
#include "tools/cli/text.h"
#include "tools/cli/utc_checks.h"

namespace cotime::cli {
namespace {

using nlohmann::json;
using enum Grade;

void append(std::vector<Finding>& findings, const std::vector<Finding>& more) {
  findings.insert(findings.end(), more.begin(), more.end());
}

Finding check_reference(const json& daemon) {
  constexpr auto kStates = std::to_array<Advice>({
      {"unreadable", "the host cannot read its reference clock",
       "On the host, restore the device that `reference` names, or the daemon's access to it."},
      {"stepped", "the reference clock has stepped",
       "Stop whatever steps the host's clock, such as chrony's makestep, or use reference = \"raw\"."},
      {"oversteered", "the reference clock is steered beyond its declared limit",
       "Lower chrony's maxslewrate on the host, raise steering_limit_ppm, or use reference = \"raw\"."},
      {"tsc_withdrawn", "the host's kernel has withdrawn the TSC, so no guest's counter can be trusted",
       "Look for \"TSC\" in the host's dmesg, mend the cause (often firmware), and reboot the host."},
      {"source_changed", "the host's kernel has just changed its clock source",
       "Find what wrote current_clocksource on the host, and set it to tsc. Guests resynchronize by "
       "themselves."},
      {"suspended", "the host is being suspended, or has just been",
       "Guests resynchronize by themselves. To keep the host awake, run `systemctl mask sleep.target`."},
  });
  const std::string state = daemon.at("reference");
  // A bound is at least half of a round trip, which includes a read.
  if (const std::int64_t read = daemon.value("reference_read_ns", std::int64_t{0});
      state == "fine" && Nanos{read} > 2 * kSyncedLimit) {
    return {"reference", kBroken,
            "the device takes " + span_text(read) + " to read, so no guest can be SYNCED",
            "On the host, use reference = \"raw\", and let applications translate to TAI."};
  }
  if (state == "fine")
    return {"reference", kOk, daemon.at("serving") == true ? "the daemon reads it" : "the standby reads it"};
  const Advice advice = advice_in(kStates, state);
  if (advice.fix.empty()) return {"reference", kUnknown, "no daemon reports on it"};
  if (daemon.at("serving") == true)
    return {"reference", kBroken, std::string(advice.meaning), std::string(advice.fix)};
  return {"reference", kBroken, fmt::format("{}, so the standby has stopped serving", advice.meaning),
          fmt::format("Only a daemon can end that, so mend the daemon first. {}", advice.fix)};
}

// For the daemon or the standby, whose process exists.
Problem why_silent(const json& program, std::string_view unit, std::string_view otherwise) {
  const std::string process = "process " + program.at("pid").dump();
  if (program.value("activity", "") == "stopped")
    return {process + " has been stopped by a signal or a debugger", "Send it SIGCONT."};
  if (program.value("activity", "") == "waits_for_cpu") {
    return {process + " does not get a CPU",
            "Let it use a CPU that no real-time task fills, lift any CPU quota, and run it from its packaged "
            "unit."};
  }
  return {fmt::format("{} runs but {}", process, otherwise),
          fmt::format("Read its log, then run `systemctl restart {}`.", unit)};
}

// A guest sees only that the daemon is silent. The host can tell why.
Problem why_not_serving(const json& daemon) {
  if (!daemon.contains("pid"))
    return {"silent: dead, hung, starved of CPU, or not serving this region",
            "On the host, `cotime doctor` tells which, and `journalctl -u cotime-host` why."};
  if (daemon.at("pid").is_null())
    return {"not running", "Run `systemctl start cotime-host`, and read its log."};
  return why_silent(daemon, "cotime-host", "serves no guest");
}

std::vector<Finding> check_daemon(const json& survey, bool excused) {
  const json& daemon = survey.at("daemon");
  if (daemon.at("serving") == true) {
    const Finding unseen{"features", kUnknown,
                         "until the daemon has a guest, only its log shows what it lacks"};
    return {check_reference(daemon),
            {"daemon", kOk, "serving"},
            daemon.at("reference") == "unknown" ? unseen : check_shortfalls("the daemon", daemon)};
  }
  if (excused) return {check_reference(daemon), {"daemon", kAffected, "not serving"}};
  const auto [detail, fix] = why_not_serving(daemon);
  if (!is_served_by_standby(survey)) return {check_reference(daemon), {"daemon", kBroken, detail, fix}};
  // The guest has all that it needs. The host can take no new guest, and has no metrics.
  if (survey.at("side") == "guest")
    return {check_reference(daemon),
            {"daemon", kWarning, "silent, but the host's standby serves this guest", fix}};
  return {check_reference(daemon), {"daemon", kBroken, detail + "; the standby serves in its place", fix}};
}

// Without one, all works until the daemon fails. So this link is never broken.
Finding check_standby(const json& host) {
  const json& standby = host.at("standby");
  const std::string state = standby.at("state");
  if (state == "unused") return {"standby", kOk, "none is used, so guests hold over when the daemon fails"};
  if (state == "ready") {
    const Finding features = check_shortfalls("the standby", standby);
    if (features.grade != kOk) return {"standby", kWarning, features.detail, features.fix};
    return {"standby", kOk, is_served_by_standby(host) ? "serving" : "ready"};
  }
  if (state == "absent") {
    return {"standby", kWarning, "not running, or waiting for a daemon to brief it",
            "Run `systemctl start cotime-standby`, and read its log. It needs a running daemon to begin."};
  }
  if (state == "unknown") {
    return {"standby", kWarning,
            "its state is unknown, since daemon.notes is missing, cut short or unreadable",
            "Ask as root or as the daemon's user. If you did, run `systemctl restart cotime-host`, which "
            "makes that file again."};
  }
  if (state == "incomplete") {
    return {"standby", kWarning,
            fmt::format("it has {} guests, which are not all of the daemon's", standby.at("guests").dump()),
            "Read its log, raise its limit of open files, and run `systemctl restart cotime-standby`."};
  }
  const auto [detail, fix] = why_silent(standby, "cotime-standby", "is not fit to serve");
  return {"standby", kWarning, detail, fix};
}

Finding check_region(const json& region) {
  if (region.contains("problem")) {
    return {
        "region", kBroken, region.at("problem"),
        "Shut down the guests that map it (a reboot from inside is not enough), remove it, and start them "
        "again. cotime-host makes the ring; the hook or `cotime provision NAME` makes a guest's region."};
  }
  if (region.value("open_to_all", false)) {
    return {"region", kWarning, "any user of the host can write it",
            "Run chmod o-w on it, since a writer can forge a guest's time."};
  }
  return {"region", kOk, "whole"};
}

std::vector<Finding> diagnose_guest(const json& guest) {
  std::vector<Finding> findings{unseen_without_agent("reference"), unseen_without_agent("daemon")};
  Finding region = unseen_without_agent("region");
  if (guest.contains("daemon")) {
    region = check_region(guest.at("region"));
    findings = check_daemon(guest, region.grade == kBroken);
  }
  append(findings, check_guest(guest, region, any_broken(findings)));
  findings.push_back(check_host_clock(guest));
  findings.push_back(check_chrony(guest, any_broken(findings)));
  return findings;
}

// Link by link, guests that fare alike share a finding. If all are sound and alike, it names nobody.
void add_for_each_guest(std::vector<Finding>& findings, const json& guests, const char* having,
                        const std::function<std::vector<Finding>(const json&)>& check) {
  std::map<std::size_t, std::vector<Finding>> by_link;
  for (const json& guest : guests) {
    if (!guest.contains(having)) continue;
    for (std::size_t link = 0; const Finding& finding : check(guest)) {
      std::vector<Finding>& distinct = by_link[link++];
      auto same = std::ranges::find_if(distinct, [&](const Finding& other) {
        return other.grade == finding.grade && other.detail == finding.detail;
      });
      if (same == distinct.end()) same = distinct.insert(same, finding);
      same->guests.push_back(guest.at("name"));
    }
  }
  const auto sound = [](const Finding& finding) { return finding.grade == kOk; };
  for (auto& [link, distinct] : by_link) {
    if (!std::ranges::all_of(distinct, sound)) std::erase_if(distinct, sound);
    if (distinct.size() == 1 && sound(distinct[0])) distinct[0].guests.clear();
    append(findings, distinct);
  }
}

Finding check_vm(const json& guest) {
  if (guest.at("status") == "off")
    return {"vm", kWarning, "shut off",
            "Start it, or run `cotime detach NAME` if it no longer needs the time."};
  if (guest.at("status") == "no region") {
    return {"vm", kBroken, "runs without a region: " + guest.value("vm_trouble", "it is gone"),
            "Shut the VM down and start it; a reboot from inside is not enough. If the setting `regions` has "
            "changed, move the guest to the new folder, and remove its region from the earlier folder."};
  }
  if (guest.contains("vm_trouble") && !guest.value("has_marker", false)) {
    return {"vm", kWarning, "the hook does not vouch for it: " + guest.at("vm_trouble").get<std::string>(),
            "Mend that, then shut the VM down and start it."};
  }
  return {"vm", kOk, "running, with a region of its own"};
}

Finding check_served_region(const json& guest, const json& host) {
  if (is_served_by_standby(host) && !guest.value("served", true))
    return {"region", kAffected, "the standby does not have it, so it waits for the daemon"};
  if (host.at("daemon").at("serving") == true && !guest.value("served", true)) {
    return {"region", kBroken, "the daemon does not serve it",
            "Let the daemon's user read and write it. The daemon's log says why it was passed over."};
  }
  return check_region(guest.at("region"));
}

std::vector<Finding> diagnose_host(const json& host) {
  const json& daemon = host.at("daemon");
  const json& guests = host.at("guests");
  std::vector<Finding> findings = check_daemon(host, false);
  if (host.contains("standby")) findings.push_back(check_standby(host));
  Finding ring = check_region(host.at("ring"));
  if (!host.at("ring").value("exists", true) && daemon.at("pid").is_null())
    ring = {"region", kAffected, "there is no ring until a daemon has run"};
  if (ring.grade == kWarning) ring.detail = "the ring: " + ring.detail;
  if (ring.grade != kOk || guests.empty()) findings.push_back(ring);
  if (guests.empty())
    findings.push_back({"agent", kWarning, "no guest has a region",
                        "Run `cotime attach NAME` for a VM of libvirt, and start it. For any other guest, "
                        "run `cotime provision NAME`."});

  const bool host_broken = any_broken(findings);
  // The daemon's absence explains nothing about a guest that the standby serves.
  const bool standby_covers = is_served_by_standby(host) && ring.grade != kBroken;
  add_for_each_guest(findings, guests, "vm", [](const json& guest) { return std::vector{check_vm(guest)}; });
  add_for_each_guest(findings, guests, "region", [&](const json& guest) {
    const bool is_covered = standby_covers && guest.value("served", true);
    return check_guest(guest, check_served_region(guest, host), host_broken && !is_covered);
  });
  findings.push_back(check_host_clock(host));
  return findings;
}

}  // namespace

std::vector<Finding> diagnose(const json& survey) {
  return survey.at("side") == "host" ? diagnose_host(survey) : diagnose_guest(survey);
}

std::string verdict_on(const std::vector<Finding>& findings) {
  const auto first = std::ranges::find(findings, any_broken(findings) ? kBroken : kWarning, &Finding::grade);
  if (first == findings.end()) return "healthy";
  const auto others = std::ranges::count(findings, first->grade, &Finding::grade) - 1;
  return fmt::format("{} {}: {}{}", first->grade == kBroken ? "BROKEN" : "working, with a warning on",
                     first->link, summary(*first), others > 0 ? fmt::format(" (and {} more)", others) : "");
}

}  // namespace cotime::cli
