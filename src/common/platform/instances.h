// Finds the running programs that were started with the same settings file as this one.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

namespace cotime::platform {

// For each process named `program` with `--config settings`, the names of the files that it has open, deleted
// or not. Anybody can start such a process, so only those of root, of this user and of `also` count.
[[nodiscard]] std::vector<std::vector<std::filesystem::path>> files_of_instances(
    std::string_view program, const std::filesystem::path& settings, std::optional<uid_t> also = {});

}  // namespace cotime::platform
