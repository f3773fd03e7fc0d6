// What a program tells systemd.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "common/base/time.h"

namespace cotime::platform {

// How often systemd's watchdog must hear from this process, if at all.
[[nodiscard]] std::optional<Nanos> supervisor_period();

// Sends a state such as "READY=1" to systemd, if that started this process. It never waits: a state that
// cannot be sent now is tried again with each sign of life.
void notify_supervisor(std::string_view state);

// Resets systemd's watchdog.
void send_sign_of_life();

// True if systemd made the folder for this process, and it has been deleted or replaced since. The sandbox
// then allows no writing there until the next start.
[[nodiscard]] bool has_lost_runtime_folder(const std::filesystem::path& folder);

}  // namespace cotime::platform
