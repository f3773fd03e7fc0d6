// Where files are unless the operator says otherwise. The programs, the library and the tool must agree.
#pragma once

namespace cotime {

constexpr const char* kDefaultClockPage = "/run/cotime/clock";
constexpr const char* kDefaultGuestState = "/var/lib/cotime";
constexpr const char* kDefaultHostState = "/var/lib/cotime-host";

}  // namespace cotime
