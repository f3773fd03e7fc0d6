// Who vouches for a guest's counter, or why nobody does. It is part of the GuestReport.
#pragma once

#include <cstdint>

namespace cotime::records {

// That the counter cannot freeze or jump, or is marked first. Without that a guest is never SYNCED.
enum class PauseVouching : std::uint64_t {
  kNoDaemon,          // Not known until a daemon has served the region.
  kProcess,           // It is a process on the host's own TSC.
  kLaunch,            // Whoever launched the guest marks its pauses.
  kOperator,          // `pauses_are_marked`.
  kNoLaunch,          // Nobody: it was not started by the hook, or the hook could not do its work.
  kOtherKernel,       // Nobody: it maps the regions as files, but under another kernel than the daemon.
  kCounterUnsound,    // Nobody: the guest's own kernel has withdrawn the TSC.
  kSuspending,        // Nobody: the guest is about to suspend itself, which moves its TSC.
  kVcpuHotPlugged,    // Nobody: a vCPU was added since the boot, and its TSC may differ from the others'.
  kRegistersWritten,  // Nobody: a program in the guest may have set a vCPU's TSC.
};

// That the counter runs off the reference's crystal. Without that it has the envelope of an own oscillator.
enum class OscillatorVouching : std::uint64_t {
  kNoDaemon,
  kProcess,
  kLaunch,
  kOperator,          // `oscillator = "shared"`.
  kDeclaredOwn,       // Nobody: `oscillator = "own"`, or an `envelope_*` key.
  kReferenceSteered,  // Nobody: the host's reference is not `raw`.
  kReferenceOffTsc,   // Nobody: the host's clock source is not `tsc`.
  kNotQualified,      // Nobody: it is no process on the host's TSC, and its launch does not say so.
};

struct Vouching {
  PauseVouching pauses = PauseVouching::kNoDaemon;
  OscillatorVouching oscillator = OscillatorVouching::kNoDaemon;

  friend bool operator==(const Vouching&, const Vouching&) = default;
};
static_assert(sizeof(Vouching) == 16);

template <class Cause>
[[nodiscard]] constexpr bool is_vouched(Cause cause) {
  return cause == Cause::kProcess || cause == Cause::kLaunch || cause == Cause::kOperator;
}

}  // namespace cotime::records
