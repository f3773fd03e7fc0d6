#include "tools/cli/free_core.h"

#include <sched.h>

#include <set>

#include "common/platform/machine.h"
#include "common/platform/placement.h"
#include "common/platform/procfs.h"

namespace cotime::cli {
namespace {

// The kernel's own threads have no command line. cotime's take their priority only for moments.
bool is_controller(const std::filesystem::path& thread, pid_t id) {
  sched_param taken{};
  return ::sched_getparam(id, &taken) == 0 && taken.sched_priority > 0 &&
         !platform::first_word_of(thread / "cmdline").empty() &&
         !platform::first_word_of(thread / "comm").starts_with("cotime-");
}

// With the setting `cpu` the daemon has one responder, and only that thread's core counts.
std::vector<int> cores_to_serve_on(pid_t daemon) {
  std::vector<pid_t> responders;
  for (const auto& thread : platform::entries_of(platform::proc_folder(daemon) / "task")) {
    if (platform::first_word_of(thread / "comm") == "cotime-timing")
      responders.push_back(std::stoi(thread.filename()));
  }
  return platform::cores_of(responders.size() == 1 ? responders.front() : daemon);
}

}  // namespace

std::optional<Finding> lack_of_free_core(pid_t daemon) {
  const std::vector<int> allowed = cores_to_serve_on(daemon);
  if (allowed.empty()) return std::nullopt;
  std::set<int> free(allowed.begin(), allowed.end());
  for (const pid_t process : platform::all_processes()) {
    for (const auto& thread : platform::entries_of(platform::proc_folder(process) / "task")) {
      const pid_t id = std::stoi(thread.filename());
      if (!is_controller(thread, id)) continue;
      if (const std::vector<int> cores = platform::cores_of(id); cores.size() == 1) free.erase(cores.front());
    }
  }
  if (!free.empty()) return std::nullopt;
  return Finding{"cores", Grade::kWarning,
                 "every core that the daemon may use has a real-time task, so it may have to interrupt them",
                 "Leave one core free of real-time tasks, and let cotime.slice use it."};
}

}  // namespace cotime::cli
