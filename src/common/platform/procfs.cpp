#include "common/platform/procfs.h"

#include <linux/magic.h>
#include <sys/statfs.h>

#include <bit>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <sstream>
#include <string>
#include <thread>

#include "common/base/kernel_clocks.h"
#include "common/platform/file_facts.h"

namespace cotime::platform {

namespace fs = std::filesystem;

namespace {

// Whether it is in memory that was mounted just after /proc, as the container was set up. Any later date will
// not do, since the system clock may have been set back between the host's mounts and the container's.
bool is_containers_own(const fs::path& folder) {
  constexpr Nanos kLongestSetUp = std::chrono::seconds{5};
  std::error_code unreadable;
  fs::path top = fs::weakly_canonical(fs::absolute(folder), unreadable);
  while (top.has_relative_path() &&
         (id_of(top).first == 0 || id_of(top).first == id_of(top.parent_path()).first))
    top = top.parent_path();
  struct statfs system{};
  ::statfs(top.c_str(), &system);
  const timespec began = facts_of("/proc").st_ctim;
  const Nanos later = birth_of(top) - std::chrono::seconds{began.tv_sec} - Nanos{began.tv_nsec};
  // Any other inode is a folder that was bound in.
  return system.f_type == TMPFS_MAGIC && id_of(top).second == 1 && later >= Nanos{} && later < kLongestSetUp;
}

}  // namespace

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry{folder, error}; !error && entry != fs::directory_iterator{};
       entry.increment(error))
    entries.push_back(entry->path());
  return entries;
}

pid_t live_thread_of(pid_t process) {
  for (const fs::path& thread : entries_of(proc_folder(process) / "task")) {
    if (const pid_t id = std::stoi(thread.filename()); id != process) return id;
  }
  return process;
}

std::vector<pid_t> all_processes() {
  std::vector<pid_t> processes;
  for (const fs::path& entry : entries_of("/proc")) {
    if (const auto pid = static_cast<pid_t>(std::strtol(entry.filename().c_str(), nullptr, 10)); pid > 0)
      processes.push_back(pid);
  }
  return processes;
}

// The owner of a process's folder will not do: any process can make that root.
std::map<uid_t, std::vector<pid_t>> processes_by_real_user() {
  std::map<uid_t, std::vector<pid_t>> processes;
  for (const pid_t process : all_processes()) {
    std::ifstream status{proc_folder(process) / "status"};
    pid_t shown = process;
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with("Name:") && line.ends_with(kDetachedProcess)) break;
      if (line.starts_with("State:\tZ")) shown = live_thread_of(process);
      if (!line.starts_with("Uid:")) continue;
      processes[static_cast<uid_t>(std::stoul(line.substr(4)))].push_back(shown);
      break;
    }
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

std::string name_of_program(pid_t process) {
  std::string name;
  std::getline(std::ifstream(proc_folder(process) / "comm"), name);
  return name;
}

std::string facts_after_name(const fs::path& folder) {
  std::string line;
  std::getline(std::ifstream(folder / "stat"), line);
  const auto end = line.rfind(") ");
  return end == std::string::npos ? "" : line.substr(end + 2);
}

std::string name_of_container() {
  constexpr int kUpToTheStart = 20;
  std::istringstream facts(facts_after_name(proc_folder(1)));
  std::string start;
  for (int field = 0; field < kUpToTheStart; ++field) facts >> start;
  std::error_code hidden;
  return fs::read_symlink("/proc/self/ns/pid", hidden).string() + start;
}

std::string name_of_file_system(const fs::path& folder) {
  struct statfs facts{};
  ::statfs(folder.c_str(), &facts);
  const auto id = std::bit_cast<std::uint64_t>(facts.f_fsid);
  return id == 0 || facts.f_type == OVERLAYFS_SUPER_MAGIC ? name_of_container() : std::to_string(id);
}

bool is_in_container() {
  constexpr ino_t kFirstPidNamespace = 0xEFFFFFFC;
  return facts_of("/proc/self/ns/pid").st_ino != kFirstPidNamespace;
}

bool sees_every_user_of(const fs::path& folder) {
  return ::geteuid() == 0 && facts_of(proc_folder(1)).st_ino != 0 &&
         (!is_in_container() || is_containers_own(folder));
}

bool is_closed_to_us(pid_t process) { return errno != ENOENT && errno != ESRCH && process != 1; }

std::string activity_of(pid_t process, std::string_view program) {
  clockid_t cpu_clock{};
  if (name_of_program(process) != program || ::clock_getcpuclockid(process, &cpu_clock) != 0) return "";
  constexpr int kPolls = 5;
  constexpr Nanos kBetween = std::chrono::milliseconds{4};
  const Nanos used = try_read_clock(cpu_clock).value_or(Nanos{});
  for (int poll = 0; poll < kPolls; ++poll) {
    std::string states;
    for (const auto& thread : entries_of(proc_folder(process) / "task")) {
      states += facts_after_name(thread).substr(0, 1);
    }
    if (states.find_first_of("Tt") != std::string::npos) return "stopped";
    if (states.find('R') == std::string::npos) return "idle";
    std::this_thread::sleep_for(kBetween);
  }
  return try_read_clock(cpu_clock).value_or(Nanos{}) - used < kBetween ? "waits_for_cpu" : "";
}

fs::path installed_prefix() { return fs::read_symlink("/proc/self/exe").parent_path().parent_path(); }

}  // namespace cotime::platform
