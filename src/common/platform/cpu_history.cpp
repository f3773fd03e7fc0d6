#include "common/platform/cpu_history.h"

#include <algorithm>
#include <cstdlib>
#include <fstream>

#include "common/platform/file_facts.h"
#include "common/platform/machine.h"
#include "common/platform/procfs.h"

namespace cotime::platform {
namespace {

namespace fs = std::filesystem;

std::uint64_t number_of(const fs::path& folder) { return facts_of(folder).st_ino; }

std::uint64_t newest_among_cpus(const fs::path& root, const char* folder) {
  std::uint64_t newest = 0;
  for (const fs::path& cpu : entries_of(root / "sys/bus/cpu/devices"))
    newest = std::max(newest, number_of(cpu / folder));
  return newest;
}

// These options overrule what the processor says of itself.
bool was_tainted_at_boot(const fs::path& root) {
  std::ifstream options{root / "proc/cmdline"};
  for (std::string option; options >> option;) {
    if (option.starts_with("clearcpuid=") || option.starts_with("setcpuid=")) return true;
  }
  return false;
}

}  // namespace

std::vector<int> online_cpus(const fs::path& root) {
  std::vector<int> cpus;
  for (const fs::path& cpu : entries_of(root / "sys/bus/cpu/devices")) {
    // One that cannot be switched off has no such file.
    if (first_word_of(cpu / "online") != "0")
      cpus.push_back(std::stoi(cpu.filename().string().substr(std::string_view{"cpu"}.size())));
  }
  std::ranges::sort(cpus);
  return cpus;
}

// This folder is made late in a CPU's start, after KVM has done its part.
std::uint64_t last_cpu_start(const fs::path& root) { return newest_among_cpus(root, "cache"); }

// The kernel registers the CPUs that it boots with before its drivers, of which the clock sources are one.
bool has_hot_plugged_cpu(const fs::path& root) {
  const std::uint64_t end_of_boot = number_of(root / "sys/devices/system/clocksource");
  return end_of_boot != 0 && newest_among_cpus(root, "") > end_of_boot;
}

bool registers_were_written(const fs::path& root) {
  constexpr unsigned long kOutOfSpecification = 1U << 2;  // The taint "S".
  // The module that allows such writes may be gone again. The package's udev rule notes that it was there.
  const bool loaded = number_of(root / "sys/module/msr") != 0;
  if (!loaded && number_of(root / "run/cotime-msr-was-loaded") == 0) return false;
  if ((std::strtoul(first_word_of(root / "proc/sys/kernel/tainted").c_str(), nullptr, 10) &
       kOutOfSpecification) == 0)
    return false;
  // Otherwise a write is the only cause that we know of, even if the kernel refuses writes by now.
  if (!was_tainted_at_boot(root)) return true;
  return number_of(root / "run/cotime-msr-was-writable") != 0 ||
         (loaded && first_word_of(root / "sys/module/msr/parameters/allow_writes") != "off");
}

}  // namespace cotime::platform
