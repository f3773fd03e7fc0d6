#include "agent/consent_keeper.h"

#include "clock/page/epoch.h"

namespace cotime::guest {

clock::Consent ConsentKeeper::begin_round(const clock::EpochNote& note, transport::GuestRegion* region) {
  clock::Consent standing = note.consent;
  host_waits_ = 0;
  if (region == nullptr) return standing;
  host_waits_ = region->consent.checksum();
  const auto given = host_waits_ != 0 ? region->consent.read() : std::nullopt;
  if (!given || given->id == standing.heard || !note.is_named_by(*given)) return standing;
  return {true, standing.handles, given->id};
}

clock::Consent ConsentKeeper::apply(clock::Consent standing, const clock::ClockModel& current,
                                    clock::ClockModel& next) const {
  standing.clock = standing.clock && synchronizer_.has_consent();
  // One step back must serve both, so the handles wait for as long as the clock may need one.
  const bool waits = standing.clock && next.epoch == current.epoch;
  if (standing.handles && !waits && current.ceiling != clock::Status::kUnsynced) {
    if (next.epoch == current.epoch)
      next.epoch = clock::drawn_epoch(current.epoch, static_cast<std::uint64_t>(ns(next.target.time)));
    next.by_consent = 1;
  }
  return standing;
}

void ConsentKeeper::end_round(const clock::EpochNote& note, transport::GuestRegion* region) const {
  // A page with no time may have no name yet, so the next agent would not find its copy of the consent.
  if (host_waits_ == 0 || note.epoch == 0 || note.consent.clock || synchronizer_.has_consent() ||
      region == nullptr || region->consent.checksum() != host_waits_)
    return;
  region->host_status.consented_timescale.store(0, std::memory_order_release);
  region->consent.store({});
}

}  // namespace cotime::guest
