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

  // Call this before a round's exchanges. It returns the consent that is in force, including any from the
  // host. `region` is null while its device is unplugged.
  [[nodiscard]] clock::Consent begin_round(const clock::EpochNote& note, transport::GuestRegion* region);

  // Call this after steering. It returns the part of `standing` that is still needed. If the handles are to
  // be released, it makes `next` begin a new epoch.
  [[nodiscard]] clock::Consent apply(clock::Consent standing, const clock::ClockModel& current,
                                     clock::ClockModel& next) const;

  // Answers the host once its consent has ended. Call it after writing the round's report, because the host's
  // command reads that report next.
  void end_round(const clock::EpochNote& note, transport::GuestRegion* region) const;

 private:
  sync::Synchronizer& synchronizer_;
  std::uint64_t host_waits_ = 0;  // The checksum of the consent that this round found in the region.
};

}  // namespace cotime::guest
