#include "platform/procfs.h"

#include <cstdlib>
#include <string>

namespace cotime::platform {

namespace fs = std::filesystem;

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry{folder, error}; !error && entry != fs::directory_iterator{};
       entry.increment(error))
    entries.push_back(entry->path());
  return entries;
}

std::vector<pid_t> all_processes() {
  std::vector<pid_t> processes;
  for (const fs::path& entry : entries_of("/proc")) {
    if (const auto pid = static_cast<pid_t>(std::strtol(entry.filename().c_str(), nullptr, 10)); pid > 0)
      processes.push_back(pid);
  }
  return processes;
}

fs::path proc_folder(pid_t process) { return fs::path{"/proc"} / std::to_string(process); }

std::vector<OpenFile> files_open_in(pid_t process) {
  std::vector<OpenFile> files;
  for (const fs::path& link : entries_of(proc_folder(process) / "fd")) {
    std::error_code closed;
    files.push_back({link, fs::read_symlink(link, closed)});
  }
  return files;
}

fs::path installed_prefix() { return fs::read_symlink("/proc/self/exe").parent_path().parent_path(); }

}  // namespace cotime::platform
