// A library of the program's own. So it lies between `cotime run`'s and the kernel, and starts before both.
#pragma once

#include <functional>

#include "common/base/time.h"

namespace beneath {

// Each runs once, when the kernel has answered.
extern std::function<void()> after_setting;
extern std::function<void()> after_reading;

// CLOCK_MONOTONIC, as its constructor read it.
extern const cotime::Nanos began;

}  // namespace beneath
