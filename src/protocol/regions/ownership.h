// One daemon and one standby for a folder, and one agent for a region.
//
// The owner locks the file itself, which is where every release looks for it. But those who may only read the
// file can hold a lock on it too. The owner then locks a private file beside it instead.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string_view>

#include "common/platform/descriptor.h"

namespace cotime::regions {

// Holds the lock for as long as the result lives. Throws std::runtime_error, naming the owner, if another
// `role` has it.
[[nodiscard]] platform::Descriptor own_entry(const std::filesystem::path& path, std::string_view role);

// Empty too if there is no such file.
[[nodiscard]] std::optional<pid_t> owner_of_entry(const std::filesystem::path& path);

// Empty too if this user may not look.
[[nodiscard]] std::optional<pid_t> daemon_of(const std::filesystem::path& folder);

// Likewise, for a standby that a daemon has briefed.
[[nodiscard]] std::optional<pid_t> standby_of(const std::filesystem::path& folder);

}  // namespace cotime::regions
