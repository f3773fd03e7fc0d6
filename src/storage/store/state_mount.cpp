#include "storage/store/state_mount.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

#include "common/platform/detached.h"
#include "common/platform/file_facts.h"

namespace cotime::store {
namespace {

// For a restore to make the folder and fill it, before the next start uses it.
constexpr std::chrono::seconds kRest{2};

bool is_read_only(const std::filesystem::path& path) {
  struct statvfs facts{};
  return ::statvfs(path.c_str(), &facts) == 0 && (facts.f_flag & ST_RDONLY) != 0;
}

// The file system itself, whatever this process's mount of it allows. Its options come last in its line.
bool is_on_read_only_disk(const std::filesystem::path& path) {
  struct statx facts{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &facts) != 0) return false;
  std::ifstream mounts{"/proc/self/mountinfo"};
  for (std::string line; std::getline(mounts, line);) {
    if (line.starts_with(std::to_string(facts.stx_mnt_id) + ' '))
      return line.substr(line.rfind(' ') + 1).starts_with("ro");
  }
  return false;
}

}  // namespace

// Only a change counts, so a folder that stays read-only for another reason costs one restart at most.
bool StateMount::has_been_mended(Obstacle found) {
  if (!first_obstacle_) first_obstacle_ = found;
  return found < *first_obstacle_ && found <= Obstacle::kMissing;
}

bool StateMount::has_come_to_rest(const struct stat& found, bool exists) {
  const auto now = std::chrono::steady_clock::now();
  const auto last = std::exchange(last_found_, found);
  if (!last || !platform::is_same_file(found, *last) || found.st_ctim.tv_sec != last->st_ctim.tv_sec)
    found_since_ = now;
  return now >= found_since_ + kRest && (exists || made_at_start_);
}

std::vector<StateMount> StateMount::of_unit(const std::filesystem::path& state) {
  std::vector<StateMount> mounts;
  const char* const own = std::getenv("STATE_DIRECTORY");
  if (own == nullptr) return mounts;
  mounts.push_back({own, true});
  // Without any slash at its end, which would make it its own parent.
  const std::filesystem::path named = (state / "").lexically_normal().parent_path();
  if (named != own) mounts.push_back({named, false});
  return mounts;
}

void StateMount::restart_if_lost() {
  struct stat found{};
  const bool exists = ::stat(folder_.c_str(), &found) == 0;
  if (!exists && errno != ENOENT) {  // A restart mends no disk.
    if (!first_obstacle_) first_obstacle_ = Obstacle::kErrors;
    return;
  }
  if (exists && !is_read_only(folder_)) {
    given_ = platform::Descriptor{::open(folder_.c_str(), O_PATH | O_CLOEXEC)};
    first_obstacle_ = Obstacle::kNone;
    last_found_.reset();
    return;
  }
  if (struct stat given{}; ::fstat(given_.get(), &given) == 0) {
    if (!is_read_only(folder_.parent_path())) return;
    // Whoever moved it aside will bring another, which `cp` or `mv` would put inside any that a start had
    // made.
    if (exists ? platform::is_same_file(found, given) : given.st_nlink > 0) return last_found_.reset();
  } else {
    Obstacle obstacle = exists ? Obstacle::kNone : Obstacle::kMissing;
    if (is_on_read_only_disk(exists ? folder_ : folder_.parent_path())) obstacle = Obstacle::kReadOnly;
    if (!has_been_mended(obstacle) || !is_read_only(folder_.parent_path())) return last_found_.reset();
  }
  if (!has_come_to_rest(found, exists)) return;
  given_ = {};
  first_obstacle_ = Obstacle::kNone;
  spdlog::warn("{} was replaced, deleted or mended; stopping, so that systemd mounts it afresh",
               folder_.string());
  ::kill(platform::program_id(), SIGTERM);
}

}  // namespace cotime::store
