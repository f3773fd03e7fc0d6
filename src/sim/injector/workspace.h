// Where things lie in the folder that one run keeps in shared memory.
#pragma once

#include <filesystem>
#include <string>

namespace cotime::sim {

struct Workspace {
  using File = std::filesystem::path;

  File root;

  [[nodiscard]] File shared_state() const { return root / "board"; }
  [[nodiscard]] File scenario() const { return root / "scenario.toml"; }
  [[nodiscard]] File regions() const { return root / "regions"; }
  [[nodiscard]] File host() const { return root / "host"; }
  [[nodiscard]] File guest(std::size_t number) const { return root / ("guest-" + std::to_string(number)); }

  // Each of these takes host() or guest().
  [[nodiscard]] static File disk(const File& machine) { return machine / "disk"; }
  [[nodiscard]] static File counter(const File& machine) { return machine / "counter"; }
  [[nodiscard]] static File vmclock(const File& machine) { return machine / "vmclock"; }
  [[nodiscard]] static File reader_logs(const File& machine) { return machine / "readers"; }
  [[nodiscard]] static File memory(const File& machine) { return machine / "run"; }  // Lost at a reboot.
  [[nodiscard]] static File clock(const File& machine) { return memory(machine) / "clock"; }
};

}  // namespace cotime::sim
