#include "guest/consent_keeper.h"

#include "base/random.h"
#include "clock/epoch.h"

namespace cotime::guest {
namespace {

// The command of release 0.5.0 leaves only a word. Rubbish must not pass for that.
bool has_earlier_consent(const records::HostStatus& status) {
  const std::uint64_t word = status.consented_timescale.load();
  return word != 0 && status.signal().present() &&
         (word == status.timescale.load() || word == status.followed_timescale.load());
}

}  // namespace

clock::Consent ConsentKeeper::begin_round(const clock::EpochNote& note, transport::GuestRegion* region) {
  clock::Consent standing = note.consent;
  host_waits_ = 0;
  if (region == nullptr) return standing;
  if (has_earlier_consent(region->host_status) && !region->consent.read())
    region->consent.write({random_word(), note.boot, note.epoch});
  host_waits_ = region->consent.checksum();
  const auto given = host_waits_ != 0 ? region->consent.read() : std::nullopt;
  if (!given || given->id == standing.heard) return standing;
  // A clock that has never been set has claimed no boot.
  const bool is_ours = (given->boot == note.boot || given->boot == 0) &&
                       (given->epoch == note.epoch || (given->epoch == note.former && note.former != 0));
  // A clock that starts afresh has no step to take, but the lost one's handles have.
  const bool handles = standing.handles || (note.epoch == 0 && given->epoch != 0);
  return is_ours ? clock::Consent{true, handles, given->id} : standing;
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
  if (host_waits_ == 0 || note.consent.clock || synchronizer_.has_consent() || region == nullptr ||
      region->consent.checksum() != host_waits_)
    return;
  region->host_status.consented_timescale.store(0, std::memory_order_release);
  region->consent.store({});
}

}  // namespace cotime::guest
