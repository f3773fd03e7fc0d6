// The agent's settings. Each has a flag, and a key of the same name in the configuration file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "clock/publish/members.h"
#include "common/base/default_paths.h"
#include "common/base/path.h"
#include "servo/sync/synchronizer.h"

namespace cotime::guest {

struct Options {
  std::filesystem::path regions;  // --regions: with `name`, for a guest that is a process on the host.
  std::string name;               // --name
  std::filesystem::path clock = kDefaultClockPage;   // --clock
  std::filesystem::path state = kDefaultGuestState;  // --state: calibration and the event log.
  std::string identity;                              // --identity: by default the machine id.
  std::filesystem::path counter;                     // --counter
  std::filesystem::path vmclock;                     // --vmclock
  std::filesystem::path chrony_socket;               // --chrony-socket: empty for no feed.
  clock::Members members;                            // --members
  PerPath<bool> paths{.ring = true, .lane = true};   // --transport ring|lane|both
  bool pauses_are_marked = false;                    // --pauses-are-marked
  // --sync-hz, --oscillator, --max-unchecked-s, --{ring,lane}-floor-to-{host,guest}-ns, --envelope-*
  sync::Settings sync;
  int rescue_priority = 99;    // --rescue-priority
  std::string fault_module;    // --fault-module
  std::string fault_argument;  // --fault-argument
};

}  // namespace cotime::guest
