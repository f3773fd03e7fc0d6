// A process and all its descendants. The root must be a subreaper, so that no orphan leaves the tree.
#pragma once

#include <sys/types.h>

#include <vector>

namespace cotime::sim {

// The root first, then parents before their children. Empty unless root > 0.
[[nodiscard]] std::vector<pid_t> process_tree(pid_t root);

[[nodiscard]] std::vector<pid_t> descendants_of(pid_t root);

void signal_all(const std::vector<pid_t>& processes, int signal);

// Sends SIGSTOP to whatever in the tree could still run. True if nothing could, so call it until it is.
[[nodiscard]] bool try_stop_tree(pid_t root);

// True once no process of the tree, the root aside, is alive.
[[nodiscard]] bool descendants_ended(pid_t root);

}  // namespace cotime::sim
