#include "protocol/regions/folder_lock.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include "common/platform/file_facts.h"
#include "common/platform/scheduling.h"
#include "protocol/regions/entries.h"

namespace cotime::regions {

FolderLock::FolderLock(const std::filesystem::path& folder, Nanos patience)
    : roots_(roots_lock(folder, patience)), own_(folder / "turn.lock", roots_ ? Nanos{} : patience) {}

std::optional<FolderLock::File> FolderLock::roots_lock(const std::filesystem::path& folder, Nanos patience) {
  const struct stat facts = platform::facts_of(folder);
  if (::geteuid() != 0 || (facts.st_uid == 0 && (facts.st_mode & (S_IWGRP | S_IWOTH)) == 0))
    return std::nullopt;
  return std::optional<File>{
      std::in_place, fmt::format("/run/cotime-turn-{}-{}.lock", facts.st_dev, facts.st_ino), patience};
}

FolderLock::File::File(std::filesystem::path path, Nanos patience) : path_(std::move(path)) {
  constexpr Nanos kPause = std::chrono::milliseconds{1};
  try {
    for (Nanos waited{}; !try_to_take(); waited += kPause) {
      refused_ = waited >= patience;
      if (refused_) return;
      platform::sleep_for(kPause);
    }
  } catch (const std::runtime_error&) {
    return;  // A guest is better marked out of turn than not at all.
  }
}

FolderLock::File::~File() {
  try {
    if (file_.get() >= 0) remove_entry(path_);
  } catch (const std::exception&) {
    return;  // The next holder takes the same file.
  }
}

bool FolderLock::File::try_to_take() {
  create_entry(path_, {}, 0, 0600);
  try {
    auto file = open_entry(path_, platform::Access::kRead);
    // The last holder deletes the file before it lets go.
    if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0 ||
        !platform::is_same_file(platform::facts_of(file), platform::facts_of(path_)))
      return false;
    file_ = std::move(file);
    return true;
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    return false;
  }
}

void FolderLock::require_turn() const {
  if (timed_out())
    throw std::runtime_error("another process keeps " + waited_for().path().string() + " locked");
}

}  // namespace cotime::regions
