// Everything that runs in a guest besides its agent: one tree of processes.
#pragma once

#include <string>
#include <vector>

#include "sim/judge/reader_log.h"
#include "sim/live/child.h"
#include "sim/live/setting.h"

namespace cotime::sim {

// Three built-in readers in two processes; or, beside --app or in a crowd, one that reads little.
[[nodiscard]] std::size_t reader_count(const Setting& setting, std::size_t guest);

// Makes the file that the readers' logs outlive them in, and reads it back.
void make_reader_logs(const Setting& setting, std::size_t guest);
[[nodiscard]] std::vector<ReaderLog> reader_logs(const Setting& setting, std::size_t guest);

// The body of the tree's root. It leads a process group that holds all but the built-in readers, and
// returns once all its descendants have ended.
void run_applications(const Setting& setting, std::size_t guest);

// The variables that a program in the guest gets.
[[nodiscard]] std::vector<std::string> guest_environment(const Setting& setting, std::size_t guest);

}  // namespace cotime::sim
