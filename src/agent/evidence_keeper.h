// Leaves the synchronizer's evidence and memory in the clock page, for the agent that comes after this one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "servo/sync/evidence.h"
#include "servo/sync/memory.h"

namespace cotime::guest {

class EvidenceKeeper {
 public:
  using Area = std::span<std::byte, 8064>;  // Aligned to 128 bytes.

  // The newest whole copy in `area`, if it has the present layout.
  [[nodiscard]] std::optional<sync::Evidence> recall(Area area);
  [[nodiscard]] std::optional<sync::Memory> recall_memory(Area area);

  // Call this before publishing the model that rests on the evidence. The stored evidence is then never older
  // than the page's model.
  void keep(Area area, const sync::Evidence& evidence);
  void keep(Area area, const sync::Memory& memory);

  // The `first_agent_id` of the reports that went with this page.
  [[nodiscard]] static std::optional<std::uint64_t> recall_boot(Area area);
  static void keep_boot(Area area, std::uint64_t boot);

 private:
  std::uint64_t evidence_serial_ = 0;
  std::uint64_t memory_serial_ = 0;
};

}  // namespace cotime::guest
