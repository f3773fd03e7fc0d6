// The words for each Shortfall, in the log and for the doctor.
#pragma once

#include <string_view>

#include "common/base/shortfalls.h"

namespace cotime::monitor {

struct ShortfallText {
  std::string_view name;
  std::string_view loss;  // It follows "the agent" or "the daemon".
  std::string_view fix;
};

extern const std::array<ShortfallText, kShortfalls> kShortfallTexts;

// Logs each that has begun or ended since the last call. For one thread of a program.
void log_shortfalls();

}  // namespace cotime::monitor
