// Whether the TSC can be trusted to read the same on every CPU.
#pragma once

#include <filesystem>
#include <string>

#include "common/platform/descriptor.h"

namespace cotime::platform {

struct ClockSources {
  std::string current;    // Both are empty in a sandbox without sysfs.
  std::string available;  // With spaces between them.

  [[nodiscard]] bool tsc_withdrawn() const;
};

// The line that an open file of sysfs holds now, or "" if it cannot be read.
[[nodiscard]] std::string words_of(const Descriptor& list);

// Kept open, since finding them costs more than reading them.
class ClockSourceFiles {
 public:
  explicit ClockSourceFiles(const std::filesystem::path& sysfs = "/sys");

  [[nodiscard]] ClockSources read() const;
  [[nodiscard]] std::string available() const { return words_of(available_); }

 private:
  Descriptor current_;
  Descriptor available_;
};

[[nodiscard]] inline ClockSources clock_sources() { return ClockSourceFiles{}.read(); }

// Throws std::runtime_error, with the remedy, unless it can. Takes microseconds, and disturbs no other CPU.
void require_stable_counter(const std::filesystem::path& sysfs = "/sys");

}  // namespace cotime::platform
