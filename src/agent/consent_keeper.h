// Carries an operator's consent, from the guest or the host, to the synchronizer and the clock's files.
//
// A consent says that one epoch may end. So it is spent with that epoch, whoever dies at whatever step, and
// no old copy of it can end another. It also ends when an exchange shows it to be needless. Only the timing
// thread calls this.
#pragma once

#include "clock/page/consent.h"
#include "protocol/transport/layout.h"
#include "servo/sync/synchronizer.h"

namespace cotime::guest {

class ConsentKeeper {
 public:
  explicit ConsentKeeper(sync::Synchronizer& synchronizer) : synchronizer_(synchronizer) {}

  // Before a round's exchanges. Gives what stands, with the host's word. `region` is null while it is
  // unplugged.
  [[nodiscard]] clock::Consent begin_round(const clock::EpochNote& note, transport::GuestRegion* region);

  // After steering. Gives what is still needed of `standing`, and makes `next` begin an epoch if the handles
  // are to be released.
  [[nodiscard]] clock::Consent apply(clock::Consent standing, const clock::ClockModel& current,
                                     clock::ClockModel& next) const;

  // Answers the host once its consent has ended. Call it after the round's report, which its command reads
  // next.
  void end_round(const clock::EpochNote& note, transport::GuestRegion* region) const;

 private:
  sync::Synchronizer& synchronizer_;
  std::uint64_t host_waits_ = 0;  // The checksum of the consent that this round found in the region.
};

}  // namespace cotime::guest
