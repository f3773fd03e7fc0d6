#include "tools/cli/fitness.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "common/base/time.h"
#include "monitor/condition.h"
#include "tools/cli/causes.h"
#include "tools/cli/diagnosis.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

using nlohmann::json;
using enum Grade;

Finding check_tsc(const json& sources, bool host) {
  const std::string current = sources.at("current");
  if (sources.at("tsc_withdrawn") == true) {
    return {"tsc", kBroken, "the kernel has withdrawn the TSC",
            host ? "Look for \"TSC\" in dmesg. Update the firmware, or use another machine."
                 : "Look for \"TSC\" in dmesg, and give the VM invtsc, as `cotime attach` does."};
  }
  if (current.empty()) return {"tsc", kUnknown, "there is no sysfs to ask"};
  if (host && current != "tsc") {
    return {"tsc", kWarning, "the clock source is " + current + ", so no guest can have a shared oscillator",
            "Boot the host with clocksource=tsc."};
  }
  return {"tsc", kOk, "the kernel trusts it; the clock source is " + current};
}

Finding check_cpus(const json& cpus) {
  if (!cpus.at("disagreeing").empty()) {
    return {"cpus", kBroken,
            fmt::format("the TSC of CPUs {} differs from that of CPU {}, by up to {} or more",
                        cpus.at("disagreeing").dump(), cpus.at("first").dump(),
                        span(cpus, "proved_difference_ns")),
            "Update the firmware, and let nothing write the TSC. Until then, keep cotime and its "
            "applications off those CPUs."};
  }
  if (!cpus.at("busy").empty()) {
    return {"cpus", kWarning,
            fmt::format("CPUs {} were too busy to be compared with CPU {}", cpus.at("busy").dump(),
                        cpus.at("first").dump()),
            "Run it again while they have time to spare."};
  }
  if (cpus.contains("forbidden") && !cpus.at("forbidden").empty()) {
    return {"cpus", kWarning,
            fmt::format("this process may not use CPUs {}, so they were not compared",
                        cpus.at("forbidden").dump()),
            "Run it outside its cpuset, as with `systemd-run --scope --slice=machine.slice cotime qualify`."};
  }
  if (!cpus.value("listed", true)) {
    return {"cpus", kWarning, "sysfs lists no CPUs, so only those that this process inherited were compared",
            "Run it outside its container or chroot."};
  }
  if (cpus.at("compared") == 0) return {"cpus", kOk, "there is only one, so there is nothing to compare"};
  return {"cpus", kOk,
          fmt::format(
              "the TSC of {} more agrees with that of CPU {} within {}; a round trip to them takes {} to {}",
              cpus.at("compared").dump(), cpus.at("first").dump(), span(cpus, "agree_within_ns"),
              span(cpus, "nearest_round_trip_ns"), span(cpus, "farthest_round_trip_ns"))};
}

// Each stamp may be anywhere within its read, so a read's cost goes into the bound.
Finding check_reference_cost(const json& cost) {
  const std::string detail = "a read takes " + span_text(cost);
  if (cost < kSyncedLimit.count() / 2) return {"reference", kOk, detail};
  return {"reference", kBroken, detail + ", which is over half of the 1 us",
          "Use reference = \"raw\" on the clock source tsc. Guests still get UTC and TAI, as translations."};
}

Finding check_mapping(const json& mapping) {
  // A load that goes to memory costs a hundred times one from the nearest cache, and noise far less than ten.
  constexpr double kUncached = 10;
  const std::string detail =
      fmt::format("a load takes {:.1f} ns, and one from ordinary memory {:.1f} ns",
                  mapping.at("load_ns").get<double>(), mapping.at("ordinary_load_ns").get<double>());
  if (mapping.at("load_ns") < kUncached * mapping.at("ordinary_load_ns").get<double>())
    return {"mapping", kOk, "cached: " + detail};
  return {"mapping", kBroken, "not cached, which slows every read of the clock: " + detail,
          "On the host, run `cotime attach NAME --carrier pmem`, then shut the VM down and start it."};
}

