// The names in /dev/shm by which a QEMU opens its files, so that it needs no way into the daemon's folder.
//
// Any user can make an entry there first. Whatever has the name is put out of the way in one step, and the
// folder's sticky bit then keeps other users from replacing ours.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "common/platform/descriptor.h"

namespace cotime::vm {

// Makes `alias` a hard link to the open file. A QEMU that is starting never finds the name missing.
void link_alias(const platform::Descriptor& file, const std::filesystem::path& alias);

// The same with a symbolic link, for a file on another file system.
void point_alias(const std::filesystem::path& file, const std::filesystem::path& alias);

// Leaves the file under that name only in the process's own mount namespace. Others find the blank that a
// QEMU would make, and the process loses its own when that goes. False if nothing changed, as when it has our
// namespace.
bool confine_alias(const platform::Descriptor& file, const std::filesystem::path& alias, pid_t process);

// The same with a listening socket, to which only this user may connect. One connection at most
// waits there to be accepted.
[[nodiscard]] platform::Descriptor listen_at_alias(const std::filesystem::path& alias);

void clear_alias(const std::filesystem::path& alias);

}  // namespace cotime::vm
