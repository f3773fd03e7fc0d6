// Writes each guest's dropouts to the daemon's state folder, for `cotime events` on the host.
#pragma once

#include <memory>

#include "daemon/service.h"

namespace cotime::host {

[[nodiscard]] std::unique_ptr<Service> start_event_log(const ServiceContext& context);

}  // namespace cotime::host
