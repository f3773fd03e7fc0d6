// The report for a terminal.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "sim/report/report.h"

namespace cotime::sim {
namespace {

constexpr std::size_t kMostBreaches = 10;
constexpr std::size_t kMostFaults = 20;  // More are summed by kind.

constexpr std::array<std::pair<const char*, std::string_view>, 18> kFigureTitles{{
    {"dropouts", "dropouts"},
    {"avoidable_dropouts", "  avoidable"},
    {"outside_synced_ns", "time outside SYNCED"},
    {"error_p99_ns", "true error while SYNCED, p99"},
    {"error_worst_ns", "true error while SYNCED, worst"},
    {"bound_p50_ns", "bound while SYNCED, median"},
    {"bound_worst_ns", "bound while SYNCED, worst"},
    {"recovery_ns", "SYNCED after a pause or outage"},
    {"boot_recovery_ns", "SYNCED after a boot"},
    {"overshoot_ns", "overshoot"},
    {"excused_overshoot_ns", "  past 250 ns, but not promised"},
    {"lateness_p50_ns", "firing lateness, median"},
    {"lateness_p99_ns", "firing lateness, p99"},
    {"scheduler_delay_p50_ns", "  its scheduler delay, median"},
    {"scheduler_delay_p99_ns", "  its scheduler delay, p99"},
    {"lapsed_translations", "UTC and TAI stamps not SYNCED"},
    {"translation_error_ns", "error that UTC and TAI add"},
    {"translation_bound_ns", "their widest bound"},
}};

std::string span_of(const Json& count) { return spoken(Nanos{count.get<std::int64_t>()}); }
std::string text_of(const Json& value) { return value.is_string() ? value.get<std::string>() : value.dump(); }

std::string who(const Json& entry) {
  const std::string guest =
      entry["guest"].is_null() ? "all guests" : fmt::format("guest {}", entry["guest"].dump());
  return entry.contains("seed") ? fmt::format("seed {}, {}", entry["seed"].dump(), guest) : guest;
}

std::string row(std::string_view title, std::string_view value, std::string_view note) {
  return fmt::format("  {:<32}{:>12}{}{}\n", title, value, note.empty() ? "" : "   ", note);
}

constexpr std::string_view kRecoveryTitle = "SYNCED again in 3 s";

std::string promises(const Json& report) {
  std::string text = "\nPromises\n";
  const Json& missed = report["worst"]["recoveries_missed_after_leaps"];
  for (const Json& promise : report["promises"]) {
    const std::string title = promise["title"];
    const std::string checks = promise["checked"].dump() + " checks";
    if (promise["breaches"] != 0) {
      text += row(title, "BROKEN", fmt::format("{} of {}", promise["breaches"].dump(), checks));
    } else if (title == kRecoveryTitle && missed["value"] != 0) {
      text += row(title, "known miss",
                  fmt::format("{} times for {}: a leap with no marker", missed["value"].dump(), who(missed)));
    } else if (promise["held"] != true) {
      text += row(title, "known miss", checks);
    } else {
      text += promise["checked"] == 0 ? row(title, "not tested", "") : row(title, "held", checks);
    }
  }
  if (const Json& skipped = report["worst"]["recoveries_not_judged"]; skipped["value"] != 0) {
    text += row(
        kRecoveryTitle, "not judged",
        fmt::format("{} times for {}: too little could be proved", skipped["value"].dump(), who(skipped)));
  }
  if (const Json& skipped = report["worst"]["spreads_not_judged"]["value"]; skipped != 0)
    text += row("the rounds' spread", "not judged", skipped.dump() + " times: too few rounds around a fault");
  if (report["worst"].contains("disorder_after_loss_ns")) {
    const Json& disorder = report["worst"]["disorder_after_loss_ns"];
    text += row("order among handles after a loss", "KNOWN BUG",
                fmt::format("handles-disagree-after-a-loss, by {} for {}", span_of(disorder["value"]),
                            who(disorder)));
  }
  return text;
}

std::string worst(const Json& report) {
  std::string text = "\nThe worst guest for each figure\n";
  for (const auto& [key, title] : kFigureTitles) {
    if (!report["worst"].contains(key)) continue;
    const Json& figure = report["worst"][key];
    const Json& value = figure["value"];
    text += row(title, std::string_view(key).ends_with("_ns") ? span_of(value) : value.dump(),
                value == 0 ? "" : who(figure));
  }
  if (const Json& skew = report["firing_skew"]; !skew.is_null()) {
    text += row("guest-to-guest skew, p99", span_of(skew["total_ns"]["p99"]),
                fmt::format("clocks {}, scheduler {}", span_of(skew["clock_ns"]["p99"]),
                            span_of(skew["scheduler_ns"]["p99"])));
  }
  return text;
}

std::string firings_apart(const Json& report) {
  std::string text;
  for (const auto& [key, title] :
       {std::pair{"one_thread", "with one thread each"}, {"two_threads", "with two threads each"}}) {
    const Json& pairs = report["firings_apart"][key];
    if (pairs.is_null()) continue;
    text += row(title, fmt::format("{:.3f}%", 100 * pairs["share"].get<double>()),
                fmt::format("{} of {} ticks", pairs["apart"].dump(), pairs["ticks"].dump()));
  }
  return text.empty() ? text : "\nHow often two guests fired over 100 us apart, or missed a tick\n" + text;
}

std::string dropouts(const Json& report) {
  std::string text;
  for (const auto& [key, lead] :
       {std::pair{"dropouts_by_cause", ""}, {"avoidable_by_reason", "avoidable: "}}) {
    for (const auto& [name, count] : report[key].items()) {
      std::string title = lead + name;
      std::ranges::replace(title, '_', ' ');
      if (count != 0) text += row(title, count.dump(), "");
    }
  }
  return text.empty() ? text : "\nDropouts of all guests\n" + text;
}

// By over a tenth. report.json has the lengths in any case.
bool differs(const Json& lasted) {
  const double asked = lasted["asked"];
  return lasted["shortest"] < 0.9 * asked || lasted["longest"] > 1.1 * asked;
}

std::string faults(const Json& report) {
  if (report["faults"].empty()) return {};
  std::string text = "\nFaults that landed\n";
  if (report["faults"].size() > kMostFaults || report["hosts"] != 1) {
    std::map<std::string, std::uint64_t> sums;
    for (const Json& fault : report["faults"]) sums[fault["kind"]] += fault["landed"].get<std::uint64_t>();
    for (const auto& [kind, sum] : sums) text += row(kind, fmt::to_string(sum), "");
    return text;
  }
  for (const Json& fault : report["faults"]) {
    std::string note = fmt::format("{:g} to {:g} s", fault["at"].get<double>(), fault["until"].get<double>());
    if (const Json residence = fault.value("ring_residence_ns", Json()); !residence.is_null())
      note += ", measured wait in the ring " + span_of(residence["p50"]);
    if (const Json lasted = fault.value("lasted_ns", Json()); !lasted.is_null() && differs(lasted))
      note += fmt::format(", lasted {} to {} where {} was asked", span_of(lasted["shortest"]),
                          span_of(lasted["longest"]), span_of(lasted["asked"]));
    text += row(text_of(fault["label"]), fault["landed"].dump(), note);
  }
  return text;
}

// How near a live run came to the load and the schedule that were asked for.
std::string pace(const Json& report) {
  std::string text;
  for (const auto& [what, rate] : report["rates_per_s"].items()) {
    if (rate["asked"] == 0) continue;
    text += row(what + " a second", fmt::format("{:.0f}", rate["reached"].get<double>()),
                fmt::format("of {:.0f}", rate["asked"].get<double>()));
  }
  for (const char* edge : {"begin", "end"}) {
    Json latest;
    for (const Json& fault : report["faults"]) {
      if (fault.contains("late_ns")) latest = std::max(latest, fault["late_ns"][edge]);
    }
    if (!latest.is_null()) text += row(fmt::format("faults late to {}, worst", edge), span_of(latest), "");
  }
  return text.empty() ? text : "\nPace\n" + text;
}

std::string cost(const Json& report) {
  std::string text;
  for (const char* key : {"daemon", "standby", "agents"}) {
    const Json& usage = report[key];
    if (usage.is_null()) continue;
    text += row(key, fmt::format("{:.1f}%", usage["cpu_percent"].get<double>()),
                fmt::format("of a core, {:.1f}% in the second half; {:.1f} MiB",
                            usage["second_half_cpu_percent"].get<double>(),
                            usage["peak_memory_bytes"].get<double>() / (1 << 20)));
  }
  return text.empty() ? text : "\nCost\n" + text;
}

// One line for each kind: the case in which the clock was wrong for longest, or else noticed last.
std::string assumptions(const Json& report) {
  std::map<std::string, Json> worst_cases;
  const auto badness = [](const Json& each) {
    return std::pair{each["wrong_for_ns"], each["detected_after_ns"]};
  };
  for (const Json& each : report["broken_assumptions"]) {
    Json& worst_case = worst_cases[each["what"]];
    if (worst_case.is_null() || badness(worst_case) < badness(each)) worst_case = each;
  }
  std::string text =
      worst_cases.empty() ? "" : "\nThe scenario breaks what the promises assume (worst case)\n";
  for (const auto& [what, each] : worst_cases) {
    const Json& detected = each["detected_after_ns"];
    text += fmt::format(
        "  {} at {:.3f} s, {}: {}; {}\n", what, each["at"].get<double>(), who(each),
        detected.is_null() ? "stayed SYNCED" : "detected after " + span_of(detected),
        each["wrong_readings"] == 0
            ? "no reading was wrong"
            : fmt::format("{} readings within {} were wrong, by up to {}", each["wrong_readings"].dump(),
                          span_of(each["wrong_for_ns"]), span_of(each["worst_excess_ns"])));
  }
  return text;
}

std::string breaches(const Json& report) {
  std::string text;
  std::set<std::string> promises;
  for (std::size_t count = 0; const Json& breach : report["breaches"]) {
    const bool is_first = promises.insert(text_of(breach["promise"])).second;
    if (++count > kMostBreaches && !is_first) continue;
    text +=
        fmt::format("  {:.3f} s, {}: {}\n", breach["at"].get<double>(), who(breach), text_of(breach["what"]));
    if (!breach["assumption"].is_null())
      text += fmt::format("    after a broken assumption: {}\n", text_of(breach["assumption"]));
  }
  for (const Json& failure : report["failures"]) text += fmt::format("  {}\n", text_of(failure));
  return text.empty() ? text : "\nWhat went wrong first\n" + text;
}

// What a load's figures depend on.
std::string machine(const Json& report) {
  const auto has = [&](std::string_view word) {
    return std::ranges::any_of(report["faults"], [&](const Json& fault) {
      return text_of(fault["label"]).find(word) != std::string::npos;
    });
  };
  const Json& host = report["host"];
  if (host.is_null() || !has("load")) return {};
  std::string text = fmt::format("The host has {} cores, and the readers {}.\n", host["cores"].dump(),
                                 host["spare_cores"] == 0 ? "share them" : "have others");
  if (host["scheduling_groups"] == false)
    text += "Sessions are not scheduling groups on this machine, so threads compete one by one.\n";
  if (has("real_time") && host["real_time"] == false)
    text += "Real-time priority is not allowed here, so those loads stop what they would have preempted.\n";
  return text;
}

std::string last_word(const Json& report) {
  if (!report["breaches"].empty() || !report["failures"].empty())
    return "FAILED: a promise or a check was broken.";
  if (report["held"] != true) return "FAILED: a known bug broke a promise.";
  if (report["promises"]["never_backwards"]["checked"] == 0)
    return "No reading was checked, and nothing else failed.";
  if (report["worst"]["recoveries_not_judged"]["value"] != 0)
    return "A guest was outside SYNCED for over 3 s, and that could not be judged. Every other promise held.";
  return "Every promise held.";
}

}  // namespace

std::string table_of(const Json& report) {
  const std::string hosts = report["hosts"] == 1 ? "" : report["hosts"].dump() + " hosts of ";
  return fmt::format("{}: {}{} guests, {:g} s of {} time, transport {}, seed {}\n",
                     text_of(report["scenario"]), hosts, report["guests"].size(),
                     report["seconds"].get<double>(), report["time"] == "live" ? "real" : "VIRTUAL",
                     text_of(report["transport"]), report["seed"].dump()) +
         machine(report) + promises(report) + worst(report) + firings_apart(report) + dropouts(report) +
         faults(report) + pace(report) + cost(report) + assumptions(report) + breaches(report) +
         fmt::format("\n{}\n", last_word(report));
}

}  // namespace cotime::sim
