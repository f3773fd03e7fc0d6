// The page's time series. Each has one entry for each slice of the run, null where nothing was seen.
#include <algorithm>

#include "sim/judge/timeline.h"
#include "sim/report/report.h"

namespace cotime::sim {
namespace {

constexpr std::size_t kSlices = ReaderLog::kSlices;
constexpr std::size_t kMostMarks = 200;  // For each event.

std::size_t slice_at(Nanos time, const Scenario& scenario) {
  const double place = kSlices * in_seconds(time) / in_seconds(scenario.length);
  return static_cast<std::size_t>(std::clamp(place, 0.0, kSlices - 1.0));
}

Json guest_plot(const GuestEvidence& guest) {
  Json least;
  Json most;
  Json bound;
  std::string statuses;
  for (std::size_t i = 0; i < kSlices; ++i) {
    Slice all;
    for (const ReaderLog& log : guest.readers) {
      const Slice& one = log.slices.at(i);
      all = {std::min(all.least_error, one.least_error), std::max(all.most_error, one.most_error),
             std::max(all.most_bound, one.most_bound),
             static_cast<std::uint8_t>(all.statuses | one.statuses)};
    }
    const bool measured = all.least_error <= all.most_error;
    least.push_back(measured ? Json(all.least_error.count()) : Json());
    most.push_back(measured ? Json(all.most_error.count()) : Json());
    bound.push_back(all.most_bound > Nanos{0} ? Json(all.most_bound.count()) : Json());
    statuses += static_cast<char>('0' + all.statuses);
  }
  return {{"least", least}, {"most", most}, {"bound", bound}, {"statuses", statuses}};
}

// The median over the guests, which a single stalled exchange cannot move.
Json medians(std::vector<std::vector<Nanos>>& slices) {
  Json series;
  for (std::vector<Nanos>& values : slices) {
    std::ranges::sort(values);
    series.push_back(values.empty() ? Json() : Json(values[values.size() / 2].count()));
  }
  return series;
}

Json path_plot(const Scenario& scenario, const Evidence& evidence, Path path) {
  const auto series = [&](auto value_of) {
    std::vector<std::vector<Nanos>> slices(kSlices);
    for (const GuestEvidence& guest : evidence.guests) {
      for (const PathSample& sample : guest.paths) {
        if (sample.path == path) slices[slice_at(sample.at, scenario)].push_back(value_of(sample));
      }
    }
    return medians(slices);
  };
  return {{"to_host", series([](const PathSample& s) { return s.to_host + s.residence_to_host; })},
          {"to_guest", series([](const PathSample& s) { return s.to_guest + s.residence_to_guest; })},
          {"corrected_to_host", series([](const PathSample& s) { return s.to_host; })},
          {"corrected_to_guest", series([](const PathSample& s) { return s.to_guest; })}};
}

Json skew_plot(const Scenario& scenario, const Verdict& verdict) {
  const auto series = [&](Nanos Skew::* part) {
    std::vector<std::vector<Nanos>> slices(kSlices);
    for (const Skew& skew : verdict.skews) slices[slice_at(skew.deadline, scenario)].push_back(skew.*part);
    return medians(slices);
  };
  if (verdict.skews.empty()) return {};
  return {{"clock", series(&Skew::clock)}, {"scheduler", series(&Skew::scheduler)}};
}

Json marks(const Scenario& scenario, const Evidence& evidence) {
  const auto landed = landed_spans(scenario, evidence);
  Json list = Json::array();
  for (const Event& event : scenario.events) {
    std::vector<Span> spans = landed[list.size()];
    spans = joined(spans.empty() ? event.occurrences() : spans, Nanos{0});
    if (spans.size() > kMostMarks) spans = {event.span};
    Json mark{{"label", event.label()}, {"spans", Json::array()}, {"guests", Json()}};
    for (const Span& span : spans) mark["spans"].push_back({in_seconds(span.at), in_seconds(span.until)});
    const bool reaches_all =
        event.guests.count() == scenario.guests.size() || event.as<Neighbours>() != nullptr;
    for (std::size_t guest = 0; guest < scenario.guests.size() && !reaches_all; ++guest) {
      if (event.guests[guest]) mark["guests"].push_back(guest);
    }
    list.push_back(std::move(mark));
  }
  return list;
}

}  // namespace

Json plots_of(const Scenario& scenario, const Evidence& evidence, const Verdict& verdict) {
  Json plots{
      {"slices", kSlices}, {"marks", marks(scenario, evidence)}, {"skew", skew_plot(scenario, verdict)}};
  for (const GuestEvidence& guest : evidence.guests) plots["guests"].push_back(guest_plot(guest));
  for (const Path path : kPaths) {
    if (scenario.paths_in_use()[path]) plots["paths"][name(path)] = path_plot(scenario, evidence, path);
  }
  return plots;
}

}  // namespace cotime::sim
