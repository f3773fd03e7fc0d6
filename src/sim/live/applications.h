// Everything that runs in a guest besides its agent: one tree of processes.
#pragma once

#include <span>

#include "sim/judge/reader_log.h"
#include "sim/live/child.h"
#include "sim/live/setting.h"

namespace cotime::sim {

// Three built-in readers in two processes; or, beside --app, one that reads little.
[[nodiscard]] std::size_t reader_count(const Setting& setting, std::size_t guest);

// `logs` are in shared memory, one for each reader. The root ends once all its descendants have.
[[nodiscard]] Child start_applications(const Setting& setting, std::size_t guest, std::span<ReaderLog> logs);

// The variables that a program in the guest gets.
[[nodiscard]] std::vector<std::string> guest_environment(const Setting& setting, std::size_t guest);

}  // namespace cotime::sim
