// Linux races each CPU's TSC against another's when it brings the CPU up, goes on comparing the TSC with a
// second clock, and withdraws it from the available clock sources if either check fails. No test that fits
// in a restart would be as sharp, so we ask for the kernel's verdict.
#include "common/platform/stable_counter.h"

#include <cpuid.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <stdexcept>
#include <string>

#include "common/base/shortfalls.h"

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

Descriptor open_list(const std::filesystem::path& sysfs, const char* name) {
  return Descriptor{
      ::open((sysfs / "devices/system/clocksource/clocksource0" / name).c_str(), O_RDONLY | O_CLOEXEC)};
}

}  // namespace

std::string words_of(const Descriptor& list) {
  std::array<char, 256> line{};
  const ssize_t length = ::pread(list.get(), line.data(), line.size(), 0);
  const std::string_view text{line.data(), length > 0 ? static_cast<std::size_t>(length) : 0};
  return std::string{text.substr(0, text.find_last_not_of(" \n") + 1)};
}

// It is called tsc-early for the first second or two of a boot, while its frequency is refined.
//
// A kernel with a periodic tick goes on listing a source that it has withdrawn. But it lists the best first,
// and rates such a source below jiffies, which is the worst that it would use.
bool ClockSources::tsc_withdrawn() const {
  const std::string listed = " " + available + " ";
  const std::string words = listed.substr(0, listed.find(" jiffies ")) + " ";
  return !available.empty() && words.find(" tsc ") == std::string::npos &&
         words.find(" tsc-early ") == std::string::npos;
}

ClockSourceFiles::ClockSourceFiles(const std::filesystem::path& sysfs)
    : current_(open_list(sysfs, "current_clocksource")),
      available_(open_list(sysfs, "available_clocksource")) {}

ClockSources ClockSourceFiles::read() const { return {words_of(current_), words_of(available_)}; }

void require_stable_counter(const std::filesystem::path& sysfs) {
  const ClockSources sources = ClockSourceFiles(sysfs).read();
  if (sources.available.empty()) note_shortfall(Shortfall::kClockSource, ENODATA);
  if (sources.available.empty() && !processor_declares_invariant_tsc())
    refuse("the processor does not declare it invariant");
  if (sources.tsc_withdrawn())
    refuse("the kernel has withdrawn it as a clock source, and uses " + sources.current);
}

}  // namespace cotime::platform
