// The daemon's metrics: their names, help texts and values. It does no I/O.
#pragma once

#include <cotime.h>
#include <prometheus/metric_family.h>

#include <optional>
#include <vector>

#include "host/service.h"
#include "monitor/condition.h"

namespace cotime::host {

[[nodiscard]] std::vector<prometheus::MetricFamily> metric_families(
    const Options& options, const DaemonReport& daemon, const std::vector<monitor::Condition>& guests,
    const std::optional<cotime_standing>& system_clock = {}, const UtcDropouts& utc_dropouts = {});

}  // namespace cotime::host
