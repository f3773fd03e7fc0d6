// report.json. Times are seconds from second 0; spans are nanoseconds, in keys that end in _ns.
#include "sim/report/report.h"

#include <algorithm>
#include <bitset>

namespace cotime::sim {
namespace {

constexpr std::size_t kListed = 100;  // The most entries in any list of incidents.

constexpr std::array<std::string_view, kPromiseNames.size()> kPromiseTitles{"never backwards",
                                                                            "corrections are slews",
                                                                            "SYNCED means 1 us",
                                                                            "HOLDOVER is honest",
                                                                            "no overshoot",
                                                                            "SYNCED again in 3 s",
                                                                            "no herd",
                                                                            "calibration is durable",
                                                                            "actuators fire honestly",
                                                                            "UTC and TAI are honest",
                                                                            "SYNCED lasts as promised"};

Json json_of(const std::optional<Nanos>& span) { return span ? Json(span->count()) : Json(); }

Json json_of(const Quantiles& quantiles) {
  if (quantiles.count == 0) return {};
  return {{"count", quantiles.count},
          {"p50", quantiles.p50.count()},
          {"p99", quantiles.p99.count()},
          {"worst", quantiles.worst.count()}};
}

Json json_of(const TranslationLog& log) {
  if (log.judged == 0) return {};
  return {{"count", log.judged},
          {"synced", log.synced},
          {"unbounded", log.unbounded},
          {"lapsed", log.lapsed},
          {"last_lapse", log.lapsed == 0 ? Json() : Json(in_seconds(log.last_lapse))},
          {"added_error_ns", log.worst_added_error.count()},
          {"widest_bound_ns", log.widest_bound.count()}};
}

Json json_of(const std::optional<Usage>& usage, Nanos length) {
  if (!usage) return {};
  return {{"cpu_percent", 100 * in_seconds(usage->cpu) / in_seconds(length)},
          {"second_half_cpu_percent", 200 * in_seconds(usage->cpu - usage->early_cpu) / in_seconds(length)},
          {"peak_memory_bytes", usage->peak_memory_bytes}};
}

Json json_of(const std::optional<HostFacts>& host) {
  if (!host) return {};
  return {{"cores", host->cores},
          {"spare_cores", host->spare_cores},
          {"scheduling_groups", host->scheduling_groups},
          {"packaged_weight", host->packaged_weight},
          {"real_time", host->real_time},
          {"start_ns", ns(host->start)}};
}

Json json_of(const Span& span) { return {in_seconds(span.at), in_seconds(span.until)}; }

Json json_of(const Dropout& dropout) {
  return {
      {"at", in_seconds(dropout.span.at)},
      {"until", in_seconds(dropout.span.until)},
      {"gap_ns", dropout.gap.count()},
      {"margin_ns", dropout.margin.count()},
      {"entry_was_due", dropout.entry_was_due},
      {"cause", kDropoutCauseNames.at(static_cast<std::size_t>(dropout.cause))},
      {"avoidable",
       dropout.avoidable ? Json(kAvoidableNames.at(static_cast<std::size_t>(*dropout.avoidable))) : Json()}};
}

Json json_of(const Recovery& recovery) {
  return {{"after", recovery.after}, {"at", in_seconds(recovery.from)}, {"took_ns", recovery.took.count()}};
}

Json json_of(const Breach& breach) {
  return {{"promise", kPromiseNames.at(static_cast<std::size_t>(breach.promise))},
          {"guest", breach.guest ? Json(*breach.guest) : Json()},
          {"at", in_seconds(breach.at)},
          {"count", breach.count},
          {"what", breach.what},
          {"assumption", breach.assumption.empty() ? Json() : Json(breach.assumption)}};
}

template <class Item>
Json listed(const std::vector<Item>& items) {
  Json list = Json::array();
  for (std::size_t i = 0; i < std::min(items.size(), kListed); ++i) list.push_back(json_of(items[i]));
  return list;
}

// For how many guests an open bug broke the promise.
std::ptrdiff_t known_misses_of(Promise promise, const Verdict& verdict) {
  return std::ranges::count_if(verdict.guests, [promise](const GuestVerdict& guest) {
    return std::ranges::any_of(
        kKnownBugs, [&](const KnownBug& bug) { return bug.promise == promise && bug.shows(guest); });
  });
}

// The earliest, and after them each other promise's first, which a flood of one kind would hide.
Json breaches_of(const Verdict& verdict) {
  Json list = Json::array();
  std::bitset<kPromiseNames.size()> seen;
  for (const Breach& breach : verdict.breaches) {
    const auto promise = static_cast<std::size_t>(breach.promise);
    if (list.size() < kListed || !seen.test(promise)) list.push_back(json_of(breach));
    seen.set(promise);
  }
  return list;
}

Json promises_of(const Verdict& verdict) {
  Json promises;
  for (std::size_t i = 0; i < kPromiseNames.size(); ++i) {
    std::uint64_t breaches = 0;
    for (const Breach& breach : verdict.breaches)
      breaches += static_cast<std::size_t>(breach.promise) == i ? breach.count : 0;
    const std::ptrdiff_t known_misses = known_misses_of(static_cast<Promise>(i), verdict);
    promises[kPromiseNames.at(i)] = {{"title", kPromiseTitles.at(i)},
                                     {"held", breaches == 0 && known_misses == 0},
                                     {"checked", verdict.checked.at(i)},
                                     {"breaches", breaches},
                                     {"known_misses", known_misses}};
  }
  return promises;
}

// How many of the dropouts have each of the names.
template <class Kind, std::size_t kCount>
Json tally(const std::vector<Dropout>& dropouts, const std::array<std::string_view, kCount>& names,
           auto part) {
  Json counts;
  for (std::size_t i = 0; i < kCount; ++i)
    counts[names.at(i)] = std::ranges::count(dropouts, static_cast<Kind>(i), part);
  return counts;
}

Json availability_of(const GuestVerdict& guest) {
  const auto avoidable =
      std::ranges::count_if(guest.dropouts, [](const Dropout& each) { return each.avoidable.has_value(); });
  std::vector<Span> spans;
  std::ranges::transform(guest.dropouts, std::back_inserter(spans), &Dropout::span);
  return {{"dropouts", guest.dropouts.size() + guest.unlisted_dropouts},
          {"avoidable_dropouts", static_cast<std::uint64_t>(avoidable) + guest.unlisted_dropouts},
          {"outside_synced_ns", guest.outside_synced.count()},
          {"dropouts_by_cause", tally<DropoutCause>(guest.dropouts, kDropoutCauseNames, &Dropout::cause)},
          {"avoidable_by_reason", tally<Avoidable>(guest.dropouts, kAvoidableNames, &Dropout::avoidable)},
          {"dropout_spans", listed(spans)},
          {"dropout_list", listed(guest.dropouts)},
          {"recoveries_missed_after_leaps", guest.missed_after_leaps.size()},
          {"recoveries_not_judged", guest.not_judged.size()},
          {"spreads_not_judged", guest.spreads_not_judged},
          {"not_judged_spans", listed(guest.not_judged)}};
}

// Over all guests.
Json sums_of(const Json& guests, const char* key) {
  Json sums = Json::object();
  for (const Json& guest : guests) {
    for (const auto& [name, count] : guest[key].items())
      sums[name] = sums.value(name, std::uint64_t{0}) + count.get<std::uint64_t>();
  }
  return sums;
}

Json guests_of(const Scenario& scenario, const Evidence& evidence, const Verdict& verdict) {
  Json guests = Json::array();
  for (const GuestVerdict& guest : verdict.guests) {
    const std::size_t number = guests.size();
    const std::vector<Burst>& bursts = evidence.guests.at(number).exchanges.bursts;
    guests.push_back(
        {{"guest", number},
         {"readings", guest.readings},
         {"rounds", evidence.guests.at(number).round_starts.size()},
         {"first_exchange", bursts.empty() ? Json() : Json(in_seconds(bursts.front().at))},
         {"error_ns", json_of(guest.error)},
         {"bound_ns", json_of(guest.bound)},
         {"translations", json_of(evidence.guests.at(number).translations)},
         {"holdover_bound_ns", guest.worst_holdover_bound.count()},
         {"overshoot_ns", guest.worst_overshoot.count()},
         {"excused_overshoot_ns", json_of(guest.excused_overshoot)},
         {"disorder_after_loss_ns", json_of(guest.disorder_after_loss)},
         {"boot_recovery_ns", json_of(guest.boot_recovery)},
         {"recovery_ns", json_of(guest.fault_recovery)},
         {"recoveries", listed(guest.recoveries)},
         {"firings",
          {{"on_time", guest.firings[0]}, {"late", guest.firings[1]}, {"untrusted", guest.firings[2]}}},
         {"lateness_ns", json_of(guest.lateness)},
         {"scheduler_delay_ns", json_of(guest.scheduler_delay)},
         {"agent", json_of(evidence.guests.at(number).agent, scenario.length + evidence.overrun)}});
    guests.back().update(availability_of(guest));
  }
  return guests;
}

// Each figure comes from whichever guest was worst at it.
Json worst_of(const Json& guests) {
  constexpr std::array<std::pair<const char*, const char*>, 25> kFigures{{
      {"dropouts", "/dropouts"},
      {"avoidable_dropouts", "/avoidable_dropouts"},
      {"outside_synced_ns", "/outside_synced_ns"},
      {"recoveries_missed_after_leaps", "/recoveries_missed_after_leaps"},
      {"recoveries_not_judged", "/recoveries_not_judged"},
      {"spreads_not_judged", "/spreads_not_judged"},
      {"error_p50_ns", "/error_ns/p50"},
      {"error_p99_ns", "/error_ns/p99"},
      {"error_worst_ns", "/error_ns/worst"},
      {"bound_p50_ns", "/bound_ns/p50"},
      {"bound_worst_ns", "/bound_ns/worst"},
      {"recovery_ns", "/recovery_ns"},
      {"boot_recovery_ns", "/boot_recovery_ns"},
      {"overshoot_ns", "/overshoot_ns"},
      {"excused_overshoot_ns", "/excused_overshoot_ns"},
      {"disorder_after_loss_ns", "/disorder_after_loss_ns"},
      {"lateness_p50_ns", "/lateness_ns/p50"},
      {"lateness_p99_ns", "/lateness_ns/p99"},
      {"scheduler_delay_p50_ns", "/scheduler_delay_ns/p50"},
      {"scheduler_delay_p99_ns", "/scheduler_delay_ns/p99"},
      {"lapsed_translations", "/translations/lapsed"},
      {"translation_error_ns", "/translations/added_error_ns"},
      {"translation_bound_ns", "/translations/widest_bound_ns"},
      {"agent_cpu_percent", "/agent/cpu_percent"},
      {"agent_peak_memory_bytes", "/agent/peak_memory_bytes"},
  }};
  Json worst = Json::object();
  for (const auto& [name, place] : kFigures) {
    const Json::json_pointer pointer(place);
    for (const Json& guest : guests) {
      if (!guest.contains(pointer) || guest[pointer].is_null()) continue;
      if (!worst.contains(name) || guest[pointer] > worst[name]["value"])
        worst[name] = {{"value", guest[pointer]}, {"guest", guest["guest"]}};
    }
  }
  return worst;
}

Json assumptions_of(const Verdict& verdict) {
  Json list = Json::array();
  for (std::size_t guest = 0; guest < verdict.guests.size(); ++guest) {
    for (const BrokenAssumption& each : verdict.guests[guest].assumptions) {
      list.push_back({{"guest", guest},
                      {"at", in_seconds(each.at)},
                      {"what", each.what},
                      {"detected_after_ns", json_of(each.detected_after)},
                      {"wrong_readings", each.wrong_readings},
                      {"wrong_for_ns", each.wrong_for.count()},
                      {"worst_excess_ns", each.worst_excess.count()}});
    }
  }
  return list;
}

Quantiles ring_residence_during(const Event& event, const Evidence& evidence) {
  Histogram residence;
  for (const GuestEvidence& guest : evidence.guests) {
    const auto first = std::ranges::lower_bound(guest.paths, event.span.at, {}, &PathSample::at);
    const auto last = std::ranges::lower_bound(guest.paths, event.span.until, {}, &PathSample::at);
    for (const PathSample& sample : std::span(first, last)) {
      const auto span = event.occurrence_from(sample.at);
      if (sample.path == Path::kRing && span && span->contains(sample.at))
        residence.add(sample.residence_to_host);
    }
  }
  return residence.quantiles();
}

// Signals take their time, so a short pause or outage may last longer than was asked.
std::optional<Json> lengths_of(const Event& event, const std::vector<Span>& landed) {
  const bool stops = event.as<Pause>() != nullptr || event.as<Kill>() != nullptr ||
                     event.as<Hang>() != nullptr || event.as<PowerLoss>() != nullptr;
  if (!stops || landed.empty()) return std::nullopt;
  const auto [shortest, longest] = std::ranges::minmax(landed, {}, &Span::length);
  return Json{{"asked", (event.every == Nanos{0} ? event.span.length() : event.lasts).count()},
              {"shortest", shortest.length().count()},
              {"longest", longest.length().count()}};
}

Json lateness_of(std::size_t event, const Evidence& evidence) {
  Nanos begin{};
  Nanos end{};
  for (const LandedFault& fault : evidence.faults) {
    if (fault.event != event) continue;
    begin = std::max(begin, fault.late_begin);
    end = std::max(end, fault.late_end);
  }
  return {{"begin", begin.count()}, {"end", end.count()}};
}

// Of all guests, over the whole run.
Json rates_of(const Scenario& scenario, const Verdict& verdict) {
  const auto rate = [&](double GuestSetup::* per_s, const auto& count) {
    double asked = 0;
    std::uint64_t done = 0;
    for (const GuestSetup& guest : scenario.guests) asked += guest.*per_s;
    for (const GuestVerdict& guest : verdict.guests) done += count(guest);
    return Json{{"asked", asked}, {"reached", static_cast<double>(done) / in_seconds(scenario.length)}};
  };
  return {{"readings", rate(&GuestSetup::reads_per_s, [](const auto& guest) { return guest.readings; })},
          {"firings", rate(&GuestSetup::fires_per_s,
                           [](const auto& guest) { return guest.firings[0] + guest.firings[1]; })}};
}

Json faults_of(const Scenario& scenario, const Evidence& evidence) {
  const auto spans = landed_spans(scenario, evidence);
  Json faults = Json::array();
  for (const Event& event : scenario.events) {
    const std::size_t index = faults.size();
    std::uint64_t landed = index < evidence.hits.size() ? evidence.hits[index] : 0;
    landed += spans[index].size();
    // These are built into the counters.
    if (landed == 0 && (event.as<Frequency>() != nullptr || event.as<Reference>() != nullptr))
      landed = event.occurrences().size();
    if (event.as<SystemClock>() != nullptr) landed = event.occurrences().size();
    Json fault{{"line", event.line},
               {"kind", event.kind()},
               {"label", event.label()},
               {"at", in_seconds(event.span.at)},
               {"until", in_seconds(event.span.until)},
               {"landed", landed}};
    if (const auto lengths = lengths_of(event, spans[index])) {
      fault["lasted_ns"] = *lengths;
      if (!evidence.is_virtual) fault["late_ns"] = lateness_of(index, evidence);
    }
    if (event.as<Neighbours>() != nullptr)
      fault["ring_residence_ns"] = json_of(ring_residence_during(event, evidence));
    faults.push_back(std::move(fault));
  }
  return faults;
}

Json skew_of(const std::vector<Skew>& skews) {
  if (skews.empty()) return {};
  const auto spread = [&](Nanos Skew::* part) {
    Histogram histogram;
    for (const Skew& skew : skews) histogram.add(skew.*part);
    return json_of(histogram.quantiles());
  };
  return {{"total_ns", spread(&Skew::total)},
          {"clock_ns", spread(&Skew::clock)},
          {"scheduler_ns", spread(&Skew::scheduler)}};
}

Json json_of(const FiringPairs& pairs) {
  if (pairs.ticks == 0) return {};
  return {{"ticks", pairs.ticks},
          {"apart", pairs.apart},
          {"share", static_cast<double>(pairs.apart) / static_cast<double>(pairs.ticks)}};
}

std::optional<Usage> all_agents(const Evidence& evidence) {
  std::optional<Usage> total;
  for (const GuestEvidence& guest : evidence.guests) {
    if (!guest.agent) continue;
    const Usage sum = total.value_or(Usage{});
    total = {sum.cpu + guest.agent->cpu, sum.early_cpu + guest.agent->early_cpu,
             sum.peak_memory_bytes + guest.agent->peak_memory_bytes};
  }
  return total;
}

}  // namespace

std::vector<std::vector<Span>> landed_spans(const Scenario& scenario, const Evidence& evidence) {
  std::vector<std::vector<Span>> spans(scenario.events.size());
  for (const LandedFault& fault : evidence.faults) spans.at(fault.event).push_back(fault.span);
  return spans;
}

Json report_of(const Scenario& scenario, const Evidence& evidence, const Verdict& verdict) {
  const PerPath<bool> paths = scenario.paths_in_use();
  Json guests = guests_of(scenario, evidence, verdict);
  return {
      {"held", verdict.held()},
      {"time", evidence.is_virtual ? "virtual" : "live"},
      {"scenario", scenario.origin},
      {"seed", scenario.seed},
      {"seconds", in_seconds(scenario.length)},
      {"hosts", 1},
      {"transport", paths.ring && paths.lane ? "both" : name(paths.ring ? Path::kRing : Path::kLane)},
      {"host", json_of(evidence.host)},
      {"promises", promises_of(verdict)},
      {"breaches", breaches_of(verdict)},
      {"known_bugs", verdict.known_bugs()},
      {"failures", verdict.failures},
      {"broken_assumptions", assumptions_of(verdict)},
      {"worst", worst_of(guests)},
      {"dropouts_by_cause", sums_of(guests, "dropouts_by_cause")},
      {"avoidable_by_reason", sums_of(guests, "avoidable_by_reason")},
      {"firing_skew", skew_of(verdict.skews)},
      {"firings_apart",
       {{"one_thread", json_of(verdict.firing_pairs[0])}, {"two_threads", json_of(verdict.firing_pairs[1])}}},
      {"faults", faults_of(scenario, evidence)},
      {"rates_per_s", evidence.is_virtual ? Json() : rates_of(scenario, verdict)},
      {"daemon", json_of(evidence.daemon, scenario.length + evidence.overrun)},
      {"standby", json_of(evidence.standby, scenario.length + evidence.overrun)},
      {"agents", json_of(all_agents(evidence), scenario.length + evidence.overrun)},
      {"guests", std::move(guests)}};
}

}  // namespace cotime::sim
