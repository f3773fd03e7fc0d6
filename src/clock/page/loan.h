// Descriptors for applications whose sandbox or container hides the marker files, or has the ceiling
// read-only. A device policy is checked when a device is opened, so a descriptor that the agent opened gets
// through where no node would.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>

#include "common/base/time.h"
#include "common/platform/counter.h"
#include "common/platform/descriptor.h"

namespace cotime::clock {

// The socket beside the page.
constexpr const char* kLenderSuffix = ".markers";

// The descriptors that the agent lends. Unlike a path, they still reach a file that has been deleted. Only
// the ceiling's is writable, and only a member gets that. A loan has them in this order, with no gaps.
enum LentFile : std::uint8_t { kVmclock, kRegion, kCeiling };
using LentFiles = std::array<platform::Descriptor, 3>;

// One byte, with room for the descriptors.
struct LoanMessage {
  using Numbers = std::array<int, 3>;

  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Numbers))> control{};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

struct Loan {
  int failure = 0;  // EMFILE if this process is out of descriptors, or another errno if no agent answered.
  LentFiles files;  // None if the agent has refused for now.
};

// Waits for the agent's answer for at most `patience`. It does not allocate.
[[nodiscard]] Loan borrow(const char* socket, Nanos patience,
                          const platform::Counter& counter = platform::Counter{0}) noexcept;

}  // namespace cotime::clock
