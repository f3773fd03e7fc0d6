#include "transport/folder_lock.h"

#include <sys/file.h>

#include "platform/file_facts.h"
#include "platform/scheduling.h"
#include "transport/entries.h"

namespace cotime::transport {

FolderLock::FolderLock(const std::filesystem::path& folder, Nanos patience) : path_(folder / "turn.lock") {
  constexpr Nanos kPause = std::chrono::milliseconds{1};
  try {
    for (Nanos waited{}; !try_to_take(); waited += kPause) {
      timed_out_ = waited >= patience;
      if (timed_out_) return;
      platform::sleep_for(kPause);
    }
  } catch (const std::runtime_error&) {
    return;  // A guest is better marked out of turn than not at all.
  }
}

FolderLock::~FolderLock() {
  try {
    if (file_.get() >= 0) remove_entry(path_);
  } catch (const std::exception&) {
    return;  // The next holder takes the same file.
  }
}

bool FolderLock::try_to_take() {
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
  if (timed_out_) throw std::runtime_error("another process keeps " + path_.string() + " locked");
}

}  // namespace cotime::transport
