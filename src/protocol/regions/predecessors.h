// Finding the earlier files of regions, which guests may still map.
//
// A mapping outlives the file's name, so the search goes through /proc, and sees only this user's processes
// unless it runs as root. But any user can show any file under any name there, and so can a container that
// has a cotime of its own. So a name only makes a file worth a look: its owner and its file system decide.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/platform/file_facts.h"

namespace cotime::regions {

struct Sought {
  std::filesystem::path folder;
  std::optional<std::set<std::string>> guests;  // Every guest, present or not, if it is not given.
  // What root's records of launches add: the guest that each other name was opened for, and the files made.
  std::multimap<std::filesystem::path, std::string> aliases;
  std::set<platform::FileId> launched;
};

struct Predecessor {
  std::string guest;
  platform::FileId id;
  std::vector<pid_t> holders;  // Those that map it, except the daemon, which lets go by itself.
  bool reached = false;
};

// Given each earlier file once, open for writing. It throws std::runtime_error if it cannot use the file.
using Reach = std::function<void(const std::string& guest, const platform::Descriptor& file)>;

struct Predecessors {
  std::vector<Predecessor> found;
  std::vector<std::string> unsearched;  // In words: what other users have made too slow to look through.
  // What may be in the processes that this user cannot read, by the folder's record.
  enum class Hidden { kNothing, kUnknown, kLostRegion } hidden = Hidden::kNothing;
};

[[nodiscard]] Predecessors reach_predecessors(const Sought& sought, const Reach& reach);

// The guests that run on lost regions.
struct Strays {
  std::set<std::string> guests;
  bool may_be_more = false;  // A VM's region is lost, and may be in a process that was not searched.
  bool saw_everything = false;
};

// A search that saw everything strikes the regions that nobody has off the folder's record. With kMend, it
// also ends the doubts that name no file.
enum class Record : bool { kPrune, kMend };

// It looks only if the folder may have lost one.
[[nodiscard]] Strays find_strays(const std::filesystem::path& folder, Record record);

// Goes by any record, even one that does not go back to the boot.
[[nodiscard]] bool may_have_lost_a_vm(const std::filesystem::path& folder);
[[nodiscard]] bool lists_a_lost_region(const std::filesystem::path& folder);
// Goes only by a record that goes back to the boot.
[[nodiscard]] bool has_lost_a_region(const std::filesystem::path& folder);
[[nodiscard]] bool has_lost_a_vm(const std::filesystem::path& folder);

}  // namespace cotime::regions
