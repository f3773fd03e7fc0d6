// The watcher: a small process that stays beside one QEMU, for what no hook can do.
//
// QEMU's arguments name a socket, which takes one connection. So a QEMU cannot start on the region of an
// earlier launch, and the watcher learns which process it is, and of its end. With the nvdimm carrier, QEMU
// also calls the watcher after each load of saved state, and waits for the answer. See
// journal/nvdimm-carrier.md.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>

#include "hypervisor/launcher.h"

namespace cotime::vm {

struct Watch {
  std::filesystem::path region;
  platform::FileId file;  // The region's.
  std::filesystem::path socket;
  platform::FileId socket_file;  // start_watcher() fills this in.
  bool renews = false;           // The carrier is nvdimm.
  Terms terms;
  // If it is not 0, the region is not yet vouched for, and will be only for a QEMU that keeps this frequency.
  std::int64_t tsc_hz = 0;
  std::string launch;  // The record of a launch that ends with this QEMU, if any.
  std::filesystem::path root;

  [[nodiscard]] static Watch parse(const std::string& argument);
};

// For the region at that path, which QEMU opens as `devices` says.
[[nodiscard]] Watch watch_of(const std::filesystem::path& region, const Devices& devices, const Terms& terms,
                             const Places& places);

// Returns the watcher's pid. Only this user may connect, until the socket is given to another.
pid_t start_watcher(Watch watch);

// -1 leaves the user or the group as it is.
void give_socket(const Devices& devices, uid_t user, gid_t group);

}  // namespace cotime::vm
