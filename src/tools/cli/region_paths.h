// From what the operator typed to the files that are meant.
#pragma once

#include <filesystem>
#include <string>

#include "common/base/errors.h"
#include "protocol/regions/regions.h"

namespace cotime::cli {

// Throws BadInput unless the guest has one.
[[nodiscard]] inline std::filesystem::path existing_region(const std::filesystem::path& folder,
                                                           const std::string& guest) {
  std::filesystem::path region = regions::guest_path(folder, guest);
  if (!exists(symlink_status(region))) throw BadInput(folder.string() + " has no guest named " + guest);
  return region;
}

}  // namespace cotime::cli
