// A second process that keeps the time going while the daemon does not. It runs the daemon's own responders.
//
// It decides nothing: it admits no guest, begins no timescale and ends no alarm. It uses no disk, and puts
// nothing in the folder of regions. journal/standby.md has the design.
#pragma once

#include "daemon/options.h"

namespace cotime::host {

// Runs until SIGTERM or SIGINT.
void run_standby(Options options);

}  // namespace cotime::host
