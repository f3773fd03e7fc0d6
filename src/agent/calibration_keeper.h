// The service that saves the guest's calibration in two copies, and offers it at the next start.
#pragma once

#include <memory>

#include "agent/service.h"

namespace cotime::guest {

// Returns at once, whatever the disk does. It answers the control commands "calibration.save" and
// "calibration.show".
[[nodiscard]] std::unique_ptr<Service> start_calibration_keeper(const ServiceContext& context);

}  // namespace cotime::guest
