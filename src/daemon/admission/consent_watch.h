// Deletes a consent's file as soon as its guest has answered, so that a region may be lost afterwards.
#pragma once

#include <memory>

#include "daemon/service.h"

namespace cotime::host {

[[nodiscard]] std::unique_ptr<Service> start_consent_watch(const ServiceContext& context);

}  // namespace cotime::host
