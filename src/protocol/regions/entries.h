// Opening and making the entries of a folder of regions.
//
// The folder is the daemon's user's, and root works in it too. So no link in it is followed, nothing that is
// opened there can make the caller wait, and what root makes there is given to the folder's owner.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string_view>

#include "common/platform/mapping.h"

namespace cotime::regions {

constexpr std::string_view kDefaultRegionFolder = "/dev/shm/cotime";

// The user that the packaged daemon runs as, if this host has one. It does not wait for a hung disk.
[[nodiscard]] std::optional<uid_t> packaged_user();

// Throws BadInput if root would get to the folder by a link of a user who does not own the folder.
void require_honest_path(const std::filesystem::path& folder);

// Unless it exists. Throws BadInput if a file is in the way. Root makes it as the package would, private to
// the packaged user, if it is the default folder or `for_packaged_daemon`.
void create_folder(const std::filesystem::path& folder, bool for_packaged_daemon = false);

// As platform::create_whole().
bool create_entry(const std::filesystem::path& path, std::string_view head, std::size_t size, mode_t mode,
                  const platform::BeforeLinking& before_linking = {}, platform::Extent used = {});

// Throws BadInput unless it is a plain file. Nor is it opened for writing if it may be a hard link to a file
// that is not cotime's, and that the folder's owner could not write.
[[nodiscard]] platform::Descriptor open_entry(const std::filesystem::path& path, platform::Access access);

// False if there was none.
bool remove_entry(const std::filesystem::path& path);

}  // namespace cotime::regions
