// The built-in readers. They use only libcotime's public API, and judge it against the true time.
#pragma once

#include <cotime.h>

#include <memory>

#include "sim/judge/reader_log.h"
#include "sim/live/setting.h"

namespace cotime::sim {

using OpenClock = std::unique_ptr<cotime_clock, decltype(&cotime_close)>;

// Waits until the guest's clock can be opened.
[[nodiscard]] OpenClock open_clock(const Setting& setting, std::size_t guest);

// One of the guest's `readers`, which share `reads_per_s`. Returns at the scenario's end.
void read_clock(const Setting& setting, std::size_t guest, cotime_clock* clock, ReaderLog& log,
                std::size_t readers, double reads_per_s);

}  // namespace cotime::sim
