#include "store/state_mount.h"

#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <filesystem>

#include "platform/file_facts.h"

namespace cotime::store {
namespace {

// For a restore to make the folder and fill it, before the next start uses it.
constexpr std::chrono::seconds kRest{2};

bool is_read_only(const std::filesystem::path& path) {
  struct statvfs facts{};
  return ::statvfs(path.c_str(), &facts) == 0 && (facts.f_flag & ST_RDONLY) != 0;
}

}  // namespace

bool StateMount::has_come_to_rest(const struct stat& found) {
  const auto now = std::chrono::steady_clock::now();
  const auto last = std::exchange(last_found_, found);
  if (!last || !platform::is_same_file(found, *last) || found.st_ctim.tv_sec != last->st_ctim.tv_sec)
    found_since_ = now;
  return now >= found_since_ + kRest;
}

void StateMount::restart_if_lost() {
  const char* const variable = std::getenv("STATE_DIRECTORY");
  if (variable == nullptr) return;
  const std::filesystem::path folder = variable;
  struct stat found{};
  const bool exists = ::stat(variable, &found) == 0;
  if (!exists && errno != ENOENT) return;  // A restart mends no disk.
  if (exists && !is_read_only(folder)) {
    given_ = platform::Descriptor{::open(variable, O_PATH | O_CLOEXEC)};
    last_found_.reset();
    return;
  }
  struct stat given{};
  if (::fstat(given_.get(), &given) != 0 || !is_read_only(folder.parent_path())) return;
  // Whoever moved it aside will bring another, which `cp` or `mv` would put inside any that a start had made.
  if (exists ? platform::is_same_file(found, given) : given.st_nlink > 0) return last_found_.reset();
  if (!has_come_to_rest(found)) return;
  given_ = {};
  spdlog::warn("{} was replaced or deleted; stopping, so that systemd mounts it afresh", folder.string());
  ::kill(::getpid(), SIGTERM);
}

}  // namespace cotime::store
