// Which region each running VM has, by its UUID. The hook writes a VM's record at its start.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "common/platform/file_facts.h"
#include "hypervisor/places.h"
#include "hypervisor/tsc_rate.h"

namespace cotime::vm {

struct LaunchRecord {
  std::filesystem::path region;
  std::filesystem::path alias;  // The name by which QEMU opened it.
  std::string guest;  // The region's name in `cotime status`; empty if the VM could not be given one.
  bool vouched = false;
  std::string trouble;  // Why it is not vouched for.
  std::string watcher;  // Without this process, as process_id() gives it, an nvdimm VM cannot be saved.
  // Whether or not the host may state it yet.
  TscRate rate{.doubt = "it was launched by an earlier release"};
  // Of the region's file, or 0 if it is not known. No other file gets it while QEMU has this one open.
  std::uint64_t inode = 0;
  std::uint64_t device = 0;
  std::string vm;       // Its name in libvirt.
  std::string starter;  // The libvirt daemon that began the launch, as process_id() gives it.
  bool ran = false;     // QEMU has started, so libvirt will tell the hook of its end.

  [[nodiscard]] platform::FileId file() const { return {device, inode}; }

  // True if the file has been deleted or replaced. False too for a user who may not look.
  [[nodiscard]] bool has_lost_region() const;
};

void write_launch(const Places& places, const std::string& uuid, const LaunchRecord& record);
void forget_launch(const Places& places, const std::string& uuid);

// Empty if the hook did not see this VM start, or its record is damaged.
[[nodiscard]] std::optional<LaunchRecord> launch_of(const std::string& uuid, const Places& places = {});
[[nodiscard]] std::map<std::string, LaunchRecord> launches_by_uuid(const Places& places);

// The guests of that folder whose VMs run on a lost region, or on a blank device.
[[nodiscard]] std::set<std::string> launched_without_region(const std::filesystem::path& regions);

// One word that no later process of the same pid has. Empty if there is no such process.
[[nodiscard]] std::string process_id(std::int64_t pid);
[[nodiscard]] bool is_alive(const std::string& id);

// Creates the folder if need be. Nobody sees half of the text, and anybody may read it.
void replace_text(const std::filesystem::path& file, const std::string& text);

}  // namespace cotime::vm
