#include "tools/cli/guest_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>

#include "common/base/time.h"
#include "monitor/condition.h"
#include "monitor/shortfalls.h"
#include "tools/cli/causes.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using enum Grade;

constexpr const char* kGiveDaemonCpus =
    "On the host, let cotime-host use at least one CPU that this guest does not: remove its `cpu` setting, "
    "or widen its CPU affinity. If the host has no idle core, run it from its packaged unit, whose slice "
    "comes before the VMs.";

// A guest that does not report lacks some of these.
Nanos time_of(const json& facts, const char* key) { return Nanos{facts.value(key, std::int64_t{0})}; }

std::string fix_for(std::string_view cause) { return std::string(advice_for(cause).fix); }

std::string why_own_oscillator(const std::string& cause) {
  if (cause == "declared_own") return "as `oscillator` or an envelope_* setting declares";
  if (cause == "reference_steered") return "since the host's reference is not \"raw\"";
  if (cause == "reference_off_tsc") return "since the host's clock source is not tsc";
  if (cause == "not_qualified") return "until `cotime qualify --vm NAME` has passed on the host";
  return "until the host vouches for it and the exchanges fit one line";
}

// Replies that do come, and are thrown away.
std::optional<Problem> check_replies(const json& guest) {
  const std::string discard = guest.value("main_discard", "");
  if (time_of(guest, "since_last_sample_ns") <= monitor::kRiddenOut) return std::nullopt;
  if (discard == "wrong_host") {
    return Problem{"the replies are stamped on another timescale",
                   "Two daemons serve this region. On the host, stop all but one cotime-host."};
  }
  if (discard != "malformed" && discard != "unpaired") return std::nullopt;
  return Problem{"the replies are damaged", "Find what else writes the region, on the host or in the guest."};
}

// A slew comes late in this list, since whatever spoils the exchanges also sends the clock after a bad
// estimate.
Problem why_not_synced(const json& guest) {
  const std::string discard = guest.value("main_discard", "");
  if (guest.at("needs_new_epoch") == true)
    return {std::string(advice_for("host_behind").meaning), fix_for("host_behind")};
  if (const auto problem = check_replies(guest)) return *problem;
  if (discard == "impossible") {
    return {"the round trip is shorter than the declared floors",
            "Lower the *_floor_to_*_ns settings, or remove them."};
  }
  if (guest.at("marked") == true || discard == "disrupted") {
    return {"a disruption has just come",
            "Wait three seconds. If it stays so, `cotime events` shows what keeps coming."};
  }
  if (time_of(guest, "since_last_sample_ns") > time_of(guest, "period_ns") + monitor::kRiddenOut)
    return {"the daemon runs, but no reply comes while the agent waits", kGiveDaemonCpus};
  // The bound is half of the round trip, and whatever the oscillator may have done besides.
  if (time_of(guest, "round_trip_ns") > 2 * kSyncedLimit) {
    if (guest.at("paths").at("lane").at("exchanges") == 0)
      return {"the ring's round trip is too long to prove 1 us",
              "Set transport = \"both\", so that it has its lane."};
    return {"the round trip is too long to prove 1 us",
            fix_for("no_clean_sample") + " Declare any fixed delay as a floor."};
  }
  if (time_of(guest, "slew_left_ns") > 100ms) {
    return {"slewing for another " + span(guest, "slew_left_ns"),
            "Wait. Within an epoch the clock never steps."};
  }
  if (!guest.at("widened").empty()) {
    return {"the widened envelope lets the bound grow too fast",
            "Raise sync_hz, or find what makes the counter's frequency change."};
  }
  return {"the exchanges are quick enough, but the bound would not yet outlast a short outage",
          "Wait three seconds. If it stays so, raise sync_hz, or narrow the envelope_* settings if the "
          "counter allows."};
}

// To the agent, a leap of the counter looks like a long wait for a CPU, until an exchange shows the lead.
std::string cause_of(const json& dropout, const json& guest) {
  const std::string cause = dropout.at("cause");
  const bool leapt =
      cause == "agent_held_up" && dropout.value("goes_on", false) && guest.at("needs_new_epoch") == true;
  return leapt ? "host_behind" : cause;
}