// One path that can prove 1 us is enough, and whether there is one shows in the clock.
Finding check_path(const std::string& path, const json& trips) {
  const std::string detail = fmt::format("a round trip takes {}, from {} to {}", span(trips, "median_ns"),
                                         span(trips, "least_ns"), span(trips, "most_ns"));
  if (trips.at("median_ns") <= 2 * kSyncedLimit.count()) return {path, kOk, detail};
  return {path, kWarning, detail + ", too long to prove 1 us",
          std::string(advice_for("no_clean_sample").fix)};
}

// The doctor knows why a guest is not SYNCED. It is shown the longest waits of the whole watch.
std::vector<Finding> consult_doctor(const json& measured) {
  json survey = measured.at("survey");
  json& guest = survey.at("side") == "host" && !survey.at("guests").empty() ? survey["guests"][0] : survey;
  guest.update(measured.at("guest").at("longest"));
  return diagnose(survey);
}

void check_clock(std::vector<Finding>& findings, const json& measured, const std::vector<Finding>& doctors) {
  const json& guest = measured.at("guest");
  if (guest.at("ever_synced") == true && guest.at("lapses") == 0) {
    // A margin can outlast the watch, which has then seen nothing since the program stopped.
    for (const Finding& program : doctors) {
      if ((program.link != "agent" && program.link != "daemon") || program.grade != kBroken) continue;
      findings.push_back({"clock", kBroken,
                          fmt::format("it was SYNCED only on its margin, or by a standby; {}: {}",
                                      program.link, program.detail),
                          program.fix});
      return;
    }
    if (const std::string lost = guest.value("lost", ""); !lost.empty()) {
      findings.push_back(
          {"clock", kBroken,
           fmt::format("it lost its {} for a part of the watch, so the watch proves too little", lost),
           fmt::format("Read the {}'s log for why it ended.", lost)});
      return;
    }
    if (guest.at("longest_silence_ns") > monitor::kRiddenOut.count()) {
      findings.push_back({"clock", kBroken,
                          "it was SYNCED only on its margin for " + span(guest, "longest_silence_ns") +
                              ", in which the agent or the daemon hung, or had no CPU",
                          "Read the logs of both. If neither hung, see the check `scheduling`."});
      return;
    }
    if (!measured.value("/pause/recovered"_json_pointer, true)) {
      findings.push_back({"clock", kBroken, "it was not SYNCED again within 3 s of its pause",
                          "Run `cotime doctor`, and see `cotime events`."});
      return;
    }
    if (!measured.value("/pause/recovered_from_short"_json_pointer, true)) {
      findings.push_back(
          {"clock", kBroken, "it was not SYNCED 3 s after a short pause",
           "If `cotime doctor` in the guest says that its kernel has withdrawn the TSC, boot it "
           "with the kernel argument tsc=nowatchdog. Otherwise see `cotime events`."});
      return;
    }
    findings.push_back(
        {"clock", kOk,
         fmt::format("SYNCED throughout, with a bound of {}, and at most {}",
                     span(guest.at("bound"), "median_ns"), span(guest.at("bound"), "most_ns"))});
    return;
  }
  Finding clock{"clock", kBroken,
                guest.at("ever_synced") == true ? "it dropped out of SYNCED, or came to it late"
                                                : "it was never SYNCED",
                "See `cotime events`."};
  for (const Finding& cause : doctors) {
    if (cause.grade != kBroken && (cause.link != "dropouts" || cause.grade != kWarning)) continue;
    clock.detail += fmt::format("; {}: {}", cause.link, cause.detail);
    clock.fix = cause.fix;
    break;
  }
  findings.push_back(clock);
}

