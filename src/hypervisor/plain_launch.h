// A launch of a QEMU that libvirt does not manage. Its watcher ends it, when that QEMU has ended.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "hypervisor/launcher.h"

namespace cotime::vm {

struct PlainLaunch {
  std::string name;
  std::filesystem::path regions;
  regions::Carrier carrier = regions::Carrier::kPmem;
  bool may_change_epoch = false;
  std::int64_t tsc_hz = 0;     // 0 for this host's.
  std::optional<gid_t> group;  // One that QEMU runs in, unless it is root.
};

struct Launched {
  LaunchRecord record;
  // QEMU's arguments, which are the same at each launch. The region's device comes last, so that users can
  // add to it.
  std::vector<std::string> arguments;
};

// Throws if the region could not be made, and then leaves nothing on which a QEMU could start.
[[nodiscard]] Launched launch(const PlainLaunch& asked, const Places& places);

// Ends a launch of that region's name which no QEMU uses, so that the name can be given a region that lasts.
// Throws if this user may not, or if a QEMU does use it.
void end_unused_launch(const std::filesystem::path& region, const Places& places);

}  // namespace cotime::vm
