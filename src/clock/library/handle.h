// What the C API's handle holds.
#pragma once

#include "clock/reader.h"
#include "clock/waiter.h"

struct cotime_clock {
  explicit cotime_clock(const char* path) : reader(path) {}

  cotime::clock::Reader reader;
  alignas(64) cotime::clock::SpinMargin margin;  // Waits write it, so it is kept off the reader's lines.
};
