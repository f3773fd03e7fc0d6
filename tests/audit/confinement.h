// What a service manager or a leak does to an application. Each call is for a process with one thread.
#pragma once

#include <fcntl.h>
#include <grp.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstddef>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

namespace audit {

// False unless the process was root.
inline bool become_nobody() {
  constexpr uid_t kNobody = 65534;
  return ::setgroups(0, nullptr) == 0 && ::setgid(kNobody) == 0 && ::setuid(kNobody) == 0;
}

// The highest folder that holds the region but not the page.
inline std::filesystem::path around_region(const std::filesystem::path& page) {
  constexpr std::streamoff kRegionPath = 2176;  // From docs/internals/clock-page.md.
  std::string region;
  // The page may be lost just now.
  while (!std::getline(std::ifstream(page).seekg(kRegionPath), region, '\0') || region.empty())
    ::usleep(2000);
  std::filesystem::path folder;
  auto shared = page.begin();
  for (const auto& part : std::filesystem::path(region)) {
    folder /= part;
    if (shared == page.end() || part != *shared++) break;
  }
  return folder;
}

// False where the kernel gives this user no mount namespace. Later mounts of the machine still arrive.
inline bool own_mounts() {
  return (::unshare(CLONE_NEWNS) == 0 || ::unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0) &&
         ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0;
}

inline bool cover(const std::filesystem::path& folder) {
  return ::mount("none", folder.c_str(), "tmpfs", MS_RDONLY, nullptr) == 0;
}

// Also makes the page's folder read-only.
inline bool hide_region(const std::filesystem::path& page) {
  const std::filesystem::path folder = page.parent_path();
  return own_mounts() && cover(around_region(page)) &&
         ::mount(folder.c_str(), folder.c_str(), nullptr, MS_BIND, nullptr) == 0 &&
         ::mount(nullptr, folder.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY | MS_NOSUID | MS_NODEV,
                 nullptr) == 0;
}

// As in a container: the new root is empty but for the folder above the page's, less the region.
inline bool change_root(const std::filesystem::path& page) {
  const std::filesystem::path root = "/proc";  // Any folder serves as a mount point.
  const std::filesystem::path kept = page.parent_path().parent_path();
  const std::filesystem::path inside = root / kept.relative_path();
  return own_mounts() && cover(around_region(page)) &&
         ::mount("none", root.c_str(), "tmpfs", 0, nullptr) == 0 &&
         std::filesystem::create_directories(inside) &&
         ::mount(kept.c_str(), inside.c_str(), nullptr, MS_BIND | MS_REC, nullptr) == 0 &&
         ::chroot(root.c_str()) == 0 && ::chdir("/") == 0;
}

// Puts the monotonic clocks of this process ahead.
inline bool shift_time(std::int64_t seconds) {
  return ::unshare(CLONE_NEWTIME) == 0 &&
         (std::ofstream("/proc/self/timens_offsets")
          << "monotonic " << seconds << " 0\nboottime " << seconds << " 0\n"
          << std::flush) &&
         ::setns(::open("/proc/self/ns/time_for_children", O_RDONLY | O_CLOEXEC), CLONE_NEWTIME) == 0;
}

// A thread that then runs for 200 ms without sleeping ends the process with SIGXCPU, which is a crash.
inline bool become_real_time() {
  const rlimit microseconds{200'000, 2'000'000};
  const sched_param lowest{1};
  return ::setrlimit(RLIMIT_RTTIME, &microseconds) == 0 && ::sched_setscheduler(0, SCHED_FIFO, &lowest) == 0;
}

inline std::atomic<std::int64_t> refused_calls = 0;

// An allow-list of what the recorder itself needs. Any other system call is counted, and fails with EPERM.
inline bool refuse_system_calls() {
  struct sigaction refusal{};
  refusal.sa_flags = SA_SIGINFO;
  refusal.sa_sigaction = [](int, siginfo_t*, void* context) {
    ++refused_calls;
    static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RAX] = -EPERM;
  };
  std::vector<sock_filter> rules{{BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)}};
  for (const std::uint32_t call : {SYS_write, SYS_clock_nanosleep, SYS_restart_syscall, SYS_clock_gettime,
                                   SYS_brk, SYS_mmap, SYS_munmap, SYS_rt_sigreturn, SYS_exit_group}) {
    rules.push_back({BPF_JMP | BPF_JEQ | BPF_K, 0, 1, call});
    rules.push_back({BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW});
  }
  rules.push_back({BPF_RET | BPF_K, 0, 0, SECCOMP_RET_TRAP});
  const sock_fprog filter{static_cast<std::uint16_t>(rules.size()), rules.data()};
  return ::sigaction(SIGSYS, &refusal, nullptr) == 0 && ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

// Those that are open stay so.
inline void allow_descriptors(bool allowed) {
  rlimit limit{};
  static_cast<void>(::getrlimit(RLIMIT_NOFILE, &limit));
  limit.rlim_cur = allowed ? limit.rlim_max : 0;
  static_cast<void>(::setrlimit(RLIMIT_NOFILE, &limit));
}

}  // namespace audit