// No figure is in the detail, so that the guests of a full host share one finding.
Finding check_scheduling(const json& guest, bool excused) {
  const Problem starved{"the agent does not get a CPU when its rounds are due",
                        "In the guest, look for a real-time task that never sleeps: run the agent from its "
                        "packaged unit, which lets it take a higher priority, or leave it a CPU. On the "
                        "host, look for a CPU quota on the guest, or more vCPUs than the cores can carry."};
  if (guest.value("activity", "") == "waits_for_cpu")
    return {"scheduling", kBroken, starved.detail, starved.fix};
  if (!reporting(guest)) return unseen_without_agent("scheduling");
  if (excused) return {"scheduling", kUnknown, "cannot be seen without the daemon's time"};
  const Grade grade = guest.at("synced") == true ? kWarning : kBroken;
  const json dropout = guest.value("last_unplanned_dropout", json::object());
  if (time_of(guest, "overdue_ns") > monitor::kRiddenOut ||
      (dropout.value("goes_on", false) && cause_of(dropout, guest) == "agent_held_up"))
    return {"scheduling", grade, starved.detail, starved.fix};
  if (time_of(guest, "unserved_ns") > monitor::kRiddenOut && !check_replies(guest)) {
    return {"scheduling", grade,
            "the agent runs, but never at the same moment as the daemon: they share one CPU, or the daemon's "
            "CPUs are taken",
            kGiveDaemonCpus};
  }
  return {"scheduling", kOk, "the agent and the daemon meet in time"};
}

Finding check_agent(const json& guest, bool excused) {
  const std::string status = guest.at("status");
  if (reporting(guest)) return {"agent", kOk, "reporting"};
  if (excused) return {"agent", kAffected, "not reporting"};
  const std::string restart =
      "In the guest, read `journalctl -u cotime-guest`, then run `systemctl restart cotime-guest`.";
  if (status == "garbled" && guest.value("contested", false)) {
    return {"agent", kBroken,
            "two agents write this region, so one guest is a clone of another, or has its name",
            "Give each guest a region of its own, with `cotime attach NAME` or `cotime provision NAME`."};
  }
  if (status == "garbled") {
    return {"agent", kBroken, "the report is rubbish, so something else writes the region",
            "Find what else in the guest maps the device, or reboot the guest."};
  }
  if (status == "absent")
    return {"agent", kBroken, "no agent has run",
            restart + " A VM without cotime's device needs `cotime attach NAME` on the host."};
  if (guest.value("marked", false) && !guest.contains("silent_before_mark")) {
    return {"agent", kWarning, "marked, and silent since: its guest is taken to be paused",
            "Resume the guest. If it runs, restart cotime-guest in it."};
  }
  if (guest.value("activity", "") == "stopped")
    return {"agent", kBroken, "its process has been stopped by a signal or a debugger", "Send it SIGCONT."};
  if (guest.contains("activity"))
    return {"agent", kBroken, "its process exists, but " + guest.value("agent_problem", "it runs no rounds"),
            restart};
  if (guest.contains("agent_problem")) return {"agent", kBroken, guest.at("agent_problem"), restart};
  return {"agent", kBroken, "silent: dead, hung, starved of CPU, or its guest is paused or off",
          "If the guest runs, `cotime doctor` in it tells which. If it is gone for good, remove its region "
          "on the host."};
}

Finding check_marker(const json& guest) {
  constexpr auto kVouching = std::to_array<Advice>({
      {"process", "none is needed by a process on the host's own TSC"},
      {"launch", "the host vouches that a frozen or jumped counter is marked first"},
      {"operator", "pauses_are_marked declares that every freeze or jump is marked first"},
      {"no_launch", "neither libvirt's hook nor `cotime launch` started this guest under KVM",
       "On the host, run `cotime attach NAME`, then shut the VM down and start it; the hook logs any "
       "failure. Without libvirt, start it with the arguments of `cotime launch NAME`. Or run `cotime mark "
       "NAME` before each resume, and set pauses_are_marked."},
      {"other_kernel", "it maps the regions as files, under another kernel than the daemon's",
       "Run `cotime mark NAME` before each resume, and set pauses_are_marked."},
      {"counter_unsound", "the guest's kernel has withdrawn the TSC",
       "Look for \"TSC\" in the guest's dmesg, give the VM invtsc, and reboot it. pauses_are_marked does not "
       "cover this."},
      {"suspending", "the guest is about to suspend itself, or has not finished waking",
       "Wait for it to wake. To keep it awake, run `systemctl mask sleep.target` in it."},
      {"vcpu_hot_plugged", "a vCPU was added since the guest booted, and its TSC may differ from the others'",
       "Reboot the guest."},
      {"registers_written",
       "a program in the guest may have set its TSC: the kernel has the taint S, which a write to a CPU's "
       "registers leaves. So does clearcpuid=, which then hides any write that the kernel allows",
       "Remove the program that writes to /dev/cpu/N/msr, if there is one, and reboot the guest with "
       "msr.allow_writes=off."},
  });
  if (!reporting(guest)) return unseen_without_agent("marker");
  const Advice advice = advice_in(kVouching, guest.at("pauses_vouched_by").get<std::string>());
  if (advice.meaning.empty()) return {"marker", kUnknown, "not known until a daemon has served the region"};
  if (advice.fix.empty()) return {"marker", kOk, std::string(advice.meaning)};
  return {"marker", kBroken,
          fmt::format("nobody vouches for the counter, so the clock is unbounded: {}", advice.meaning),
          std::string(advice.fix)};
}

