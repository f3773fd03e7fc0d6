// The names in /dev/shm by which a QEMU opens its files, so that it needs no way into the daemon's folder.
//
// Any user can make an entry there first. Whatever has the name is put out of the way in one step, and the
// folder's sticky bit then keeps other users from replacing ours.
#pragma once

#include <filesystem>

#include "platform/descriptor.h"

namespace cotime::vm {

// Makes `alias` a hard link to the open file. A QEMU that is starting never finds the name missing.
void link_alias(const platform::Descriptor& file, const std::filesystem::path& alias);

// The same with a symbolic link, for a file on another file system.
void point_alias(const std::filesystem::path& file, const std::filesystem::path& alias);

void clear_alias(const std::filesystem::path& alias);

}  // namespace cotime::vm
