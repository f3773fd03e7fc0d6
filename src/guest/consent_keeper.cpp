#include "guest/consent_keeper.h"

#include <utility>

#include "base/random.h"

namespace cotime::guest {
namespace {

using ConsentCopy = transport::Checksummed<records::KeptConsent>;

ConsentCopy& copy_in(ConsentKeeper::Area area) {
  static_assert(sizeof(ConsentCopy) == ConsentKeeper::Area::extent);
  return *reinterpret_cast<ConsentCopy*>(area.data());
}

// Each command seals the word anew, and the agent breaks the seal as it takes the consent.
bool is_sealed(const transport::GuestRegion& region) {
  const std::uint64_t word = region.host_status.consented_timescale.load();
  return word != 0 && word == ~region.consent_seal.load();
}

// Rubbish must not pass for one. The command of release 0.4.0 leaves no seal, so there it must name a known
// timescale.
bool has_hosts_consent(const transport::GuestRegion& region) {
  const records::HostStatus& status = region.host_status;
  const std::uint64_t word = status.consented_timescale.load();
  return word != 0 && status.signal().present() &&
         (is_sealed(region) || word == status.timescale.load() || word == status.followed_timescale.load());
}

// Of its word, by the region itself, which may be an old copy.
bool was_taken(const transport::GuestRegion& region, std::uint64_t boot) {
  const auto copy = region.kept_consent.read();
  return copy && copy->boot == boot && copy->from_host != 0;
}

// By the last report. A consent that was used after it has begun another epoch.
bool still_waits(const transport::GuestRegion& region, std::uint64_t epoch) {
  const auto last = region.report.read();
  return last && last->sync.needs_new_epoch != 0 && last->epoch == epoch;
}

}  // namespace

void ConsentKeeper::recall(const Places& places, clock::Consent named, bool page_is_new,
                           const std::function<bool(std::uint64_t)>& has_ended) {
  const auto consider = [this](const ConsentCopy& place) {
    if (const auto copy = place.read(); copy && copy->boot == kept_.boot && copy->serial > kept_.serial)
      kept_ = *copy;
  };
  consider(copy_in(places.page));
  consider(copy_in(places.last));
  if (places.region != nullptr) consider(places.region->kept_consent);
  named_ = kept_.named != 0 ? clock::Consent{kept_.named} : named;
  from_host_ = kept_.from_host != 0;
  id_ = kept_.id;
  ended_ = kept_.ended;
  add({.clock = kept_.clock != 0, .handles = kept_.handles != 0});
  if (id_ != 0 && ((kept_.staked != 0 && page_is_new) || has_ended(id_))) end();
  note(named);
}

void ConsentKeeper::forget(const Places& places, std::uint64_t epoch) {
  end();
  from_host_ = false;
  if (places.region == nullptr) return;
  records::HostStatus& status = places.region->host_status;
  if (status.consented_timescale.load() != status.timescale.load() || !still_waits(*places.region, epoch))
    status.consented_timescale.store(0, std::memory_order_relaxed);
  keep(places);  // The region's copy may speak of an earlier word.
}

void ConsentKeeper::give(const Places& places, ConsentScope scope) {
  add(scope);
  keep(places);
}

void ConsentKeeper::begin_round(const Places& places, clock::Consent named) {
  note(named);
  const bool has_word = places.region != nullptr && has_hosts_consent(*places.region);
  const bool is_new =
      has_word && (is_sealed(*places.region) || !(from_host_ || was_taken(*places.region, kept_.boot)));
  from_host_ = from_host_ || has_word;
  add({.clock = is_new});
  keep(places);
  if (is_new) places.region->consent_seal.store(0);
}

bool ConsentKeeper::releases_handles(clock::Consent named) {
  note(named);
  return handles_ && !synchronizer_.has_consent();
}

void ConsentKeeper::stake(const Places& places) {
  if (kept_.named == 0) return;
  const records::KeptConsent spent{
      .boot = kept_.boot, .serial = kept_.serial + 1, .ended = id_, .from_host = kept_.from_host};
  kept_.serial += 2;
  kept_.staked = 1;
  copy_in(places.page).write(kept_);
  copy_in(places.last).write(spent);
  if (places.region != nullptr) places.region->kept_consent.write(spent);
}

void ConsentKeeper::end_round(const Places& places, clock::Consent named) {
  note(named);
  keep(places);
  if (!from_host_ || synchronizer_.has_consent() || places.region == nullptr || is_sealed(*places.region))
    return;
  places.region->host_status.consented_timescale.store(0, std::memory_order_release);
  from_host_ = false;
  keep(places);
}

void ConsentKeeper::add(ConsentScope scope) {
  if (scope.clock) synchronizer_.start_new_epoch();
  handles_ = handles_ || scope.handles;
}

void ConsentKeeper::end() {
  synchronizer_.end_consent();
  handles_ = false;
  if (id_ != 0) ended_ = std::exchange(id_, 0);
}

void ConsentKeeper::note(clock::Consent named) {
  if (named.is_news_after(named_)) end();
  named_ = named;
}

void ConsentKeeper::keep(const Places& places) {
  if (!stands()) {
    end();
  } else if (id_ == 0) {
    id_ = random_word() | 1U;
  }
  const bool clock = synchronizer_.has_consent();
  const records::KeptConsent now{.boot = kept_.boot,
                                 .serial = kept_.serial,
                                 .named = clock || handles_ ? named_.id : 0,
                                 .id = id_,
                                 .ended = ended_,
                                 .clock = clock ? 1U : 0U,
                                 .handles = handles_ ? 1U : 0U,
                                 .from_host = from_host_ ? 1U : 0U};
  const bool moved = places.page.data() != kept_on_page_ || places.region != kept_in_region_ ||
                     copy_in(places.last).checksum() == 0;
  if (now == kept_ && (!moved || kept_.serial == 0)) return;
  kept_ = now;
  ++kept_.serial;
  kept_on_page_ = places.page.data();
  kept_in_region_ = places.region;
  copy_in(places.page).write(kept_);
  copy_in(places.last).write(kept_);
  if (places.region != nullptr) places.region->kept_consent.write(kept_);
}

}  // namespace cotime::guest
