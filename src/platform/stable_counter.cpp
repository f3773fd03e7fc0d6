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

void require_stable_counter(const std::filesystem::path& sysfs) {
  std::ifstream list{sysfs / "devices/system/clocksource/clocksource0/available_clocksource"};
  if (!list) {  // A sandbox without sysfs.
    if (!processor_declares_invariant_tsc()) refuse("the processor does not declare it invariant");
    return;
  }
  std::string offered;
  for (std::string source; list >> source;) {
    // It is called tsc-early for the first second or two of a boot, while its frequency is refined.
    if (source == "tsc" || source == "tsc-early") return;
    offered += " " + source;
  }
  refuse("the kernel does not offer it as a clock source, only" + offered);
}

}  // namespace cotime::platform
