#include "store/state_mount.h"

#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>

#include "platform/file_facts.h"

namespace cotime::store {
namespace {

bool is_read_only(const std::filesystem::path& path) {
  struct statvfs facts{};
  return ::statvfs(path.c_str(), &facts) == 0 && (facts.f_flag & ST_RDONLY) != 0;
}

}  // namespace

void StateMount::restart_if_lost() {
  const char* const variable = std::getenv("STATE_DIRECTORY");
  if (variable == nullptr) return;
  const std::filesystem::path folder = variable;
  const struct stat found = platform::facts_of(folder);
  const bool exists = found.st_nlink > 0;
  if (exists && !is_read_only(folder)) {
    given_ = found;
  } else if (given_ && !platform::is_same_file(found, *given_) && is_read_only(folder.parent_path())) {
    given_.reset();
    spdlog::warn("{} was moved or deleted; stopping, so that systemd mounts it afresh", folder.string());
    ::kill(::getpid(), SIGTERM);
  }
}

}  // namespace cotime::store
