// Serves Prometheus metrics for the daemon and its guests.
#pragma once

#include <memory>

#include "host/service.h"

namespace cotime::host {

// Throws BadInput unless options.metrics is "off" or ADDRESS:PORT. If that cannot be listened on, it logs
// so once and keeps trying.
[[nodiscard]] std::unique_ptr<Service> start_metrics(const ServiceContext& context);

}  // namespace cotime::host
