// Root's privileges, one at a time.
#pragma once

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "common/platform/file_facts.h"

namespace cotime::platform {

// Whether this thread has a capability, such as CAP_SYS_NICE, over the whole machine. One that it has only
// in a container's user namespace lifts no resource limit.
[[nodiscard]] inline bool has_capability(unsigned capability) {
  constexpr ino_t kInitialUserNamespace = 0xEFFFFFFD;
  const ino_t own = facts_of("/proc/self/ns/user").st_ino;  // 0 on a kernel with no user namespaces.
  if (own != 0 && own != kInitialUserNamespace) return false;
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return ::syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets.at(CAP_TO_INDEX(capability)).effective & CAP_TO_MASK(capability)) != 0;
}

}  // namespace cotime::platform
