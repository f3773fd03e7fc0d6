#include "cli/diagnosis.h"

#include <algorithm>
#include <functional>

#include "cli/guest_checks.h"
#include "cli/utc_checks.h"

namespace cotime::cli {
namespace {

using nlohmann::json;
using enum Grade;

void append(std::vector<Finding>& findings, const std::vector<Finding>& more) {
  findings.insert(findings.end(), more.begin(), more.end());
}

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
  if (state == "tsc_withdrawn") {
    return {"reference", kBroken,
            "the host's kernel has withdrawn the TSC, so no guest's counter can be trusted",
            "Look for \"TSC\" in the host's dmesg, mend the cause (often firmware), and reboot the host."};
  }
  if (state == "source_changed") {
    return {"reference", kBroken, "the host's kernel has just changed its clock source",
            "Find what wrote current_clocksource on the host, and set it to tsc. Guests resynchronize by "
            "themselves."};
  }
  if (state == "suspended") {
    return {"reference", kBroken, "the host is being suspended, or has just been",
            "Guests resynchronize by themselves. To keep the host awake, run `systemctl mask sleep.target`."};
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
    return {"region", kBroken, region.at("problem"),
            "Shut down the guests that map it (a reboot from inside is not enough), remove it, and start "
            "them again. "
            "cotime-host makes the ring; the hook or `cotime provision NAME` makes a guest's region."};
  }
  if (region.value("open_to_all", false)) {
    return {"region", kWarning, "any user of the host can write it",
            "Run chmod o-w on it, since a writer can forge a guest's time."};
  }
  return {"region", kOk, "whole, and of this release"};
}

std::vector<Finding> diagnose_guest(const json& guest) {
  std::vector<Finding> findings{unseen_without_agent("reference"), unseen_without_agent("daemon"),
                                unseen_without_agent("region")};
  if (guest.contains("daemon")) {
    const Finding region = check_region(guest.at("region"));
    const Finding silent{"daemon", kBroken, "silent: dead, hung, or not serving this region",
                         "On the host, run `cotime doctor`, or `systemctl restart cotime-host`."};
    findings = {check_reference(guest.at("daemon")),
                check_daemon(guest.at("daemon"), region.grade == kBroken, silent), region};
  }
  findings.push_back(check_agent(guest, any_broken(findings)));
  findings.push_back(check_marker(guest));
  findings.push_back(check_oscillator(guest));
  findings.push_back(check_application(guest, any_broken(findings)));
  findings.push_back(check_dropouts(guest));
  append(findings, check_host_clock(guest));
  findings.push_back(check_chrony(guest, any_broken(findings)));
  return findings;
}

// Guests that fare alike share a finding. If all are sound and alike, it names nobody.
void add_for_each_guest(std::vector<Finding>& findings, const json& guests,
                        const std::function<Finding(const json&)>& check) {
  std::vector<Finding> distinct;
  for (const json& guest : guests) {
    Finding finding = check(guest);
    auto same = std::ranges::find(distinct, finding.detail, &Finding::detail);
    if (same == distinct.end()) same = distinct.insert(same, std::move(finding));
    same->guests.push_back(guest.at("name"));
  }
  const auto sound = [](const Finding& finding) { return finding.grade == kOk; };
  if (!std::ranges::all_of(distinct, sound)) std::erase_if(distinct, sound);
  if (distinct.size() == 1 && sound(distinct[0])) distinct[0].guests.clear();
  append(findings, distinct);
}

Finding check_vm(const json& guest) {
  if (guest.at("status") == "off")
    return {"vm", kWarning, "shut off",
            "Start it, or run `cotime detach NAME` if it no longer needs the time."};
  if (guest.at("status") == "no region") {
    return {"vm", kBroken, "runs without a region: " + guest.value("vm_trouble", "it is gone"),
            "Shut the VM down and start it; a reboot from inside is not enough."};
  }
  if (guest.contains("vm_trouble") && !guest.value("has_marker", false)) {
    return {"vm", kWarning, "the hook does not vouch for it: " + guest.at("vm_trouble").get<std::string>(),
            "Mend that, then shut the VM down and start it."};
  }
  return {"vm", kOk, "running, with a region of its own"};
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
  if (!host.at("ring").value("exists", true) && daemon.at("pid").is_null())
    ring = {"region", kAffected, "there is no ring until a daemon has run"};
  if (ring.grade == kWarning) ring.detail = "the ring: " + ring.detail;
  json guests = json::array();
  json vms = json::array();
  for (const json& guest : host.at("guests")) {
    if (guest.contains("region")) guests.push_back(guest);
    if (guest.contains("vm")) vms.push_back(guest);
  }
  if (ring.grade != kOk || guests.empty()) findings.push_back(ring);
  if (host.at("guests").empty())
    findings.push_back({"agent", kWarning, "no guest has a region",
                        "Run `cotime attach NAME` for a VM of libvirt, and start it. For any other guest, "
                        "run `cotime provision NAME`."});

  const bool host_broken = any_broken(findings);
  add_for_each_guest(findings, vms, check_vm);
  const auto region = [&](const json& guest) { return check_served_region(guest, daemon.at("serving")); };
  add_for_each_guest(findings, guests, region);
  add_for_each_guest(findings, guests,
                     [&](const json& guest) { return check_agent(guest, region(guest).grade == kBroken); });
  add_for_each_guest(findings, guests, check_marker);
  add_for_each_guest(findings, guests, check_oscillator);
  add_for_each_guest(findings, guests, [&](const json& guest) {
    return check_application(guest, host_broken || any_broken({region(guest), check_marker(guest)}));
  });
  add_for_each_guest(findings, guests, check_dropouts);
  append(findings, check_host_clock(host));
  return findings;
}

}  // namespace

std::vector<Finding> diagnose(const json& survey) {
  return survey.at("side") == "host" ? diagnose_host(survey) : diagnose_guest(survey);
}

}  // namespace cotime::cli
