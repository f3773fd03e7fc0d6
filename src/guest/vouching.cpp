#include "guest/vouching.h"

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

}  // namespace

Vouched vouch(const OwnCounter& own, const Launch& launch, const HostInfo& host) {
  const records::Vouching causes{for_pauses(own, launch, host), for_oscillator(own, launch, host)};
  return {.assurances = {.pauses_are_marked = is_vouched(causes.pauses),
                         .shared_oscillator = is_vouched(causes.oscillator),
                         .may_change_epoch = launch.may_change_epoch == 1},
          .causes = causes};
}

}  // namespace cotime::guest
