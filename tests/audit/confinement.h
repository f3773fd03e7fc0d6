// What a service manager or a leak does to an application. Each call is for a process with one thread.
#pragma once

#include <grp.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

namespace audit {

// False unless the process was root.
inline bool become_nobody() {
  constexpr uid_t kNobody = 65534;
  return ::setgroups(0, nullptr) == 0 && ::setgid(kNobody) == 0 && ::setuid(kNobody) == 0;
}

// Covers the highest folder that holds the region but not the page, and makes the page's folder read-only.
// False where the kernel gives this user no mount namespace.
inline bool hide_region(const std::filesystem::path& page) {
  constexpr std::streamoff kRegionPath = 2176;  // From docs/clock-page.md.
  std::string region;
  std::getline(std::ifstream(page).seekg(kRegionPath), region, '\0');
  std::filesystem::path hidden;
  auto shared = page.begin();
  for (const auto& part : std::filesystem::path(region)) {
    hidden /= part;
    if (shared == page.end() || part != *shared++) break;
  }
  const std::filesystem::path folder = page.parent_path();
  return (::unshare(CLONE_NEWNS) == 0 || ::unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0) &&
         ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
         ::mount("none", hidden.c_str(), "tmpfs", MS_RDONLY, nullptr) == 0 &&
         ::mount(folder.c_str(), folder.c_str(), nullptr, MS_BIND, nullptr) == 0 &&
         ::mount(nullptr, folder.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY | MS_NOSUID | MS_NODEV,
                 nullptr) == 0;
}

// Those that are open stay so.
inline void allow_descriptors(bool allowed) {
  rlimit limit{};
  static_cast<void>(::getrlimit(RLIMIT_NOFILE, &limit));
  limit.rlim_cur = allowed ? limit.rlim_max : 0;
  static_cast<void>(::setrlimit(RLIMIT_NOFILE, &limit));
}

}  // namespace audit
