// Answers the control command "status", for `cotime status` and `cotime doctor`.
#pragma once

#include <memory>

#include "agent/service.h"

namespace cotime::guest {

[[nodiscard]] std::unique_ptr<Service> start_status_service(const ServiceContext& context);

}  // namespace cotime::guest
