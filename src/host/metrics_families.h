// The daemon's metrics: their names, help texts and values. It does no I/O.
#pragma once

#include <cotime.h>
#include <prometheus/metric_family.h>

#include <optional>
#include <string>
#include <vector>

#include "host/service.h"
#include "monitor/snapshot.h"

namespace cotime::host {

struct NamedSnapshot {
  std::string name;
  monitor::Snapshot snapshot;
};

[[nodiscard]] std::vector<prometheus::MetricFamily> metric_families(
    const Options& options, const DaemonReport& daemon, const std::vector<NamedSnapshot>& guests,
    const std::optional<cotime_standing>& system_clock = {});

}  // namespace cotime::host
