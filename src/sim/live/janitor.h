// Leaves nothing behind, however a run ends.
//
// The run happens in a child with a process group of its own. Each of the two outlives a SIGKILL of the
// other, and then kills every descendant and removes the workspace. Should both be killed at once, the
// kernel still kills the programs that they started, and the next run removes the workspace.
#pragma once

#include <filesystem>
#include <functional>

namespace cotime::sim {

// Gives `run` an empty private folder in shared memory, and returns its exit code. After SIGINT, SIGTERM or
// SIGHUP it cleans up and then dies of that signal.
int run_with_janitor(const std::function<int(const std::filesystem::path& workspace)>& run);

// Throws once the run should end early. The run calls it often.
void throw_if_interrupted();

}  // namespace cotime::sim
