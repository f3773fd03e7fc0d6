// The main thread of cotime-host. It starts the responders and the services.
#pragma once

#include "daemon/options.h"

namespace cotime::host {

// Serves until SIGTERM or SIGINT.
void run_daemon(const Options& options);

}  // namespace cotime::host
