#include "monitor/describe.h"

#include <string>

namespace cotime::monitor {

using nlohmann::json;

namespace {

json counts(const records::GuestReport& report) {
  return {{"rounds", report.rounds},
          {"dropouts", report.dropouts},
          {"outside_synced_ns", report.outside_synced.count()},
          {"disruptions", report.disruptions},
          {"contradictions", report.sync.contradictions},
          {"discards", describe(report.discards)}};
}

json path_measurements(const records::PathReport& path, const records::PathDelays& delays) {
  const auto mean = [&](Nanos sum) {
    return path.exchanges == 0 ? 0 : static_cast<double>(sum.count()) / static_cast<double>(path.exchanges);
  };
  return {{"exchanges", path.exchanges},
          {"delay_to_host_ns", delays.to_host.count()},
          {"delay_to_guest_ns", delays.to_guest.count()},
          {"mean_residence_to_host_ns", mean(path.residence_to_host)},
          {"mean_residence_to_guest_ns", mean(path.residence_to_guest)}};
}

json measurements(const records::GuestReport& report) {
  json paths;
  for (const Path path : kPaths)
    paths[std::string(name(path))] = path_measurements(report.paths[path], report.sync.delays[path]);
  return {{"time_ns", ns(report.time)},
          {"error_ns", report.error.count()},
          {"widest_recent_error_ns", report.widest_recent_error.count()},
          {"epoch", report.epoch},
          {"period_ns", report.period.count()},
          {"since_last_sample_ns", report.since_last_sample.count()},
          {"frequency_ppb", report.sync.calibration.frequency_ppb},
          {"frequency_bound_ppb", report.sync.frequency_bound_ppb},
          {"asymmetry_ns", report.sync.calibration.asymmetry_ns},
          {"slew_left_ns", report.sync.slew_left.count()},
          {"needs_new_epoch", report.sync.needs_new_epoch != 0},
          {"paths", paths}};
}

}  // namespace

json describe(const Snapshot& snapshot) {
  json guest{{"status", name(snapshot.state)}};
  if (!snapshot.report) return guest;
  guest["has_marker"] = snapshot.has_marker;
  guest.update(counts(*snapshot.report));
  if (snapshot.current()) guest.update(measurements(*snapshot.report));
  return guest;
}

json describe(const ptp::DiscardCounts& discards) {
  json by_reason;
  for (std::size_t i = 0; i < discards.size(); ++i)
    by_reason[std::string(ptp::kDiscardNames[i])] = discards[i];
  return by_reason;
}

}  // namespace cotime::monitor
