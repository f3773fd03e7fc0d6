#include "monitor/describe.h"

#include <fmt/format.h>

#include <cmath>
#include <string>

#include "clock/page/clock_model.h"
#include "monitor/shortfalls.h"

namespace cotime::monitor {

using nlohmann::json;

namespace {

json counts(const records::GuestReport& report) {
  json by_cause;
  for (std::size_t i = 0; i < records::kCauseNames.size(); ++i)
    by_cause[std::string(records::kCauseNames[i])] = dropouts_of(static_cast<records::Cause>(i), report);
  return {{"rounds", report.rounds},
          {"dropouts", report.dropouts},
          {"dropouts_by_cause", by_cause},
          {"wrong_stretches", report.wrong.count},
          {"outside_synced_ns", report.outside_synced.count()},
          {"disruptions", report.disruptions},
          {"contradictions", report.sync.contradictions},
          {"discards", describe(report.discards)}};
}

json assumptions(const records::GuestReport& report) {
  const bool is_set = report.status != static_cast<std::int64_t>(clock::Status::kUnsynced);
  json widened = json::object();
  for (const auto& [setting, value] : widened_settings(report.sync)) {
    if (value > 0 && std::isfinite(value)) widened[std::string(setting)] = value;
  }
  return {{"has_marker", is_vouched(report.vouching.pauses)},
          {"pauses_vouched_by", monitor::name(report.vouching.pauses)},
          {"oscillator", monitor::name(oscillator_of(report))},
          {"oscillator_vouched_by", monitor::name(report.vouching.oscillator)},
          {"uses_stated_rate", is_set && report.sync.clock_notes().uses_stated_rate == 1},
          {"floors_dropped", report.sync.floors_dropped != 0},
          {"widened", widened}};
}

json path_measurements(const records::PathReport& path, const records::PathDelays& delays) {
  const auto mean = [&](Nanos sum) {
    return path.exchanges == 0 ? 0 : static_cast<double>(sum.count()) / static_cast<double>(path.exchanges);
  };
  return {{"exchanges", path.exchanges},
          {"round_trip_ns", path.round_trip.count()},
          {"delay_to_host_ns", delays.to_host.count()},
          {"delay_to_guest_ns", delays.to_guest.count()},
          {"mean_residence_to_host_ns", mean(path.residence_to_host)},
          {"mean_residence_to_guest_ns", mean(path.residence_to_guest)}};
}

json measurements(const records::GuestReport& report) {
  json paths;
  for (const Path path : kPaths)
    paths[std::string(name(path))] = path_measurements(report.paths[path], report.sync.delays[path]);
  json facts{{"time_ns", ns(report.time)},
             {"error_ns", report.error.count()},
             {"widest_recent_error_ns", report.widest_recent_error.count()},
             {"epoch", report.epoch},
             {"period_ns", report.period.count()},
             {"since_last_sample_ns", report.since_last_sample.count()},
             {"round_trip_ns", report.round_trip.count()},
             {"frequency_ppb", report.sync.calibration.frequency_ppb},
             {"frequency_bound_ppb", report.sync.frequency_bound_ppb},
             {"evidence_span_ns", report.sync.evidence_span.count()},
             {"asymmetry_ns", report.sync.calibration.asymmetry_ns},
             {"slew_left_ns", report.sync.slew_left.count()},
             {"needs_new_epoch", report.sync.needs_new_epoch != 0},
             {"paths", paths}};
  if (report.paired_host != HostTime{}) {
    constexpr Nanos kRounding{3};  // Of the four stamps, and of their two halves.
    facts["pairing"] = {{"counter_ns", ns(report.paired_counter)},
                        {"host_ns", ns(report.paired_host)},
                        {"error_ns", (report.round_trip / 2 + kRounding).count()}};
  }
  if (report.main_discard - 1 < ptp::kDiscardNames.size())
    facts["main_discard"] = ptp::kDiscardNames[report.main_discard - 1];
  for (std::uint64_t age = std::min(report.dropouts, report.history.recent.size()); age-- > 0;) {
    const records::Dropout& dropout = report.history.numbered(report.dropouts - age);
    if (dropout.cause == records::Cause::kMarker) continue;
    facts["last_unplanned_dropout"] = {{"cause", name(dropout.cause)},
                                       {"age_ns", saturating_difference(report.time, dropout.began).count()},
                                       {"goes_on", dropout.length == kUnbounded}};
  }
  return facts;
}

std::string clock_identity_text(std::uint64_t id) {
  return fmt::format("{:06x}.{:04x}.{:06x}", id >> 40, id >> 24 & 0xFFFF, id & 0xFFFFFF);
}

}  // namespace

std::string_view name(records::PauseVouching cause) {
  constexpr std::array<std::string_view, 10> kNames{
      "no_daemon",    "process",         "launch",     "operator",         "no_launch",
      "other_kernel", "counter_unsound", "suspending", "vcpu_hot_plugged", "registers_written"};
  return name_in(kNames, cause);
}

std::string_view name(records::OscillatorVouching cause) {
  constexpr std::array<std::string_view, 8> kNames{"no_daemon",         "process",      "launch",
                                                   "operator",          "declared_own", "reference_steered",
                                                   "reference_off_tsc", "not_qualified"};
  return name_in(kNames, cause);
}

std::string_view name(records::Oscillator oscillator) {
  constexpr std::array<std::string_view, 3> kNames{"own", "shared", "refuted"};
  return name_in(kNames, oscillator);
}

std::array<std::pair<std::string_view, double>, 3> widened_settings(const records::SyncReport& sync) {
  return {{{"envelope_max_ppm", sync.widened_max_ppm},
           {"envelope_step_ppm", sync.widened_step_ppm},
           {"envelope_ramp_ppm_per_s", sync.widened_ramp_ppm_per_s}}};
}

std::string version_text(const std::optional<records::Release>& release) {
  const records::Release shown = release.value_or(records::kFirstReleaseToSay);
  return fmt::format("{}{}.{}.{}", release ? "" : "<", shown[0], shown[1], shown[2]);
}

json describe(const Condition& condition) {
  json guest{{"status", name(condition.state)},
             {"synced", condition.synced()},
             {"holdover_margin_ns", condition.holdover_margin().count()},
             {"coasting_ns", condition.coasting().count()}};
  if (!condition.report) return guest;
  guest["marked"] = condition.marked;
  if (condition.report->contested == 0) guest["version"] = version_text(condition.release);
  if (condition.silent_before_mark) guest["silent_before_mark"] = true;
  if (condition.old_page_in_use()) guest["old_page_in_use"] = true;
  guest["page_lost"] = condition.report->page_lost != 0;
  guest["contested"] = condition.report->contested != 0;
  guest.update(assumptions(*condition.report));
  guest.update(counts(*condition.report));
  if (!condition.current()) return guest;
  guest.update(measurements(*condition.report));
  guest.update({{"overdue_ns", condition.overdue.count()},
                {"unserved_ns", condition.unserved.count()},
                {"shortfalls", shortfall_names(condition.report->shortfalls)}});
  return guest;
}

json shortfall_names(std::uint64_t bits) {
  json names = json::array();
  for (std::size_t i = 0; i < kShortfalls; ++i) {
    if ((bits >> i & 1U) != 0) names.push_back(kShortfallTexts[i].name);
  }
  return names;
}

json describe_daemon(bool serving, const std::optional<records::HostInfo>& host) {
  json daemon{{"serving", serving},
              {"reference", serving && host ? name(host->reference) : "unknown"},
              {"shortfalls", shortfall_names(serving && host ? host->shortfalls : 0)}};
  if (serving && host) daemon["may_change_epoch"] = host->may_change_epoch == 1;
  if (serving && host && host->read_time > Nanos{}) daemon["reference_read_ns"] = host->read_time.count();
  return daemon;
}

// The id is written as its own program writes it.
json describe(const cotime_source& source) {
  constexpr std::array<std::string_view, 6> kStates{"unknown", "following", "lost",
                                                    "silent",  "bad_reply", "unreachable"};
  constexpr std::array<std::string_view, 3> kPrograms{"none", "ptp4l", "chronyd"};
  json words{{"state", name_in(kStates, source.state)}, {"program", name_in(kPrograms, source.program)}};
  if (source.state != COTIME_SOURCE_FOLLOWING) return words;
  words["id"] = source.program == COTIME_PROGRAM_PTP4L ? clock_identity_text(source.id)
                                                       : fmt::format("{:08X}", source.id);
  words["clock_class"] = source.clock_class;
  words["offset_ns"] = source.offset_ns;
  return words;
}

json describe(const cotime_quality& quality) {
  json words{{"unproved_error_ns", quality.unproved_error_ns}};
  if (quality.grandmaster == 0) return words;
  words.update({{"grandmaster", clock_identity_text(quality.grandmaster)},
                {"clock_class", quality.clock_class},
                {"clock_accuracy", quality.clock_accuracy},
                {"accuracy_ns", quality.accuracy_ns}});
  return words;
}

std::string source_text(const json& source) {
  const std::string state = source.at("state");
  const std::string program = source.at("program");
  if (state == "lost") return program + " says that it follows no source";
  if (state == "silent") return program + " does not answer";
  if (state == "bad_reply") return program + " gives a bad reply";
  if (state == "unreachable" && program == "none") return "time daemon cannot be asked";
  if (state == "unreachable") return program + " does not run, or may not be asked";
  if (state != "following") return "its source is unknown";
  return fmt::format("{} says that it follows {} ({} {}, offset {} ns)", program, source.value("id", ""),
                     program == "ptp4l" ? "class" : "stratum", source.at("clock_class").dump(),
                     source.at("offset_ns").dump());
}

json describe(const cotime_standing& host_clock) {
  constexpr std::array<std::string_view, 3> kLimits{"none", "in_force", "suspended"};
  const auto finite = [](double value) { return std::isfinite(value) ? value : 0; };
  return {{"synchronized", host_clock.synchronized != 0},
          {"max_error_ns", host_clock.max_error_ns},
          {"estimated_error_ns", host_clock.estimated_error_ns},
          {"tai_offset_s", host_clock.tai_offset_s},
          {"leap", host_clock.leap},
          {"leap_at_ns", host_clock.leap_at_ns},
          {"limit", name_in(kLimits, host_clock.limit)},
          {"steering_limit_ppm", finite(host_clock.steering_limit_ppm)},
          {"rate_ppm", finite(host_clock.rate_ppm)},
          {"steps", host_clock.steps},
          {"breaches", host_clock.breaches},
          {"utc_dropouts", host_clock.utc_dropouts},
          {"source", describe(host_clock.source)},
          {"age_ns", host_clock.age_ns}};
}

json describe(const ptp::DiscardCounts& discards) {
  json by_reason;
  for (std::size_t i = 0; i < discards.size(); ++i)
    by_reason[std::string(ptp::kDiscardNames[i])] = discards[i];
  return by_reason;
}

}  // namespace cotime::monitor
