// Which defect a test build has: the value of $COTIME_PLANTED.
#pragma once

#include <cstdlib>
#include <string_view>

inline bool planted(std::string_view defect) {
  static const char* const chosen = std::getenv("COTIME_PLANTED");
  return chosen != nullptr && defect == chosen;
}
