#include "sim/live/path_watch.h"

#include <utility>

namespace cotime::sim {

void PathWatch::poll(Nanos now, std::vector<PathSample>& samples) {
  const auto* const region = region_.current<transport::GuestRegion>();
  const auto report = region == nullptr ? std::nullopt : region->report.read();
  if (!report) return;
  const auto before = std::exchange(last_, *report);
  if (before.agent_id != report->agent_id) return;
  for (const Path path : kPaths) {
    const records::PathReport& first = before.paths[path];
    const records::PathReport& last = report->paths[path];
    const auto exchanges = static_cast<std::int64_t>(last.exchanges - first.exchanges);
    if (exchanges <= 0) continue;
    samples.push_back(
        {.at = now,
         .path = path,
         .to_host = report->sync.delays[path].to_host,
         .to_guest = report->sync.delays[path].to_guest,
         .residence_to_host = (last.residence_to_host - first.residence_to_host) / exchanges,
         .residence_to_guest = (last.residence_to_guest - first.residence_to_guest) / exchanges});
  }
}

}  // namespace cotime::sim
