#include "agent/evidence_keeper.h"

#include <array>
#include <string_view>

#include "protocol/transport/checksummed.h"
#include "protocol/transport/identity.h"

namespace cotime::guest {
namespace {

template <class Value>
struct Copy {
  std::uint64_t layout = 0;
  std::uint64_t serial = 0;
  Value value;
};

// Written in turn, so that an agent which is killed while it writes leaves the one before.
template <class Value>
using Copies = std::array<transport::Checksummed<Copy<Value>>, 2>;

struct Kept {
  Copies<sync::Evidence> evidence;
  Copies<sync::Memory> memory;
  transport::Checksummed<std::uint64_t> boot;
};

// Each is named after the first release that had it. An agent that finds another layout of the evidence must
// gather that again, so a change costs every guest a dropout at the upgrade.
constexpr std::string_view kEvidenceLayout = "0.3.0";
constexpr std::string_view kMemoryLayout = "0.6.0";

Kept& kept_in(EvidenceKeeper::Area area) {
  static_assert(sizeof(Kept) <= EvidenceKeeper::Area::extent);
  return *reinterpret_cast<Kept*>(area.data());
}

template <class Value>
std::optional<Value> newest_of(const Copies<Value>& copies, std::string_view layout, std::uint64_t& serial) {
  std::optional<Value> newest;
  for (const auto& place : copies) {
    const std::optional<Copy<Value>> copy = place.read();
    if (!copy || copy->layout != transport::identity_of(layout) || copy->serial < serial) continue;
    serial = copy->serial;
    newest = copy->value;
  }
  return newest;
}

template <class Value>
void add_to(Copies<Value>& copies, std::string_view layout, std::uint64_t& serial, const Value& value) {
  ++serial;
  copies[serial % 2].write({transport::identity_of(layout), serial, value});
}

}  // namespace

std::optional<sync::Evidence> EvidenceKeeper::recall(Area area) {
  return newest_of(kept_in(area).evidence, kEvidenceLayout, evidence_serial_);
}

std::optional<sync::Memory> EvidenceKeeper::recall_memory(Area area) {
  return newest_of(kept_in(area).memory, kMemoryLayout, memory_serial_);
}

void EvidenceKeeper::keep(Area area, const sync::Evidence& evidence) {
  add_to(kept_in(area).evidence, kEvidenceLayout, evidence_serial_, evidence);
}

void EvidenceKeeper::keep(Area area, const sync::Memory& memory) {
  add_to(kept_in(area).memory, kMemoryLayout, memory_serial_, memory);
}

std::optional<std::uint64_t> EvidenceKeeper::recall_boot(Area area) { return kept_in(area).boot.read(); }

void EvidenceKeeper::keep_boot(Area area, std::uint64_t boot) {
  if (recall_boot(area) != boot) kept_in(area).boot.write(boot);
}

}  // namespace cotime::guest
