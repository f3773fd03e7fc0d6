// Descriptors that cannot be turned into write access. Whoever holds an ordinary one can open its file again
// through /proc, and is then checked only against the file's owner and the mount that it came through.
#pragma once

#include <filesystem>

#include "common/platform/descriptor.h"

namespace cotime::clock {

// Opens `file` through a mount of its own, which is read-only and opens no device again. That takes
// CAP_SYS_ADMIN or a user namespace, and without either the descriptor is an ordinary one. Throws
// std::system_error if the file cannot be opened at all.
[[nodiscard]] platform::Descriptor open_for_lending(const std::filesystem::path& file);

}  // namespace cotime::clock
