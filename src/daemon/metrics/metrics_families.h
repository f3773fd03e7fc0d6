// The daemon's metrics: their names, help texts and values. It does no I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "daemon/service.h"
#include "monitor/condition.h"
#include "monitor/standby.h"

namespace cotime::host {

// In Prometheus's text format.
[[nodiscard]] std::string metrics_text(const Options& options, const DaemonReport& daemon,
                                       const std::vector<monitor::Condition>& guests,
                                       const std::optional<records::Translation>& translation = {},
                                       const UtcDropouts& utc_dropouts = {}, bool may_have_lost_vm = false,
                                       const monitor::Standby& standby = {});

}  // namespace cotime::host
