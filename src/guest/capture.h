// Hands the messages of each exchange to `cotime capture`, and costs nothing while nobody asks.
//
// The control command "capture" takes {"from": N} and returns {"next": N, "missed": N, "exchanges": [...]}.
// A first call leaves out "from". Several callers may follow along at once.
#pragma once

#include <memory>

#include "guest/service.h"

namespace cotime::guest {

[[nodiscard]] std::unique_ptr<Service> start_capture(const ServiceContext& context);

}  // namespace cotime::guest
