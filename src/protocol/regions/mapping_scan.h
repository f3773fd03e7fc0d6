// Finds files that may be earlier regions, by their names and owners. It opens none of them.
//
// Any user can make this slow, so it owns all that it uses, and can be left to a thread that nobody joins.
#pragma once

#include <istream>

#include "protocol/regions/predecessors.h"

namespace cotime::regions {

// A file, as a process maps it or as a folder lists it.
struct Candidate {
  platform::FileId id;  // As stat() gives it, if the file can be examined.
  dev_t device = 0;     // As /proc gives it, which differs on btrfs and on overlays.
  std::filesystem::path name;
  std::string guest;
  bool by_alias = false;
  bool by_header = false;  // Which has shown it to be from this folder.
  bool detached = false;   // Its file system is mounted nowhere, so its name is a path from the top of that.
  pid_t holder = 0;
  std::vector<std::filesystem::path> ways;  // Each may open it.
  bool unread = false;  // No file: it stands for whatever a process that cannot be read may map.
};

// As /proc writes it: MAJOR:MINOR.
[[nodiscard]] dev_t read_device(std::istream& fields);

class MappingScan {
 public:
  // `folder` is the sought one, with no link in its path.
  MappingScan(Sought sought, std::filesystem::path folder);

  // The folder's, or that of what is left of its path.
  [[nodiscard]] bool is_our_device(dev_t device) const { return devices_.contains(device); }

  // The names by which QEMUs open regions.
  [[nodiscard]] std::vector<Candidate> aliases() const;

  // Those with no guest have no region's name, but are shared memory on the folder's file system.
  [[nodiscard]] std::vector<Candidate> mapped_by(pid_t process,
                                                 const std::set<platform::FileId>& present) const;

  // Whether that user can have made a file under that name, and not only in /dev/shm, where anybody can.
  [[nodiscard]] bool may_own(uid_t user, const Candidate& candidate) const;

 private:
  [[nodiscard]] std::vector<Candidate> candidates_of(const std::string& name) const;
  [[nodiscard]] bool is_a_strangers(const Candidate& candidate) const;

  Sought sought_;
  std::filesystem::path folder_;
  struct stat folder_facts_;
  std::optional<uid_t> packaged_user_;
  std::set<dev_t> devices_;
  std::map<std::string, Candidate>
      prefixes_;  // What /proc may show before a guest's name, and what that says.
};

}  // namespace cotime::regions
