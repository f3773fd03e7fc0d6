// Linux reports a program's end only when its last thread has gone, and a thread that waits for a hung disk
// may heed no signal. So a command that gives up on a disk does its work in a child, which it can leave
// behind.
#pragma once

#include <functional>

namespace cotime::cli {

// Returns the exit code of `command` as soon as it has one. Call it before any thread.
[[nodiscard]] int run_in_child(const std::function<int()>& command);

}  // namespace cotime::cli
