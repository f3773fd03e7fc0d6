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

#include "platform/errands.h"
#include "platform/procfs.h"

namespace cotime::platform {

constexpr Nanos kSearchPatience = std::chrono::seconds{1};

template <class Find>
struct ProcessSearch {
  std::vector<Find> found;
  std::map<uid_t, std::vector<pid_t>> unseen;  // Of users who took too long, or had more than `most` finds.
};

// `look` gives a process's finds. It must own all that it uses.
template <class Find, class Look>
[[nodiscard]] ProcessSearch<Find> search_processes(const std::map<uid_t, std::vector<pid_t>>& processes,
                                                   std::size_t most, const Look& look) {
  const auto look_at = [look](const std::vector<pid_t>& some, std::vector<Find>& found) {
    for (const pid_t process : some) std::ranges::move(look(process), std::back_inserter(found));
  };
  ProcessSearch<Find> search;
  std::vector<Errand> errands;
  std::vector<std::pair<uid_t, std::shared_ptr<std::vector<Find>>>> others;
  for (const auto& [user, theirs] : processes) {
    if (user == 0 || user == ::geteuid()) {
      look_at(theirs, search.found);
    } else {
      const auto found = others.emplace_back(user, std::make_shared<std::vector<Find>>()).second;
      errands.emplace_back([look_at, some = theirs, found] { look_at(some, *found); });
    }
  }
  const std::vector<bool> ended = run_errands(errands, kSearchPatience);
  for (std::size_t i = 0; i < others.size(); ++i) {
    const auto& [user, found] = others[i];
    if (ended[i] && found->size() <= most) {
      std::ranges::move(*found, std::back_inserter(search.found));
    } else {
      search.unseen[user] = processes.at(user);
    }
  }
  return search;
}

}  // namespace cotime::platform
