// Writes each change of status to the state folder, for `cotime events`.
#pragma once

#include <memory>

#include "agent/service.h"

namespace cotime::guest {

[[nodiscard]] std::unique_ptr<Service> start_event_log(const ServiceContext& context);

}  // namespace cotime::guest
