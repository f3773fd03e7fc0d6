// What the simulated disk remembers, in hidden folders inside a state folder.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>

#include "storage/store/database.h"
#include "storage/store/local_store.h"

namespace cotime::sim::disk {

[[nodiscard]] inline std::array<std::filesystem::path, 2> store_files(const std::filesystem::path& state) {
  return {state / store::kStoreFile, store::Database::log_of(state / store::kStoreFile)};
}

// The file as it was last flushed. If there is none, all of the file is flushed.
[[nodiscard]] inline std::filesystem::path flushed_copy(const std::filesystem::path& file) {
  return file.parent_path() / ".flushed" / file.filename();
}

// A state folder as it was after its first commit.
[[nodiscard]] inline std::filesystem::path backup_of(const std::filesystem::path& state) {
  return state / ".backup";
}

using Bytes = std::optional<std::string>;  // Empty for a missing file.

[[nodiscard]] Bytes read_file(const std::filesystem::path& file);

// Replaces or removes the file in one step, and makes its folder if need be.
void write_file(const std::filesystem::path& file, const Bytes& bytes);

}  // namespace cotime::sim::disk
