// Tells whether a handle may still be on lost files. Its next reading is not SYNCED, whenever it comes.
//
// Each lost file is linked beside the page until a lease shows it free, for the next agent. An empty file
// stands for one that cannot be linked. Only a search of all processes can show the end of that.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "clock/publish/survivors.h"
#include "common/platform/descriptor.h"

namespace cotime::clock {

class OldPages {
 public:
  OldPages(const std::filesystem::path& page, std::uint64_t boot, const Sources& sources);

  // Takes up what earlier agents of this boot were watching.
  void recall(std::uint64_t former_boot);

  // Watches the page at the path, unless it is a copy or is destroyed. False if it is.
  bool watch_page();
  // Gives the descriptor by which alone the agent may go on mapping the file. A closed one is never free.
  const platform::Descriptor& watch(const platform::Descriptor& file);

  [[nodiscard]] Survivors& survivors() { return survivors_; }

  // Whether anybody still has a lost file. It forgets the files that nobody has open. The caller must have
  // let go of them, and they must have lost their own names.
  [[nodiscard]] bool are_in_use();

 private:
  [[nodiscard]] std::string prefix_for(std::uint64_t boot) const;
  void keep_names() const;

  std::filesystem::path page_;
  std::string prefix_;                                 // A name is this and the inode.
  std::map<std::string, platform::Descriptor> files_;  // Closed where the kernel cannot be asked.
  Survivors survivors_;
};

}  // namespace cotime::clock
