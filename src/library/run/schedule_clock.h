// Reads the schedule's timescale and the kernel's clock as a pair.
#pragma once

#include <cotime.h>

#include <cstdint>

#include "library/run/ledger.h"

namespace cotime::run {

// One moment on three clocks.
struct Fix {
  cotime_reading now;  // On the schedule's timescale.
  cotime_reading reference;
  std::int64_t kernel;
  std::int64_t offset;  // The ledger's, from before the readings.
  bool trusted;

  // On one handle, it changes at each disruption. 0 while the clock is not trusted.
  [[nodiscard]] std::uint64_t stretch() const { return trusted ? now.epoch + now.disruptions : 0; }
};

// Reads the schedule's timescale. It stays open for the life of the process.
struct ScheduleClock {
  cotime_clock* clock = nullptr;
  cotime_cycle* cycle = nullptr;  // Only to read UTC or TAI as a cycle does. Null on the reference.

  // Returns what cotime_open() does. Within a loop, it waits for the agent no longer than a read would.
  [[nodiscard]] int open(const Ledger& ledger, bool in_loop = false);

  // UNSYNCED unless it is open.
  [[nodiscard]] Fix fix(const Ledger& ledger, std::int64_t (*kernel_now)()) const;
};

}  // namespace cotime::run
