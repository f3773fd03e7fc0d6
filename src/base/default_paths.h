// Where a guest's files are unless the operator says otherwise. The agent, the library and the tool must
// agree.
#pragma once

namespace cotime {

constexpr const char* kDefaultClockPage = "/run/cotime/clock";
constexpr const char* kDefaultGuestState = "/var/lib/cotime";

}  // namespace cotime
