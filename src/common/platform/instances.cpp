#include "common/platform/instances.h"

#include <unistd.h>

#include <fstream>
#include <stdexcept>
#include <string>

#include "common/platform/machine.h"
#include "common/platform/process_search.h"

namespace cotime::platform {
namespace {

namespace fs = std::filesystem;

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

std::vector<std::vector<fs::path>> files_of_instances(std::string_view program, const fs::path& settings,
                                                      std::optional<uid_t> also) {
  if (settings.empty()) return {};
  auto processes = processes_by_real_user();
  std::erase_if(processes, [also](const auto& of) {
    return of.first != 0 && of.first != ::geteuid() && of.first != also;
  });
  const auto inspect = [name = std::string(program),
                        wanted = fs::absolute(settings).lexically_normal()](pid_t process) {
    std::vector<std::vector<fs::path>> found;
    if (process == ::getpid() || first_word_of(proc_folder(process) / "comm") != name ||
        settings_of(process) != wanted)
      return found;
    auto& names = found.emplace_back();
    for (const OpenFile& open : files_open_in(process))
      names.emplace_back(open.name.native().substr(0, open.name.native().rfind(" (deleted)")));
    return found;
  };
  auto search = search_processes<std::vector<fs::path>>(processes, SIZE_MAX, inspect);
  if (!search.unseen.empty())
    throw std::runtime_error("cannot look through the processes of " + std::string(program) +
                             "'s user in time");
  return std::move(search.found);
}

}  // namespace cotime::platform
