// Looks after the consents in the regions. With `may_change_epoch` it gives them to agents of 0.7.0.
// It deletes a consent's file as soon as its guest has answered, so that a region may be lost afterwards.
#pragma once

#include <memory>

#include "daemon/service.h"

namespace cotime::host {

[[nodiscard]] std::unique_ptr<Service> start_consent_watch(const ServiceContext& context);

}  // namespace cotime::host
