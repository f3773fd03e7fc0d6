#include "guest/consent_keeper.h"

#include "clock/epoch.h"

namespace cotime::guest {
namespace {

// Rubbish must not pass for one. Release 0.5.0 leaves no seal, so there it must name a known timescale.
bool has_hosts_consent(const transport::GuestRegion& region) {
  const records::HostStatus& status = region.host_status;
  const std::uint64_t word = status.consented_timescale.load();
  return word != 0 && status.signal().present() &&
         (word == ~region.consent_seal.load() || word == status.timescale.load() ||
          word == status.followed_timescale.load());
}

}  // namespace

clock::Consent ConsentKeeper::begin_round(const clock::EpochNote& note, transport::GuestRegion* region) {
  clock::Consent standing = note.consent;
  host_waits_ = region != nullptr && has_hosts_consent(*region);
  if (host_waits_) {
    // An earlier release's command names no epoch, and so means the present one.
    const std::uint64_t named = region->consented_epoch.load();
    if (named == 0 || named == note.former)
      region->consented_epoch.store(note.epoch, std::memory_order_relaxed);
    standing.clock = standing.clock || region->consented_epoch.load() == note.epoch;
  }
  return standing;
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
  if (!host_waits_ || note.consent.clock || synchronizer_.has_consent() || region == nullptr) return;
  region->host_status.consented_timescale.store(0, std::memory_order_release);
  region->consented_epoch.store(0, std::memory_order_release);
}

}  // namespace cotime::guest
