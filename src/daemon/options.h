// The daemon's settings. Each has a flag, and a key of the same name in the configuration file.
#pragma once

#include <filesystem>
#include <string>

#include "common/base/default_paths.h"
#include "protocol/regions/regions.h"

namespace cotime::host {

enum class Mode : bool { kPoll, kWindows };
enum class Role : bool { kDaemon, kStandby };

struct Options {
  Role role = Role::kDaemon;                                     // --standby, which has no key.
  std::filesystem::path regions{regions::kDefaultRegionFolder};  // --regions
  std::filesystem::path state = kDefaultHostState;               // --state
  std::string identity;                                          // --identity: by default the machine id.
  std::string metrics = "127.0.0.1:9788";                        // --metrics: an address and port, or "off".
  Mode mode = Mode::kWindows;                                    // --mode poll|windows
  int cpu = -1;                                                  // --cpu: one responder, pinned there.
  int rescue_priority = 98;                                      // --rescue-priority
  std::string reference = "raw";                                 // --reference raw|monotonic|tai|/dev/ptpN
  double steering_limit_ppm = 0;                                 // --steering-limit-ppm
  std::string time_source = "auto";                              // --time-source
  bool may_change_epoch = false;                                 // --may-change-epoch
  std::filesystem::path counter;                                 // --counter
  std::string fault_module;                                      // --fault-module
  std::string fault_argument;                                    // --fault-argument
};

}  // namespace cotime::host
