// Which of two parties that share a core gives way. Across a VM's boundary neither can see where the other
// runs, so the guest goes by its results. It moves first, since that disturbs nobody else.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace cotime::rounds {

class CoreChoice {
 public:
  // For each round that found the daemon listening. `served` says that an exchange was quick, which it cannot
  // be if the two share a core.
  void note_round(bool served, std::size_t core, HostTime now) {
    std::uint8_t& credit = credits_[core % credits_.size()];
    if (served) {
      credit = kCredit;
      misses_ = 0;
      unserved_since_ = {};
      return;
    }
    if (credit > 0) --credit;
    if (misses_++ == 0 || unserved_since_ > now) unserved_since_ = now;
  }

  // Whether the guest has lately been served there. If so, the daemon is more likely held up by another.
  [[nodiscard]] bool trusts(std::size_t core) const { return credits_[core % credits_.size()] > 0; }

  // Until the guest has tried a few cores, the daemon should keep the one that the others have learned.
  void left_core(HostTime now) {
    if (misses_ > 0 && misses_ < kRoundsOfSelfHelp) unserved_since_ = now;
  }

  [[nodiscard]] HostTime unserved_since() const { return unserved_since_; }

 private:
  static constexpr std::uint8_t kCredit = 3;  // The missed round in a row at which a core is left.
  static constexpr std::int64_t kRoundsOfSelfHelp = 12;

  std::array<std::uint8_t, 1024> credits_{};
  std::int64_t misses_ = 0;
  HostTime unserved_since_{};
};

}  // namespace cotime::rounds
