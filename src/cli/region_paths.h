// From what the operator typed to the files that are meant.
#pragma once

#include <filesystem>
#include <string>

#include "base/errors.h"
#include "platform/held_folder.h"
#include "regions/regions.h"

namespace cotime::cli {

// The one spelling of a folder, with no slash at its end. libvirt's names for regions are made from it.
[[nodiscard]] inline std::filesystem::path canonical_folder(const std::filesystem::path& folder) {
  return platform::honest_path(folder);
}

// Throws BadInput unless the guest has one.
[[nodiscard]] inline std::filesystem::path existing_region(const std::filesystem::path& folder,
                                                           const std::string& guest) {
  std::filesystem::path region = regions::guest_path(folder, guest);
  if (!exists(symlink_status(region))) throw BadInput(folder.string() + " has no guest named " + guest);
  return region;
}

}  // namespace cotime::cli
