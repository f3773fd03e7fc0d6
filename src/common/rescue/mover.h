// Lets a daemon that has crashed end at once, so that its successor can start.
//
// A killed thread has to run to end, and a responder may be pinned to a core that a real-time task fills. The
// dead daemon cannot move it. So a second process sleeps until the daemon's main thread has gone, and then
// moves the others to its own core and policy, which are known to give turns.
//
// Whoever closes an inotify descriptor last must wait for kernel workers, which queue behind the guests on a
// full host. So the second process also holds the daemon's, until the daemon has gone.
#pragma once

#include "common/platform/descriptor.h"
#include "common/rescue/companion.h"

namespace cotime::rescue {

// Call it on the main thread, before any region or lock is opened. If no process can be had, the daemon does
// without.
[[nodiscard]] Companion start_mover(const platform::Descriptor& watch, bool in_startup_boost);

}  // namespace cotime::rescue
