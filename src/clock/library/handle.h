// What the C API's handle holds.
#pragma once

#include "clock/reader.h"

struct cotime_clock {
  explicit cotime_clock(const char* path) : reader(path) {}

  cotime::clock::Reader reader;
};
