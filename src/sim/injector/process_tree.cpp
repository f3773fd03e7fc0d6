#include "sim/injector/process_tree.h"

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include "common/platform/procfs.h"

namespace cotime::sim {
namespace {

namespace fs = std::filesystem;

// Empty if the process is gone.
std::vector<fs::path> threads_of(pid_t pid) {
  return platform::entries_of(platform::proc_folder(pid) / "task");
}

// The state follows the last parenthesis, since the program's name may hold any character.
char state_of(const fs::path& thread) {
  std::string line;
  std::getline(std::ifstream(thread / "stat"), line, '\0');
  const auto name_end = line.rfind(") ");
  return name_end == std::string::npos ? 'X' : line[name_end + 2];
}

bool all_threads_in(pid_t pid, std::string_view states) {
  return std::ranges::all_of(threads_of(pid), [&](const fs::path& thread) {
    return states.find(state_of(thread)) != std::string_view::npos;
  });
}

}  // namespace

std::vector<pid_t> process_tree(pid_t root) {
  if (root <= 0) return {};
  std::vector<pid_t> tree{root};
  for (std::size_t next = 0; next < tree.size(); ++next) {
    for (const auto& thread : threads_of(tree[next])) {
      std::ifstream children(thread / "children");
      for (pid_t child = 0; children >> child;) tree.push_back(child);
    }
  }
  return tree;
}

std::vector<pid_t> descendants_of(pid_t root) {
  auto tree = process_tree(root);
  std::erase(tree, root);
  return tree;
}

void signal_all(const std::vector<pid_t>& processes, int signal) {
  for (const pid_t pid : processes) ::kill(pid, signal);
}

bool try_stop_tree(pid_t root) {
  const auto tree = process_tree(root);
  signal_all(tree, SIGSTOP);
  // A thread in disk sleep, such as a vfork's parent, meets the signal before it runs any code of its own.
  // The second walk finds a child that was forked during the first.
  return std::ranges::all_of(tree, [](pid_t pid) { return all_threads_in(pid, "TtDZX"); }) &&
         process_tree(root) == tree;
}

bool descendants_ended(pid_t root) {
  return std::ranges::all_of(descendants_of(root), [](pid_t pid) { return all_threads_in(pid, "ZX"); });
}

}  // namespace cotime::sim
