// Making the files that a QEMU maps, and letting it open them.
//
// The caller may be root, in folders that other users can write, so nothing here follows a symbolic link.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "transport/regions.h"

namespace cotime::vm {

// Each creates the file unless it exists, as the folder's owner, and gives it the size of its device.
// Throws BadInput if the region exists for the other carrier, or is of another release.
void make_region(const std::filesystem::path& region, transport::Carrier carrier);
void make_ring(const std::filesystem::path& ring);

// Makes `alias` a hard link to the file, whatever it was before, so that QEMU needs no way into the folder.
void link_alias(const std::filesystem::path& file, const std::filesystem::path& alias);

// Each lets one more user or group read and write the file, by its access control list, and shuts nobody out.
void grant(const std::filesystem::path& file, uid_t user);
void grant_group(const std::filesystem::path& file, gid_t group);

// The processes that keep the file open, as a QEMU or an agent does. The daemon and readers only map it.
// It sees only this user's processes, unless it runs as root.
[[nodiscard]] std::vector<pid_t> users_of(const std::filesystem::path& file);

}  // namespace cotime::vm
