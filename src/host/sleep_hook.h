// What must happen around a suspend of the host, through which the reference stands still and a TSC may not.
#pragma once

#include <filesystem>

namespace cotime::host {

[[nodiscard]] inline std::filesystem::path suspend_notice(const std::filesystem::path& regions) {
  return regions / "suspending";
}

// Voids the bound of every guest in the folder. It needs no daemon.
void alarm_all(const std::filesystem::path& regions);

// Returns once every guest is unbounded, and will stay so until the suspend is over.
void before_suspend(const std::filesystem::path& regions);

}  // namespace cotime::host
