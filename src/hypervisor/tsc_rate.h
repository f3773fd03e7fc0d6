// The rate that KVM really gives a VM's TSC, which is not always the one that the VM asks for.
//
// KVM leaves the TSC unscaled if the asked frequency is within its tolerance of the host's. Beyond that, it
// multiplies the host's TSC by the quotient of the two, in whole kHz and rounded down to the processor's
// fixed point. All of this was read in Linux's source. See journal/stated-rate-of-a-vm.md.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "hypervisor/places.h"

namespace cotime::vm {

// What KVM says of this host's TSC.
struct KvmTsc {
  std::int64_t khz = 0;  // The frequency that a new vCPU gets. It is not positive if KVM does not tell.
  bool can_scale = false;
  std::optional<std::int64_t> tolerance_ppm;
};

// Throws std::system_error if its device cannot be opened.
[[nodiscard]] KvmTsc ask_kvm(const Places& places);

struct TscRate {
  std::uint64_t ratio = 0;  // This and `rounding` are as in records::StatedRate. 0 if it is not certain.
  std::uint64_t rounding = 0;
  std::string doubt;        // Why it is not certain.
  bool catches_up = false;  // KVM moves the TSC forward whenever it enters the guest, so it has no rate.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TscRate, ratio, rounding, doubt, catches_up)

// `tsc_hz` is the frequency that QEMU is given, or 0 if that is not known. A QEMU that is given none takes
// the frequency from whatever state it loads, and a QEMU that is given one refuses state with another.
[[nodiscard]] TscRate tsc_rate(std::int64_t tsc_hz, const KvmTsc& kvm);
[[nodiscard]] TscRate tsc_rate(std::int64_t tsc_hz, const Places& places);

}  // namespace cotime::vm
