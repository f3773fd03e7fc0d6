// What every launch of a VM does, whether libvirt's hook or `cotime launch` asks for it: it gives the new
// QEMU a fresh region, which is marked and vouched for.
#pragma once

#include <filesystem>
#include <functional>
#include <stdexcept>
#include <string>

#include "hypervisor/devices.h"
#include "hypervisor/launch_record.h"
#include "hypervisor/places.h"
#include "protocol/regions/folder_lock.h"
#include "protocol/regions/regions.h"

namespace cotime::vm {

// What the host tells the guest of one launch.
struct Terms {
  bool vouched = false;
  bool may_change_epoch = false;
  TscRate rate;
};

struct Machine {
  std::string name;
  std::string uuid;                   // It names the launch's record.
  std::filesystem::path regions;      // The daemon's folder.
  std::filesystem::path provisioned;  // Where `cotime provision` would have made a region for its device.
  Devices devices;
};

class Launcher {
 public:
  Launcher(Machine machine, Places places) : machine_(std::move(machine)), places_(std::move(places)) {}

  [[nodiscard]] const Machine& machine() const { return machine_; }

  // Runs a step that the launch can do without. Returns its trouble, if any, which also goes to the log.
  std::string attempt(const std::function<void()>& step) const;

  // Makes the region, marks it, and gives it the name by which QEMU opens it. `record` says how far that got.
  void provide_region(LaunchRecord& record, const Terms& terms) const;

  // A guest can do without the ring, but must not get another user's file for it.
  void provide_ring() const;

  // No launch needs that region, so this deletes it unless it is in use.
  void remove_provisioned() const;

 private:
  [[nodiscard]] std::string guest_name() const;
  std::string claim_region(LaunchRecord& record) const;

  Machine machine_;
  Places places_;
};

// Tells the guest of a region that has been marked for this launch.
void vouch(transport::GuestRegion& region, const Terms& terms, const Places& places);

// Why this host cannot vouch for a KVM guest whose TSC has that rate, or else nothing.
[[nodiscard]] std::string doubt_of_host(const TscRate& rate, const Places& places);

// Makes launches take turns. Hold it while choosing a name, and while taking room, which a rehearsal would
// otherwise deny to a real launch.
[[nodiscard]] regions::FolderLock turn_among_launches(const Places& places);

// Deletes the launch's record and its region.
void end_launch(const Places& places, const std::string& uuid);

// Makes the region at `path` what a launch provides, after QEMU has copied a saved one over it. The guest
// must not run meanwhile.
void renew_region(const platform::Descriptor& file, const std::filesystem::path& path, const Terms& terms,
                  const Places& places);

}  // namespace cotime::vm
