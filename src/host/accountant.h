// Keeps the daemon's records::Account of its reference.
#pragma once

#include <cstdint>
#include <utility>

#include "records/account.h"

namespace cotime::host {

class Accountant {
 public:
  // A reading of the reference, between two of the host's counter.
  struct Sighting {
    RawTime before{};
    HostTime reference{};
    RawTime after{};
  };

  Accountant(bool steered, bool settable)
      : steered_(steered), longest_step_(std::chrono::seconds{settable ? 1 : 0}) {}

  // `counters_moved`: since the last sighting, the guests' counters may not have kept pace with the host's.
  const records::Account& note(std::uint64_t timescale, const Sighting& present, bool counters_moved) {
    const Sighting last = std::exchange(last_, present);
    if (ns(present.reference) < 0) return account_ = {};
    const bool was_reset = present.before < last.after || present.after < present.before;
    if (counters_moved || was_reset || timescale != account_.timescale) {
      account_ = {
          .timescale = timescale, .steered = steered_ ? 1U : 0U, .since = present.reference + longest_step_};
    } else {
      const Nanos elapsed = present.after - last.before;
      const Nanos lost = elapsed - (present.reference - last.reference);
      if (lost > elapsed / records::Account::kSteady) account_.add({present.reference + lost, lost});
    }
    account_.time = present.reference;
    return account_;
  }

 private:
  bool steered_;
  Nanos longest_step_;  // How far the reference can be below a time that it has had, on one timescale.
  Sighting last_;
  records::Account account_;
};

}  // namespace cotime::host