Finding check_oscillator(const json& guest) {
  if (!reporting(guest)) return unseen_without_agent("oscillator");
  std::vector<Problem> failed;
  if (guest.at("oscillator") == "refuted") {
    failed.push_back(
        {"it was vouched for as shared, but the exchanges fit no line, so it counts as its own until the "
         "guest reboots",
         "Run `cotime qualify --vm NAME` on the host again, or set oscillator = \"own\"."});
  }
  for (const auto& setting : guest.at("widened").items()) {
    failed.push_back(
        {fmt::format("{} was seen to fail, and is widened to {:g}", setting.key(),
                     setting.value().get<double>()),
         fmt::format("Set {} to at least that, so that it holds after a reboot too.", setting.key())});
  }
  if (guest.at("floors_dropped") == true) {
    failed.push_back({"the declared floors were seen to be too high, and are no longer used",
                      "Lower the *_floor_to_*_ns settings, or remove them."});
  }
  return warn_of("oscillator", failed,
                 guest.at("oscillator") == "shared"
                     ? "shared with the reference"
                     : "taken to be its own, " + why_own_oscillator(guest.at("oscillator_vouched_by")));
}

Finding check_application(const json& guest, bool excused) {
  if (reporting(guest) && guest.at("page_lost") == true) {
    return {"application", kBroken,
            "the clock page or a file beside it is gone, and the agent cannot make it again",
            "In the guest, read the agent's log for why, and let it write the page's folder."};
  }
  if (guest.contains("page_problem")) {
    return {"application", excused ? kAffected : kBroken, guest.at("page_problem"),
            excused ? "" : "Read the agent's log for why it cannot renew the page."};
  }
  if (guest.at("synced") == true) {
    if (!reporting(guest)) return {"application", kOk, "reads SYNCED until its holdover margin runs out"};
    if (guest.contains("old_page_in_use")) {
      return {"application", kWarning,
              "a new one reads SYNCED, but another may still be on an earlier clock page, with no bound",
              "In the guest, restart each application that ran before the page was lost."};
    }
    if (!guest.value("/reading/member"_json_pointer, true)) {
      return {
          "application", kOk,
          "reads SYNCED, as an observer. A controller should be a member: put its user in the group that "
          "`members` names, by default cotime. A rootless container needs `--group-add keep-groups`, since a "
          "group's number means another group there"};
    }
    // Only the application itself can see that its handle is ahead.
    const bool ours = guest.contains("reading");
    return {"application", kOk,
            ours ? "reads SYNCED; if another's time stands still in HOLDOVER, `cotime new-epoch --force` "
                   "sets it back"
                 : "reads SYNCED"};
  }
  if (!reporting(guest) && !guest.contains("reading"))
    return {"application", kAffected, "not known to read SYNCED"};
  const std::string reads = "reads " + guest.value("reading", guest).at("status").get<std::string>();
  if (excused || !reporting(guest)) return {"application", kAffected, reads};
  const auto [reason, fix] = why_not_synced(guest);
  return {"application", kBroken, reads + ": " + reason, fix};
}

Finding check_dropouts(const json& guest) {
  constexpr Nanos kLately = 1h;
  if (!reporting(guest)) return unseen_without_agent("dropouts");
  if (!guest.contains("last_unplanned_dropout") ||
      time_of(guest.at("last_unplanned_dropout"), "age_ns") > kLately)
    return {"dropouts", kOk, "none unplanned lately"};
  const std::string cause = cause_of(guest.at("last_unplanned_dropout"), guest);
  return {"dropouts", kWarning, fmt::format("in the last hour, {}: {}", cause, advice_for(cause).meaning),
          fix_for(cause)};
}

}  // namespace

Finding check_shortfalls(const std::string& program, const json& facts) {
  const json names = facts.value("shortfalls", json::array());
  std::vector<Problem> problems;
  for (const monitor::ShortfallText& text : monitor::kShortfallTexts) {
    if (std::ranges::count(names, json(text.name)) > 0)
      problems.push_back({fmt::format("{} {}", program, text.loss), std::string(text.fix)});
  }
  Finding finding = warn_of("features", problems, program + " has all that it needs");
  if (!problems.empty()) finding.fix += " Its log has the reason.";
  return finding;
}

std::vector<Finding> check_guest(const json& guest, const Finding& region, bool host_broken) {
  std::vector<Finding> findings{region, check_scheduling(guest, host_broken || region.grade == kBroken)};
  findings.push_back(check_agent(guest, any_broken(findings)));
  findings.push_back(reporting(guest) ? check_shortfalls("the agent", guest)
                                      : unseen_without_agent("features"));
  findings.push_back(check_marker(guest));
  findings.push_back(check_oscillator(guest));
  findings.push_back(check_application(guest, host_broken || any_broken(findings)));
  findings.push_back(check_dropouts(guest));
  return findings;
}

}  // namespace cotime::cli
