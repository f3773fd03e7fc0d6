// The service that keeps the second copy of every guest's calibration.
#pragma once

#include <memory>

#include "daemon/service.h"

namespace cotime::host {

// Returns at once, whatever the disk does.
[[nodiscard]] std::unique_ptr<Service> start_calibration_replica(const ServiceContext& context);

}  // namespace cotime::host
