// This process's writable mappings of PCI devices.
//
// Linux leaves such a mapping in place when its device is unplugged, and gives the address to the next one.
// Nothing here allocates or takes a lock.
#pragma once

#include <cstddef>
#include <string_view>

namespace cotime::platform {

// Does nothing unless `path` is an ivshmem device's memory. False if the mapping could not be noted.
[[nodiscard]] bool note_pluggable(void* start, std::size_t size, std::string_view path) noexcept;

// Call it before the mapping ends.
void forget_pluggable(const void* start) noexcept;

[[nodiscard]] bool has_pluggable() noexcept;

// Puts private zeros in place of each mapping whose device has gone. A signal handler may call it.
void drop_unplugged() noexcept;

}  // namespace cotime::platform
