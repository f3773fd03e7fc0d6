// How the dates in a guest's report are tied to UTC. An agent leaves this in its region for the next one.
#pragma once

#include <cstdint>

#include "common/base/time.h"

namespace cotime::records {

// The host's UTC less its reference.
struct UtcOffset {
  std::uint64_t timescale = 0;
  Nanos offset{};

  friend bool operator==(const UtcOffset&, const UtcOffset&) = default;
};

// The start of a dropout across which the reference may have stepped.
struct BeforeAlarm {
  RawTime counter{};
  UtcOffset utc;

  friend bool operator==(const BeforeAlarm&, const BeforeAlarm&) = default;
};

struct Dating {
  std::uint64_t agent_id = 0;
  UtcOffset utc;  // Zeros stand for none.
  // Unless this is 0, the dates have followed the clock to another timescale, and may be late by a pause.
  Nanos moved_since_utc{};
  BeforeAlarm before_alarm;

  friend bool operator==(const Dating&, const Dating&) = default;
};

}  // namespace cotime::records
