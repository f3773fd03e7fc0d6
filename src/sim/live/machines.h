// The machines of one live run, and the instruments on each guest.
#pragma once

#include <deque>

#include "protocol/regions/regions.h"
#include "sim/live/calibration_calls.h"
#include "sim/live/guest_machine.h"
#include "sim/live/host_machine.h"
#include "sim/live/path_watch.h"

namespace cotime::sim {

struct LiveGuest {
  LiveGuest(const Setting& setting, std::size_t number)
      : machine(setting, number),
        calibration(setting, number),
        paths(regions::guest_path(setting.workspace.regions(), std::to_string(number))) {}

  GuestMachine machine;
  CalibrationCalls calibration;
  PathWatch paths;
};

struct Machines {
  explicit Machines(const Setting& setting) : host(setting) {
    for (std::size_t number = 0; number < setting.scenario.guests.size(); ++number)
      guests.emplace_back(setting, number);
  }

  HostMachine host;
  std::deque<LiveGuest> guests;
};

}  // namespace cotime::sim
