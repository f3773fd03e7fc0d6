// The other end of QEMU's dbus-vmstate object, which calls a helper at each save and load of a VM's state.
//
// QEMU expects a message bus with helpers on it. This plays both parts, so the host needs no bus.
#pragma once

#include <functional>

#include "common/platform/descriptor.h"

namespace cotime::vm {

// Serves QEMU until it hangs up. `loaded` runs once the VM's memory is in place, and before the VM does. If
// it throws, the load fails.
void serve_state_calls(platform::Descriptor qemu, const std::function<void()>& loaded);

}  // namespace cotime::vm
