// One owner for a file, who can be named. The kernel frees the lock when the owner dies.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string_view>

#include "common/platform/descriptor.h"

namespace cotime::platform {

// Holds the lock for as long as the result lives. Throws std::runtime_error, naming the owner, if another
// `role` has it.
[[nodiscard]] Descriptor lock_as_owner(Descriptor file, const std::filesystem::path& path,
                                       std::string_view role);

// The process that holds the lock, if any.
[[nodiscard]] std::optional<pid_t> owner_of(const Descriptor& file, const std::filesystem::path& path);

}  // namespace cotime::platform
