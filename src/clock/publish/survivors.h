// Decides whether applications may have outlived every file of their clock, so that no lease can show them.
//
// An agent that finds nothing is either at a fresh launch, or after a loss. It takes that for a loss whenever
// the clock has been set in this boot, unless something shows that no application can be left.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <future>
#include <optional>

#include "clock/publish/disk_note.h"
#include "clock/publish/page_owner.h"

namespace cotime::clock {

class Survivors {
 public:
  // `sources` outlives this.
  Survivors(std::filesystem::path page, std::uint64_t boot, const Sources& sources);

  // Call this if the agent has found no files, and has drafted the `next`. The clock `was_set` if the region
  // or the state folder knows of this boot. It `was_here` unless that was in another container.
  [[nodiscard]] bool are_possible(const Files& next, bool was_here, bool was_set);

  // Saves what the next agent needs for are_possible(). It does not wait for the disk.
  void keep_note();

  // True once the daemon has seen their region come free, or a search, which takes root, has found none.
  [[nodiscard]] bool are_gone();
  // Call this after each loss of files, since a search that began earlier says nothing about that loss.
  void start_over();

 private:
  std::filesystem::path page_;
  const Sources& sources_;
  bool can_search_;
  std::optional<DiskNote> places_;  // Only in a container. A new one with a file system of its own has none.
  std::uint64_t place_;
  std::future<pid_t> search_;
  pid_t suspect_ = 0;
  bool asks_record_ = false;  // All that can be left have a lost region.
  bool will_ask_record_ = false;
};

}  // namespace cotime::clock
