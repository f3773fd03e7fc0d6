// Looks through every process, though any user can make that slow: by having millions of files open, or by
// keeping the lock on a process's memory. So other users' processes get a limited time, and each user a
// thread, so that one cannot hide another's.
#pragma once

#include <sys/types.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <memory>
#include <vector>

#include "common/platform/detached.h"
#include "common/platform/procfs.h"

namespace cotime::platform {

constexpr Nanos kSearchPatience = std::chrono::seconds{1};

template <class Find>
struct ProcessSearch {
  std::vector<Find> found;
  std::map<uid_t, std::vector<pid_t>> unseen;  // Of users who took too long, or had more than `most` finds.
};

// `inspect` gives a process's finds. It must own all that it uses.
template <class Find, class Inspect>
[[nodiscard]] ProcessSearch<Find> search_processes(const std::map<uid_t, std::vector<pid_t>>& processes,
                                                   std::size_t most, const Inspect& inspect) {
  const auto inspect_all = [inspect](const std::vector<pid_t>& some) {
    std::vector<Find> found;
    for (const pid_t process : some) std::ranges::move(inspect(process), std::back_inserter(found));
    return found;
  };
  const auto is_trusted = [](uid_t user) { return user == 0 || user == ::geteuid(); };
  ProcessSearch<Find> search;
  for (const auto& [user, theirs] : processes) {
    if (is_trusted(user)) std::ranges::move(inspect_all(theirs), std::back_inserter(search.found));
  }
  std::map<uid_t, std::future<std::vector<Find>>> others;
  for (const auto& [user, theirs] : processes) {
    if (!is_trusted(user))
      others[user] = run_detached([inspect_all, some = theirs] { return inspect_all(some); });
  }
  Patience patience{kSearchPatience};
  for (auto& [user, result] : others) {
    if (auto found = patience.await(std::move(result)); found && found->size() <= most) {
      std::ranges::move(*found, std::back_inserter(search.found));
    } else {
      search.unseen[user] = processes.at(user);
    }
  }
  return search;
}

}  // namespace cotime::platform
