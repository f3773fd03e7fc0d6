// Decides what a guest may assume of its counter.
//
// A frozen counter cannot be seen from inside, and neither can the crystal behind it. So each assumption
// needs somebody who is in a position to know: the host, for a launch that it made; the guest, if it is a
// process on the host's own TSC; or the operator. What CPUID says is never asked, since a hypervisor can say
// anything.
#pragma once

#include <cstdint>

#include "protocol/records/host_info.h"
#include "protocol/records/launch.h"
#include "protocol/records/vouching.h"
#include "servo/sync/synchronizer.h"

namespace cotime::guest {

// What the agent knows without the host.
struct OwnCounter {
  bool pauses_are_marked = false;  // As the operator declares.
  sync::OscillatorSetting oscillator = sync::OscillatorSetting::kAuto;
  std::uint64_t boot_id = 0;     // As in HostInfo, if the agent is a process that reads the bare TSC; else 0.
  std::uint64_t unsound = 0;     // 1 once its kernel has withdrawn the TSC.
  std::uint64_t suspending = 0;  // 1 from the sleep hook's word until the resume has been marked.
  std::uint64_t vcpu_hot_plugged = 0;  // These two are 1 only in a VM. See common/platform/cpu_history.h.
  std::uint64_t registers_written = 0;
  std::uint64_t tick_scale = 0;  // As platform::Counter's. With 0 its ticks are nominal nanoseconds.
  std::uint64_t request = 0;     // How many polls had been requested when this one began.
};

struct Vouched {
  sync::Assurances assurances;
  records::Vouching causes;
};

// `launch` is all zero if the region has none, and `host` until a daemon has been seen.
[[nodiscard]] Vouched vouch(const OwnCounter& own, const records::Launch& launch,
                            const records::HostInfo& host);

}  // namespace cotime::guest
