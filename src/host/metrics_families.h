// The daemon's metrics: their names, help texts and values. It does no I/O.
#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <vector>

#include "host/service.h"
#include "monitor/sighting.h"

namespace cotime::host {

struct NamedSighting {
  std::string name;
  monitor::Sighting sighting;
};

[[nodiscard]] std::vector<prometheus::MetricFamily> metric_families(const Options& options,
                                                                    const DaemonReport& daemon,
                                                                    const std::vector<NamedSighting>& guests);

}  // namespace cotime::host
