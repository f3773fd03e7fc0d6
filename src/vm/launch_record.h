// Which region each running VM has, by its UUID. The hook writes a VM's record at its start.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "vm/places.h"

namespace cotime::vm {

struct LaunchRecord {
  std::filesystem::path region;
  std::filesystem::path alias;  // The name by which QEMU opened it.
  std::string guest;  // The region's name in `cotime status`; empty if the VM could not be given one.
  bool vouched = false;
  std::string trouble;  // Why it is not vouched for.
  // Of the region's file, or 0 if it is not known. No other file gets it while QEMU has this one open.
  std::uint64_t inode = 0;

  // True if the file has been deleted or replaced. False too for a user who may not look.
  [[nodiscard]] bool has_lost_region() const;
};

void write_launch(const Places& places, const std::string& uuid, const LaunchRecord& record);
void forget_launch(const Places& places, const std::string& uuid);

// Empty if the hook did not see this VM start.
[[nodiscard]] std::optional<LaunchRecord> launch_of(const std::string& uuid, const Places& places = {});
[[nodiscard]] std::vector<LaunchRecord> launches(const Places& places = {});

// Creates the folder if need be. Nobody sees half of the text.
void replace_text(const std::filesystem::path& file, const std::string& text);

}  // namespace cotime::vm
