// Serves Prometheus metrics for the daemon and its guests.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "daemon/service.h"

namespace cotime::host {

// The host and the port of ADDRESS:PORT, or nothing for "off". Throws BadInput for anything else.
[[nodiscard]] std::optional<std::pair<std::string, std::string>> metrics_address(const std::string& address);

// If the address cannot be listened on, it logs so once and keeps trying.
[[nodiscard]] std::unique_ptr<Service> start_metrics(const ServiceContext& context);

}  // namespace cotime::host
