// Which regions `mark` and `provision` mean by a name, given what the libvirt hook has recorded.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "transport/predecessors.h"
#include "vm/launch_record.h"

namespace cotime::cli {

class SoughtGuests {
 public:
  // The guest of that name, and the VM of that name whatever its region is called. With no name, all.
  SoughtGuests(const std::filesystem::path& folder, const std::optional<std::string>& name);

  [[nodiscard]] const transport::Sought& sought() const { return sought_; }
  // Of the VMs among them.
  [[nodiscard]] const std::vector<vm::LaunchRecord>& launches() const { return launches_; }

 private:
  transport::Sought sought_;
  std::vector<vm::LaunchRecord> launches_;
};

}  // namespace cotime::cli