Finding check_holdover(const json& guest) {
  const std::string detail =
      "an outage of " + span(guest, "holdover_margin_ns") + " would be ridden out, on " +
      (guest.at("oscillator") == "shared" ? "a shared oscillator, and that grows up to max_unchecked_s"
                                          : "an own oscillator");
  if (guest.at("holdover_margin_ns") >= monitor::kRiddenOut.count()) return {"holdover", kOk, detail};
  return {"holdover", kWarning, detail + ", so with no standby a restart of the daemon may cost a dropout",
          "Shorten the round trip, or have the host pass `cotime qualify --vm NAME`."};
}

Finding check_line(const json& guest, bool expected) {
  if (!guest.contains("line")) return {"line", kUnknown, "too few exchanges to fit one"};
  const json& line = guest.at("line");
  const std::string over =
      fmt::format("{} exchanges over {}", line.at("pairings").dump(), span(line, "span_ns"));
  if (line.at("fits") == true) {
    return {"line", kOk,
            fmt::format("{} fit one line, at {:+.3f} to {:+.3f} ppm", over,
                        line.at("least_ppm").get<double>(), line.at("most_ppm").get<double>())};
  }
  if (!expected)
    return {"line", kOk,
            over + " fit no line, so it has an oscillator of its own, or the reference is steered"};
  return {"line", kBroken, over + " fit no line, so the counter does not run off the reference's crystal",
          "Use reference = \"raw\" on the clock source tsc, and give the VM the host's own TSC frequency. "
          "Otherwise set oscillator = \"own\" in the guest."};
}

// A wrong statement fails no run, since the host does without one.
Finding check_stated_rate(const json& measured) {
  const json& stated = measured.at("stated_rate");
  if (stated.contains("problem"))
    return {"rate", kUnknown, "not compared: " + stated.at("problem").get<std::string>()};
  const Pass verdict = judge_stated_rate(measured);
  if (verdict == Pass::kNoEvidence) return {"rate", kUnknown, "there is no line to compare it with"};
  const std::string detail =
      fmt::format("the host expects {:+.3f} ppm, which is ", stated.at("least_ppm").get<double>());
  if (verdict == Pass::kEarned) return {"rate", kOk, detail + "on that line"};
  return {"rate", kWarning, detail + "off that line, so it states no rate to its VMs",
          "See that QEMU runs with the TSC frequency of its launch, and that KVM's tsc_tolerance_ppm has not "
          "changed since. If so, report this output as a bug."};
}

Finding check_pause(const json& pause, bool declared) {
  const std::string through = " through a pause of " + span(pause, "paused_ns");
  if (pause.at("paused_ns") == 0 && pause.at("counter") != "unseen") {
    return {"pause", kBroken, "the guest was not paused: its agent went on with its rounds",
            "Give a --pause command that stops this very guest."};
  }
  if (pause.at("counter") == "ran_on") return {"pause", kOk, "the counter ran on" + through};
  if (pause.at("counter") == "unseen") {
    return {"pause", kBroken, "too few exchanges before or after the pause to see what the counter did",
            "Run `cotime doctor`, and mend what it finds."};
  }
  const std::string detail =
      fmt::format("the counter {}{}, and is off by {}", pause.at("counter").get<std::string>(), through,
                  span(pause, "shift_ns"));
  const std::string mark = "hatever pauses this guest must run `cotime mark NAME` before each resume";
  if (declared) return {"pause", kWarning, detail, "W" + mark + ", as its pauses_are_marked declares."};
  return {"pause", kBroken, detail,
          "Run it under KVM, where a pause leaves the TSC alone. Otherwise w" + mark +
              ", and the guest must set pauses_are_marked."};
}

Finding check_kvm_clock(const json& kvm) {
  if (kvm.contains("problem"))
    return {"ptp_kvm", kUnknown, "not compared: " + kvm.at("problem").get<std::string>()};
  const std::string detail =
      fmt::format("it is {} from cotime's UTC, measured within {}; that UTC's bound is {}",
                  span(kvm, "offset_ns"), span(kvm, "resolution_ns"), span(kvm, "bound_ns"));
  const double beyond = std::abs(kvm.at("offset_ns").get<double>()) - kvm.at("resolution_ns").get<double>();
  if (beyond <= kvm.at("bound_ns").get<double>()) return {"ptp_kvm", kOk, detail};
  return {"ptp_kvm", kBroken, detail,
          "One of the two is wrong. Check the declared floors and the host's steering_limit_ppm; if they "
          "hold, report this output as a bug."};
}

