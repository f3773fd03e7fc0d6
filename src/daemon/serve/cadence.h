// The spans that a responder keeps to. Virtual time models it by the same figures.
#pragma once

#include <cstddef>

#include "common/base/time.h"
#include "servo/rounds/timetable.h"

namespace cotime::host {

// With two, a guest on the core of one has a single chance left. More cost an idle host wake-ups.
constexpr std::size_t kResponders = 4;

// Between two publications of the host's time.
[[nodiscard]] constexpr Nanos publishing_period(bool polls) {
  return polls ? rounds::kTick / 4 : rounds::kTick;
}

// A standby serves while the daemon is this late for a tick. It looks twice after each tick, this far apart,
// so that UTC and TAI go on even if one of its threads is held up too.
constexpr Nanos kDaemonLate{1'500'000};
constexpr Nanos kStandbyPolls{2'000'000};

// While it listens: between two checks of the reference, and two polls of the port table.
constexpr Nanos kHousePeriod{250'000};

// A guest that has been silent for this long since its last reply has ended its burst.
constexpr Nanos kBurstGap{12'000};

// The reference must behave for this long before it is served again.
constexpr Nanos kHoldDown = std::chrono::milliseconds{200};

}  // namespace cotime::host
