#include "platform/namesakes.h"

#include <unistd.h>

#include <fstream>
#include <string>

#include "platform/machine.h"
#include "platform/procfs.h"

namespace cotime::platform {
namespace {

namespace fs = std::filesystem;

// The folder's own owner will not do: any process can make that root.
std::optional<uid_t> real_user_of(pid_t process) {
  std::ifstream status{proc_folder(process) / "status"};
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Uid:")) return static_cast<uid_t>(std::stoul(line.substr(4)));
  }
  return std::nullopt;
}

fs::path settings_of(pid_t process) {
  constexpr std::string_view kJoined = "--config=";
  std::ifstream arguments{proc_folder(process) / "cmdline"};
  std::string file;
  for (std::string word; file.empty() && std::getline(arguments, word, '\0');) {
    if (word == "--config") std::getline(arguments, file, '\0');
    if (word.starts_with(kJoined)) file = word.substr(kJoined.size());
  }
  if (file.empty()) return {};
  std::error_code gone;
  return (fs::read_symlink(proc_folder(process) / "cwd", gone) / file).lexically_normal();
}

}  // namespace

std::vector<std::vector<fs::path>> files_of_namesakes(std::string_view program, const fs::path& settings,
                                                      std::optional<uid_t> also) {
  std::vector<std::vector<fs::path>> found;
  if (settings.empty()) return found;
  for (const pid_t process : all_processes()) {
    if (process == ::getpid() || first_word_of(proc_folder(process) / "comm") != program) continue;
    const std::optional<uid_t> user = real_user_of(process);
    if (!user || (*user != 0 && *user != ::geteuid() && user != also)) continue;
    if (settings_of(process) != fs::absolute(settings).lexically_normal()) continue;
    auto& names = found.emplace_back();
    for (const OpenFile& open : files_open_in(process))
      names.emplace_back(open.name.native().substr(0, open.name.native().rfind(" (deleted)")));
  }
  return found;
}

}  // namespace cotime::platform
