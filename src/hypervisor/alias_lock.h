// Keeps a device's name on one VM's region until that VM's QEMU has opened it.
//
// A clone has its original's name for the device, and the two may start at once. Each step of the hook is a
// process of its own, so the lock is a file that names the VM and the libvirt daemon that is starting it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "hypervisor/places.h"

namespace cotime::vm {

// Waits while another VM has the lock, unless the daemon that was starting it has died.
void lock_alias(const Places& places, const std::filesystem::path& alias, const std::string& uuid,
                std::int64_t daemon);

// If this VM has the lock: deletes the alias, unless `confine` keeps it for this VM alone, and lets go.
void unlock_alias(const Places& places, const std::filesystem::path& alias, const std::string& uuid,
                  const std::function<bool()>& confine = {});

// Deletes the blank that confine_alias() has left, once no running VM has that name for its device.
void clear_unused_alias(const Places& places, const std::filesystem::path& alias);

}  // namespace cotime::vm
