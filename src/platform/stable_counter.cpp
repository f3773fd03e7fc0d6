// Linux races each CPU's TSC against another's when it brings the CPU up, goes on comparing the TSC with a
// second clock, and withdraws it from the available clock sources if either check fails. No test that fits
// in a restart would be as sharp, so we ask for the kernel's verdict.
#include "platform/stable_counter.h"

#include <cpuid.h>

#include <fstream>
#include <stdexcept>
#include <string>

namespace cotime::platform {
namespace {

bool processor_declares_invariant_tsc() {
  constexpr unsigned kPowerManagementLeaf = 0x8000'0007;
  constexpr unsigned kInvariantTsc = 1U << 8;
  unsigned eax = 0;
  unsigned ebx = 0;
  unsigned ecx = 0;
  unsigned edx = 0;
  return __get_cpuid(kPowerManagementLeaf, &eax, &ebx, &ecx, &edx) != 0 && (edx & kInvariantTsc) != 0;
}

[[noreturn]] void refuse(const std::string& evidence) {
  throw std::runtime_error("the TSC is not stable across CPUs: " + evidence +
                           ". Look for \"TSC\" in dmesg. A VM needs the CPU feature invtsc (libvirt: "
                           "<feature policy='require' name='invtsc'/>), on a host whose own TSC is stable");
}

}  // namespace

// It is called tsc-early for the first second or two of a boot, while its frequency is refined.
bool ClockSources::tsc_withdrawn() const {
  const std::string words = " " + available + " ";
  return !available.empty() && words.find(" tsc ") == std::string::npos &&
         words.find(" tsc-early ") == std::string::npos;
}

ClockSources clock_sources(const std::filesystem::path& sysfs) {
  const auto words_of = [&](const char* file) {
    std::ifstream list{sysfs / "devices/system/clocksource/clocksource0" / file};
    std::string words;
    for (std::string word; list >> word;) words += (words.empty() ? "" : " ") + word;
    return words;
  };
  return {.current = words_of("current_clocksource"), .available = words_of("available_clocksource")};
}

void require_stable_counter(const std::filesystem::path& sysfs) {
  const ClockSources sources = clock_sources(sysfs);
  if (sources.available.empty() && !processor_declares_invariant_tsc())
    refuse("the processor does not declare it invariant");
  if (sources.tsc_withdrawn())
    refuse("the kernel does not offer it as a clock source, only " + sources.available);
}

}  // namespace cotime::platform
