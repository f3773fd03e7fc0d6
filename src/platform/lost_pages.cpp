#include "platform/lost_pages.h"

#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstddef>

namespace cotime::platform {
namespace {

constexpr std::size_t kPageSize = 4096;

std::atomic<std::uint64_t> losses;

void replace_page(int signal, siginfo_t* fault, void* /*context*/) {
  const int interrupted_errno = errno;
  auto* const address = static_cast<std::byte*>(fault->si_addr);
  if (fault->si_code != BUS_ADRERR ||
      ::mmap(address - reinterpret_cast<std::uintptr_t>(address) % kPageSize, kPageSize,
             PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) {
    static_cast<void>(std::signal(signal, SIG_DFL));
    static_cast<void>(std::raise(signal));
  }
  ++losses;
  errno = interrupted_errno;
}

}  // namespace

void survive_lost_pages() {
  struct sigaction action{};
  action.sa_sigaction = replace_page;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGBUS, &action, nullptr);
}

std::uint64_t lost_pages() { return losses.load(); }

}  // namespace cotime::platform
