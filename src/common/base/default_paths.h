// Where files are unless the operator says otherwise. The programs, the library and the tool must agree.
#pragma once

#include <cstdlib>

namespace cotime {

constexpr const char* kDefaultClockPage = "/run/cotime/clock";
constexpr const char* kDefaultGuestState = "/var/lib/cotime";
constexpr const char* kDefaultHostState = "/var/lib/cotime-host";

// The page that an application reads unless it names one.
[[nodiscard]] inline const char* chosen_clock_page() {
  const char* const named = ::secure_getenv("COTIME_CLOCK");
  return named != nullptr && *named != '\0' ? named : kDefaultClockPage;
}

}  // namespace cotime
