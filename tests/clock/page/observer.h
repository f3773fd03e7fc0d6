// Opens a clock as a program would that may neither write its ceiling nor borrow it, whoever runs the test.
#pragma once

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "clock/page/rig.h"
#include "common/base/errors.h"

namespace cotime::clock {

inline Handle open_as_observer(const Rig& rig) {
  namespace fs = std::filesystem;
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, 2> usual{};
  if (::syscall(SYS_capget, &header, usual.data()) != 0) throw_errno("capget");
  auto fewer = usual;
  fewer[0].effective &= ~(1U << CAP_DAC_OVERRIDE);
  const fs::path ceiling = beside(rig.page, kCeilingSuffix);
  const fs::perms mode = fs::status(ceiling).permissions();
  fs::permissions(ceiling, fs::perms::owner_read);
  const fs::path lender = beside(rig.page, kLenderSuffix);
  ::chmod(lender.c_str(), 0);
  ::syscall(SYS_capset, &header, fewer.data());
  cotime_clock* clock = nullptr;
  const int failure = cotime_open(rig.page.c_str(), &clock);
  ::syscall(SYS_capset, &header, usual.data());
  fs::permissions(ceiling, mode);
  ::chmod(lender.c_str(), 0666);
  if (failure != 0) throw std::system_error(-failure, std::generic_category());
  return {clock, cotime_close};
}

}  // namespace cotime::clock
