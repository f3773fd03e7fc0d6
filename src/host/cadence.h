// How often the daemon's timing thread does its chores. Virtual time models the daemon by the same figures.
#pragma once

#include "base/time.h"

namespace cotime::host {

// Between two checks of the reference, and two looks at the roster.
constexpr Nanos kHousePeriod{250'000};

// Readers without a marker can see a pause only if it is longer than this.
constexpr Nanos kPublishingGap{2'000'000};

// The reference must behave for this long before it is served again.
constexpr Nanos kProbation = std::chrono::milliseconds{200};

}  // namespace cotime::host
