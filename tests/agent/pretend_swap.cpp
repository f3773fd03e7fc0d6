// Preloaded, it tells a program that the machine has $SWAP_PAGES of swap space, or else one page.
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <cstdlib>

extern "C" int sysinfo(struct sysinfo* info) noexcept {
  const auto result = static_cast<int>(::syscall(SYS_sysinfo, info));
  const char* const pages = std::getenv("SWAP_PAGES");
  info->totalswap = pages == nullptr ? 1 : std::strtoul(pages, nullptr, 10);
  return result;
}
