// Where the host keeps what it knows of its VMs. Only root writes there.
#pragma once

#include <filesystem>

namespace cotime::vm {

struct Places {
  std::filesystem::path root = "/";

  [[nodiscard]] std::filesystem::path running() const { return root / "run/cotime-vms"; }
  [[nodiscard]] std::filesystem::path lasting() const { return root / "var/lib/cotime-vms"; }
};

}  // namespace cotime::vm
