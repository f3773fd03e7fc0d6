// What a program tells systemd.
#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"

namespace cotime::platform {

// How often systemd's watchdog must hear from this process, if at all.
[[nodiscard]] std::optional<Nanos> supervisor_period();

// Sends a state such as "READY=1" or "WATCHDOG=1" to systemd, if that started this process.
void notify_supervisor(std::string_view state);

}  // namespace cotime::platform
