// What the daemon tells an agent besides time. No byte is spare any more. In a field that an earlier daemon
// did not have, 0 means what held before it.
#pragma once

#include <array>
#include <cmath>
#include <cstddef>
#include <cstdint>

#include "common/base/time.h"

namespace cotime::records {

enum class ReferenceState : std::uint64_t {
  kFine,
  kUnreadable,
  kStepped,
  kOversteered,
  kTscWithdrawn,   // The kernel no longer trusts the TSC, so no guest's counter can be trusted.
  kSourceChanged,  // The kernel has just moved its clocks to another clock source.
  kSuspended,      // The host is about to be suspended, or has just been.
};

// How long a tick of the host's TSC lasts by the reference. It is exact, in the form in which the kernel
// keeps it.
struct [[gnu::packed]] TickLength {
  std::uint8_t shift = 0;
  std::uint16_t daemon_mark = 0;  // No part of the length: see HostInfo::pulse().
  std::uint32_t multiplier = 0;   // 0 states nothing.

  [[nodiscard]] double ns() const { return std::ldexp(multiplier, -shift); }
};

// Written by the daemon four times a second.
struct HostInfo {
  std::uint64_t host_id = 0;    // The machine. It outlasts reboots.
  std::uint64_t timescale = 0;  // The epoch: drawn at random when the reference's times stop comparing.
  std::uint64_t guest_id = 0;   // From the region's name; the clock identity in the guest's requests.
  std::uint64_t port = 0;
  double steering_limit_ppm = 0;                     // Of the reference: see ReferenceRate. 0 for `raw`.
  ReferenceState reference = ReferenceState::kFine;  // The daemon answers only while it is fine.
  Nanos phase{};              // The guest's rounds start this long after multiples of their period.
  Nanos least_period{};       // No guest's rounds may be closer than this.
  std::uint64_t serial = 0;   // Each daemon counts its writes from 0, which shows life, and a restart.
  std::uint64_t boot_id = 0;  // The daemon's kernel. A process under the same one reads the same TSC.
  std::uint64_t reference_on_tsc = 0;  // 1: the reference is `raw`, and the kernel's clock source is `tsc`.
  std::array<std::uint64_t, 12> unused{};  // Not spare: a daemon of 0.7.0 writes here.
  std::uint64_t cores_to_spin_on = 0;      // For all the guests together. 0 means one.
  Nanos read_time{};                       // Of a reference that is a device.
  double steering_ppm = 0;        // By how much the reference is faster than the host's unsteered clock,
  double steering_doubt_ppm = 0;  // give or take this.
  std::uint64_t demand = 0;  // So many guests at the default rate would ask as often as all do. 0 means all.
  double steering_lag_ppm = 0;  // What `steering_ppm`, a mean over seconds, has yet to show of a change.
  std::uint8_t may_change_epoch = 0;  // 1: as in Launch, but for every guest of this host.
  TickLength tick;                    // Only with `reference_on_tsc`.
  std::uint64_t shortfalls = 0;       // The daemon's shortfall_bits().

  // It changes with each write, even by daemons that die before their second. Each draws its own mark.
  [[nodiscard]] std::uint64_t pulse() const { return serial << 16U | tick.daemon_mark; }

  [[nodiscard]] double most_steered_ppm() const {
    return std::abs(steering_ppm) + steering_doubt_ppm + 2 * steering_limit_ppm;
  }
};
static_assert(sizeof(HostInfo) == 248);

// In a guest's region, behind a checksum.
constexpr std::size_t kHostInfoOffset = 384;

}  // namespace cotime::records
