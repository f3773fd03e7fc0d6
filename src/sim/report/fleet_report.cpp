#include "sim/report/fleet_report.h"

#include <tuple>

namespace cotime::sim {
namespace {

constexpr std::size_t kListedForFleet = 1000;

auto badness(const Json& report) {
  return std::tuple{report["held"] != true, report["worst"]["avoidable_dropouts"]["value"],
                    report["worst"]["dropouts"]["value"], report["seed"]};
}

void add_to(Json& sum, const Json& term) {
  sum = (sum.is_null() ? 0 : sum.get<std::uint64_t>()) + term.get<std::uint64_t>();
}

Json with_seed(Json entry, const Json& host) {
  entry["seed"] = host["seed"];
  return entry;
}

void merge(const Json& host, Json& fleet) {
  Json line{{"seed", host["seed"]}, {"held", host["held"]}};
  for (const char* figure : {"dropouts", "avoidable_dropouts", "outside_synced_ns", "error_worst_ns"})
    line[figure] = host["worst"].value(figure, Json{{"value", nullptr}})["value"];
  fleet["each_host"].push_back(std::move(line));
  for (const char* counts : {"dropouts_by_cause", "avoidable_by_reason"}) {
    for (const auto& [name, count] : host[counts].items()) add_to(fleet[counts][name], count);
  }
  for (const auto& [name, promise] : host["promises"].items()) {
    Json& sum = fleet["promises"][name];
    sum["title"] = promise["title"];
    add_to(sum["checked"], promise["checked"]);
    add_to(sum["breaches"], promise["breaches"]);
    add_to(sum["known_misses"], promise["known_misses"]);
    sum["held"] = sum["breaches"] == 0 && sum["known_misses"] == 0;
  }
  for (const Json& name : host["known_bugs"]) {
    if (std::ranges::count(fleet["known_bugs"], name) == 0) fleet["known_bugs"].push_back(name);
  }
  for (const auto& [name, figure] : host["worst"].items()) {
    Json& worst = fleet["worst"][name];
    if (worst.is_null() || figure["value"] > worst["value"]) worst = with_seed(figure, host);
  }
  for (const char* list : {"breaches", "broken_assumptions"}) {
    for (const Json& entry : host[list]) {
      if (fleet[list].size() < kListedForFleet) fleet[list].push_back(with_seed(entry, host));
    }
  }
  for (const Json& fault : host["faults"]) {
    Json& faults = fleet["faults"];
    auto sum = std::ranges::find(faults, fault["kind"], [](const Json& each) { return each["kind"]; });
    if (sum == faults.end()) sum = faults.insert(sum, Json{{"kind", fault["kind"]}});
    add_to((*sum)["landed"], fault["landed"]);
  }
}

}  // namespace

void FleetReport::add(Json report, const std::function<Json()>& plots) {
  if (worst_.is_null() || badness(report) > badness(worst_)) {
    worst_ = report;
    worst_plots_ = plots();
  }
  report.erase("guests");
  const std::uint64_t seed = report["seed"];
  summaries_[seed] = std::move(report);
}

Json FleetReport::report() const {
  if (hosts() == 1) return worst_;
  Json fleet = worst_;
  fleet["hosts"] = hosts();
  fleet["seed"] = summaries_.begin()->first;
  fleet["worst_host_seed"] = worst_["seed"];
  for (const char* key : {"promises", "worst", "breaches", "known_bugs", "broken_assumptions", "faults",
                          "dropouts_by_cause", "avoidable_by_reason"})
    fleet[key].clear();
  for (const auto& [seed, host] : summaries_) merge(host, fleet);
  return fleet;
}

}  // namespace cotime::sim
