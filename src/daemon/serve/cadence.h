// The intervals by which a responder works. Virtual time models it with the same figures.
#pragma once

#include <cstddef>

#include "common/base/time.h"
#include "servo/rounds/timetable.h"

namespace cotime::host {

// With only two responders, a guest that shares the core of one would depend wholly on the other. More than
// four would cost an idle host more wake-ups.
constexpr std::size_t kResponders = 4;

// The time between two publications of the host's time.
[[nodiscard]] constexpr Nanos publishing_period(bool polls) {
  return polls ? rounds::kTick / 4 : rounds::kTick;
}

// A standby serves while the daemon is this late for a tick. It polls twice after each tick, kStandbyPolls
// apart, so that UTC and TAI go on even if one of its threads is held up too.
constexpr Nanos kDaemonLate{1'500'000};
constexpr Nanos kStandbyPolls{2'000'000};

// How often a listening responder checks the reference, and polls for a new port table.
constexpr Nanos kHousePeriod{250'000};

// A guest that has been silent for this long since its last reply has ended its burst.
constexpr Nanos kBurstGap{12'000};

// The reference must behave for this long before it is served again.
constexpr Nanos kHoldDown = std::chrono::milliseconds{200};

}  // namespace cotime::host