bool is_kvm(const json& measured) { return measured.value("/vm/kvm"_json_pointer, false); }

}  // namespace

std::vector<Finding> judge_fitness(const json& measured) {
  std::vector<Finding> findings{check_tsc(measured.at("clock_sources"), measured.at("side") == "host"),
                                check_cpus(measured.at("cpus"))};
  if (measured.contains("trial_failure")) {
    findings.push_back({"clock", kBroken,
                        "the trial could not run: " + measured.at("trial_failure").get<std::string>(),
                        "Mend that; the service would fail in the same way."});
    return findings;
  }
  if (measured.contains("reference_read_ns"))
    findings.push_back(check_reference_cost(measured.at("reference_read_ns")));
  if (measured.contains("clock_read_ns")) {
    findings.push_back({"read", kOk,
                        fmt::format("cotime_now takes {}, and clock_gettime {}",
                                    span(measured, "clock_read_ns"), span(measured, "system_read_ns"))});
  }
  if (measured.contains("mapping")) findings.push_back(check_mapping(measured.at("mapping")));
  const json& guest = measured.at("guest");
  const std::vector<Finding> doctors = consult_doctor(measured);
  std::ranges::copy_if(doctors, std::back_inserter(findings), [](const Finding& finding) {
    return finding.link == "features" && finding.grade == kWarning;
  });
  const auto scheduling = std::ranges::find(doctors, "scheduling", &Finding::link);
  if (scheduling != doctors.end()) findings.push_back(*scheduling);
  // Round trips in which one side waits for a CPU say nothing of the path.
  if (findings.back().link != "scheduling" || findings.back().grade != kBroken) {
    for (const auto& path : guest.at("round_trips").items())
      findings.push_back(check_path(path.key(), path.value()));
  }
  check_clock(findings, measured, doctors);
  if (guest.at("ever_synced") == true) findings.push_back(check_holdover(guest));
  findings.push_back(check_line(guest, is_kvm(measured) || guest.value("oscillator", "own") != "own"));
  if (measured.contains("stated_rate")) findings.push_back(check_stated_rate(measured));
  if (measured.contains("pause"))
    findings.push_back(
        check_pause(measured.at("pause"), measured.at("pause").value("declared_marked", false)));
  if (measured.contains("ptp_kvm")) findings.push_back(check_kvm_clock(measured.at("ptp_kvm")));
  return findings;
}

Pass judge_shared_oscillator(const json& measured) {
  if (!is_kvm(measured)) return Pass::kNoEvidence;
  const std::string counter = measured.value("/pause/counter"_json_pointer, "unseen");
  if (!measured.value("/guest/line/fits"_json_pointer, true) || counter == "froze" || counter == "jumped" ||
      !measured.at("cpus").at("disagreeing").empty())
    return Pass::kRefuted;
  const bool on_tsc = measured.at("clock_sources").at("current") == "tsc";
  const bool all_compared = check_cpus(measured.at("cpus")).grade == kOk;
  return counter == "ran_on" && on_tsc && all_compared && !any_broken(judge_fitness(measured))
             ? Pass::kEarned
             : Pass::kNoEvidence;
}

Pass judge_stated_rate(const json& measured) {
  if (!measured.contains("/stated_rate/least_ppm"_json_pointer) ||
      !measured.value("/guest/line/fits"_json_pointer, false))
    return Pass::kNoEvidence;
  const json& stated = measured.at("stated_rate");
  const json& line = measured.at("guest").at("line");
  return stated.at("least_ppm") <= line.at("most_ppm") && line.at("least_ppm") <= stated.at("most_ppm")
             ? Pass::kEarned
             : Pass::kRefuted;
}

}  // namespace cotime::cli
