// Keeps a device's name on one VM's region until that VM's QEMU has opened it.
//
// A clone has its original's name for the device, and the two may start at once. Each step of the hook is a
// process of its own, so the lock is a file that names the VM and the libvirt daemon that is starting it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "vm/places.h"

namespace cotime::vm {

// Waits while another VM has the lock, unless the daemon that was starting it has died.
void lock_alias(const Places& places, const std::filesystem::path& alias, const std::string& uuid,
                std::int64_t daemon);

// If this VM has the lock: deletes the alias, and lets go.
void unlock_alias(const Places& places, const std::filesystem::path& alias, const std::string& uuid);

}  // namespace cotime::vm
