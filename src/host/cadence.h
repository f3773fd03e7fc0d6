// The spans that a responder keeps to. Virtual time models it by the same figures.
#pragma once

#include "base/time.h"
#include "rounds/timetable.h"

namespace cotime::host {

// Between two publications of the host's time.
[[nodiscard]] constexpr Nanos publishing_period(bool polls) {
  return polls ? rounds::kTick / 4 : rounds::kTick;
}

// While it listens: between two checks of the reference, and two looks at the port table.
constexpr Nanos kHousePeriod{250'000};

// A guest that has been silent for this long since its last reply has ended its burst.
constexpr Nanos kBurstGap{12'000};

// The reference must behave for this long before it is served again.
constexpr Nanos kHoldDown = std::chrono::milliseconds{200};

}  // namespace cotime::host
