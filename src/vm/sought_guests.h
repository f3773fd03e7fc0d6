// Which regions a command or a hook means, given what the libvirt hook has recorded.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "regions/predecessors.h"
#include "vm/launch_record.h"

namespace cotime::vm {

class SoughtGuests {
 public:
  // The guest of that name, and the VM of that name whatever its region is called. With no name, all.
  SoughtGuests(const std::filesystem::path& folder, const std::optional<std::string>& name);

  [[nodiscard]] const regions::Sought& sought() const { return sought_; }
  // Of the VMs among them.
  [[nodiscard]] const std::vector<LaunchRecord>& launches() const { return launches_; }

 private:
  regions::Sought sought_;
  std::vector<LaunchRecord> launches_;
};

}  // namespace cotime::vm
