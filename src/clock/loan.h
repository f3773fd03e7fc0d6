// Descriptors of the marker files, for applications whose sandbox or container hides them. A device policy is
// checked when a device is opened, so a descriptor that the agent opened gets through where no node would.
#pragma once

#include <sys/socket.h>

#include <array>

#include "base/time.h"
#include "platform/descriptor.h"

namespace cotime::clock {

// The socket beside the page.
constexpr const char* kLenderSuffix = ".markers";

// Read-only, of the vmclock page and the region. They reach a file that has been deleted, as no path does.
using MarkerDescriptors = std::array<platform::Descriptor, 2>;

// One byte, with room for the descriptors.
struct LoanMessage {
  using Numbers = std::array<int, 2>;

  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Numbers))> control{};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

struct Loan {
  int failure = 0;  // EMFILE if this process is out of descriptors, or another errno if no agent answered.
  MarkerDescriptors files;  // None if the agent has refused for now.
};

// Waits for the agent's answer for at most `patience`. It does not allocate.
[[nodiscard]] Loan borrow(const char* socket, Nanos patience) noexcept;

}  // namespace cotime::clock
