// What the package's hooks do: around a suspend of the host, through which the reference stands still and a
// TSC may not, and when one of its CPUs has come online.
#pragma once

#include <filesystem>

namespace cotime::host {

[[nodiscard]] inline std::filesystem::path suspend_notice(const std::filesystem::path& regions) {
  return regions / "suspending";
}

// Leaves every guest in the folder unbounded, until a daemon finds all well. It needs no daemon. Names the
// guests that it could not tell on the standard error, and returns an exit code.
int hold_alarms(const std::filesystem::path& regions);

// Raises the marker of every guest in the folder, and is otherwise like hold_alarms().
[[nodiscard]] int mark_guests(const std::filesystem::path& regions);

// Before a suspend this holds the alarms, and tells any daemon that all is not well. Afterwards it takes that
// back. The `settings` may have been edited since a daemon read them, so the folder of such a daemon is told
// too.
[[nodiscard]] int run_sleep_hook(bool before, const std::filesystem::path& regions,
                                 const std::filesystem::path& settings);

}  // namespace cotime::host
