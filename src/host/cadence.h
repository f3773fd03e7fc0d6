// How often the daemon checks its reference. Virtual time models the check by the same figures.
#pragma once

#include "base/time.h"

namespace cotime::host {

// While it listens: between two checks of the reference, and two looks at the port table.
constexpr Nanos kHousePeriod{250'000};

// The reference must behave for this long before it is served again.
constexpr Nanos kHoldDown = std::chrono::milliseconds{200};

}  // namespace cotime::host
