// What an agent leaves for its successor of an operator's consent: see guest/consent_keeper.h.
#pragma once

#include <cstdint>

namespace cotime::records {

struct KeptConsent {
  std::uint64_t boot = 0;    // Of the guest.
  std::uint64_t serial = 0;  // The copy with the highest counts.
  std::uint64_t named = 0;   // The id of the page's latest consent. A later one there has spent this.
  std::uint64_t id = 0;      // Random, or 0 if none stands.
  std::uint64_t ended = 0;   // The `id` of the last that has ended, or 0.
  // Each is 1 or 0.
  std::uint64_t clock = 0;
  std::uint64_t handles = 0;
  std::uint64_t from_host = 0;
  std::uint64_t staked = 0;  // It was about to be used. Only the page that it was for can tell if it was.

  friend bool operator==(const KeptConsent&, const KeptConsent&) = default;
};

}  // namespace cotime::records
