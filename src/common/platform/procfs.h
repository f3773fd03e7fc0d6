// What /proc shows. Processes come and go, and most are another user's, so a failed listing is merely short.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace cotime::platform {

[[nodiscard]] std::vector<std::filesystem::path> entries_of(const std::filesystem::path& folder);

[[nodiscard]] std::vector<pid_t> all_processes();
// The oldest but for the main one, if there is any.
[[nodiscard]] pid_t live_thread_of(pid_t process);
// Without those of this name, which only share another's memory: see detached.h.
// One whose main thread has ended goes by another thread's id, since /proc shows nothing under its own.
constexpr const char* kDetachedProcess = "cotime-disk";
[[nodiscard]] std::map<uid_t, std::vector<pid_t>> processes_by_real_user();
[[nodiscard]] std::filesystem::path proc_folder(pid_t process);

[[nodiscard]] std::string name_of_program(pid_t process);

// The text of `stat` in a process's or a thread's folder, from its state on. Empty if that cannot be read.
[[nodiscard]] std::string facts_after_name(const std::filesystem::path& folder);

// Names this process's PID namespace. A later one may get the same number, but not the same start.
[[nodiscard]] std::string name_of_container();
// Likewise for the file system of that folder. A container's own root has the container's name.
[[nodiscard]] std::string name_of_file_system(const std::filesystem::path& folder);

[[nodiscard]] bool is_in_container();
// Whether this is root, and /proc lists every process that can have a file of that folder. In a container,
// that takes a file system of the container's own.
[[nodiscard]] bool sees_every_user_of(const std::filesystem::path& folder);
// Just after one of its files could not be opened. Some systems hide their init even from root, and that has
// nothing of cotime's.
[[nodiscard]] bool is_closed_to_us(pid_t process);

struct OpenFile {
  std::filesystem::path link;  // It opens the file, even one that has been deleted.
  std::filesystem::path name;  // Judge by this first, since examining a file on a dead network mount hangs.
};

[[nodiscard]] std::vector<OpenFile> files_open_in(pid_t process);

// Why a process of that name may have fallen silent: "stopped", "waits_for_cpu" or "idle". Empty if it spins,
// or if the number is not that program's, as when it came from another namespace.
[[nodiscard]] std::string activity_of(pid_t process, std::string_view program);

// The folder above bin/, for a program that is installed there.
[[nodiscard]] std::filesystem::path installed_prefix();

}  // namespace cotime::platform
