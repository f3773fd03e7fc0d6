#include "agent/vouching.h"

#include "common/platform/counter.h"

namespace cotime::guest {
namespace {

using records::HostInfo;
using records::Launch;
using records::OscillatorVouching;
using records::PauseVouching;

bool on_hosts_tsc(const OwnCounter& own, const HostInfo& host) {
  return own.boot_id != 0 && own.boot_id == host.boot_id;
}

PauseVouching for_pauses(const OwnCounter& own, const Launch& launch, const HostInfo& host) {
  if (own.unsound != 0) return PauseVouching::kCounterUnsound;
  if (own.vcpu_hot_plugged != 0) return PauseVouching::kVcpuHotPlugged;
  if (own.registers_written != 0) return PauseVouching::kRegistersWritten;
  if (own.suspending != 0) return PauseVouching::kSuspending;
  if (on_hosts_tsc(own, host)) return PauseVouching::kProcess;
  if (launch.pauses_are_marked == 1) return PauseVouching::kLaunch;
  if (own.pauses_are_marked) return PauseVouching::kOperator;
  if (host.timescale == 0) return PauseVouching::kNoDaemon;
  return own.boot_id == 0 ? PauseVouching::kNoLaunch : PauseVouching::kOtherKernel;
}

OscillatorVouching for_oscillator(const OwnCounter& own, const Launch& launch, const HostInfo& host) {
  if (own.oscillator == sync::OscillatorSetting::kOwn) return OscillatorVouching::kDeclaredOwn;
  if (host.timescale == 0) return OscillatorVouching::kNoDaemon;
  // A steered reference is no fixed multiple of any crystal, whatever the operator says.
  if (host.steering_limit_ppm != 0) return OscillatorVouching::kReferenceSteered;
  if (own.oscillator == sync::OscillatorSetting::kShared) return OscillatorVouching::kOperator;
  if (host.reference_on_tsc != 1) return OscillatorVouching::kReferenceOffTsc;
  if (on_hosts_tsc(own, host)) return OscillatorVouching::kProcess;
  return launch.shared_oscillator == 1 ? OscillatorVouching::kLaunch : OscillatorVouching::kNotQualified;
}

// The reference's nanoseconds for each of the counter's are the product of three ratios. The daemon knows how
// long a tick of its TSC lasts, the hypervisor how it scales that TSC, and the agent what it counts for a
// tick.
sync::Interval stated_frequency(const OwnCounter& own, const Launch& launch, const HostInfo& host) {
  using records::StatedRate;
  StatedRate rate;
  if (on_hosts_tsc(own, host)) {
    rate.ratio = StatedRate::kUnscaled;
  } else if (launch.shared_oscillator == 1 && launch.rate.host_boot == host.boot_id) {
    rate = launch.rate;
  }
  if (rate.ratio <= rate.rounding || host.reference_on_tsc != 1 || host.tick.multiplier == 0)
    return sync::kAnyFrequency;
  constexpr auto kNominalScale = static_cast<double>(std::uint64_t{1} << platform::kTickShift);
  const double unit = (own.tick_scale == 0 ? 1 : static_cast<double>(own.tick_scale) / kNominalScale) /
                      static_cast<double>(StatedRate::kUnscaled);
  const auto ratio = static_cast<double>(rate.ratio);
  const auto rounding = static_cast<double>(rate.rounding);
  return {host.tick.ns() / ((ratio + rounding) * unit) - 1, host.tick.ns() / ((ratio - rounding) * unit) - 1};
}

}  // namespace

Vouched vouch(const OwnCounter& own, const Launch& launch, const HostInfo& host) {
  const records::Vouching causes{for_pauses(own, launch, host), for_oscillator(own, launch, host)};
  return {.assurances = {.pauses_are_marked = is_vouched(causes.pauses),
                         .shared_oscillator = is_vouched(causes.oscillator),
                         .may_change_epoch = launch.may_change_epoch == 1 || host.may_change_epoch == 1,
                         .stated_frequency = stated_frequency(own, launch, host)},
          .causes = causes};
}

}  // namespace cotime::guest
