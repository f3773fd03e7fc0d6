// Leaves the synchronizer's evidence in the clock page, for the agent that comes after this one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "sync/evidence.h"

namespace cotime::guest {

class EvidenceKeeper {
 public:
  using Area = std::span<std::byte, 8192>;  // Aligned to 128 bytes.

  // The newest whole copy in `area`, if it has the present layout.
  [[nodiscard]] std::optional<sync::Evidence> recall(Area area);

  // Call before publishing the model that rests on it, so that it is never older than the page.
  void keep(Area area, const sync::Evidence& evidence);

 private:
  std::uint64_t serial_ = 0;
};

}  // namespace cotime::guest
