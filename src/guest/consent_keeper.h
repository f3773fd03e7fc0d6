// Holds an operator's consent, whether it was given in the guest or on the host, from then until it ends.
//
// It ends when the clock page names a new consent, which is when it takes effect, or when an exchange shows
// that it is needless. No restart, lost file or new timescale ends it, and none brings it back. Only the
// timing thread calls this.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "clock/consent.h"
#include "sync/synchronizer.h"
#include "transport/layout.h"

namespace cotime::guest {

struct ConsentScope {
  bool clock = false;    // It may be set back, if it is far ahead.
  bool handles = false;  // They go back to the clock, even if that is sound.
};

class ConsentKeeper {
 public:
  using Area = std::span<std::byte, 128>;  // Aligned to 128 bytes.

  // Each gets a copy, since any may be lost, or torn by a kill.
  struct Places {
    Area page;
    Area last;                       // In PATH.last, which keeps a clock ahead when the other two are lost.
    transport::GuestRegion* region;  // Null while it is unplugged.
  };

  // `boot` names the guest's.
  ConsentKeeper(sync::Synchronizer& synchronizer, std::uint64_t boot)
      : synchronizer_(synchronizer), kept_{.boot = boot} {}

  // Takes over what an earlier agent kept. `named` is the page's latest consent, here and below. The
  // places may be old copies of themselves, so a consent that they hold is first put to `has_ended`.
  void recall(const Places& places, clock::Consent named, bool page_is_new,
              const std::function<bool(std::uint64_t id)>& has_ended);

  // After recall(), if an agent of an earlier release has run since. That may have been for months, and it
  // ends no consent but the host's for its present timescale, and that only some time after using it. `epoch`
  // is the page's.
  void forget(const Places& places, std::uint64_t epoch);

  void give(const Places& places, ConsentScope scope);

  [[nodiscard]] bool stands() const { return handles_ || synchronizer_.has_consent(); }

  // The id of the last that has ended, or 0. It is for a record that lies apart from the places.
  [[nodiscard]] std::uint64_t ended() const { return ended_; }

  // Before a round's exchanges: takes the host's consent, and keeps what stands.
  void begin_round(const Places& places, clock::Consent named);

  // After steering: whether to release the handles now. One step back must serve both, so they wait for as
  // long as the clock may need one.
  [[nodiscard]] bool releases_handles(clock::Consent named);

  // Just before a publication that would use it. Only the page will tell whether that came about, so until
  // end_round(), a successor that needs a new page takes the consent for spent.
  void stake(const Places& places);

  // After the round's report, since the host's command looks at that once it has its answer.
  void end_round(const Places& places, clock::Consent named);

 private:
  void add(ConsentScope scope);
  void end();
  void note(clock::Consent named);
  void keep(const Places& places);

  sync::Synchronizer& synchronizer_;
  clock::Consent named_;
  std::uint64_t id_ = 0;
  std::uint64_t ended_ = 0;
  bool handles_ = false;
  bool from_host_ = false;  // The word in the region has been taken, and is no news unless it is sealed.
  records::KeptConsent kept_;
  const std::byte* kept_on_page_ = nullptr;
  const transport::GuestRegion* kept_in_region_ = nullptr;
};

}  // namespace cotime::guest
