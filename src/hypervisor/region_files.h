// Making the files that a QEMU maps, and letting it open them.
//
// The caller may be root, in folders that other users can write, so nothing here follows a symbolic link.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/platform/file_facts.h"
#include "protocol/regions/regions.h"

namespace cotime::vm {

// Each creates the file unless it exists, for the folder's owner, and gives it the size of its device.
// Throws BadInput if the region exists for the other carrier, or is of another release.
void make_region(const std::filesystem::path& region, regions::Carrier carrier);
void make_ring(const std::filesystem::path& ring);

// Empty for an empty name. Throws BadInput if there is no such group.
[[nodiscard]] std::optional<gid_t> group_named(const std::string& name);

// Each lets one more user or group read and write the file, by its access control list, and shuts nobody out.
void grant(const std::filesystem::path& file, uid_t user);
void grant_group(const std::filesystem::path& file, gid_t group);

// Links the file at the name by which QEMU opens it. In /dev/shm a file's owner can replace that name, so
// root takes the file over, and grants it to its owner instead.
void give_alias(const platform::Descriptor& opened, const std::filesystem::path& file,
                const std::filesystem::path& alias);

struct RegionUsers {
  std::map<platform::FileId, std::vector<pid_t>> known;
  std::vector<pid_t> unseen;  // They could not be looked through in time, and so may use any.
};

// The processes that keep the file open, as a QEMU or an agent does. The daemon and readers only map it.
// These see only this user's processes, unless they run as root.
[[nodiscard]] RegionUsers users_of_regions();
[[nodiscard]] std::vector<pid_t> users_of(const std::filesystem::path& file);

}  // namespace cotime::vm
