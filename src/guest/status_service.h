// Answers the control command "status", for `cotime status` and `cotime doctor`.
#pragma once

#include "guest/service.h"

namespace cotime::guest {

void add_status_commands(const ServiceContext& context);

}  // namespace cotime::guest
