#include "guest/evidence_keeper.h"

#include <array>

#include "transport/checksummed.h"
#include "transport/identity.h"

namespace cotime::guest {
namespace {

struct Copy {
  std::uint64_t layout = 0;
  std::uint64_t serial = 0;
  sync::Evidence evidence;
};

// Written in turn, so that an agent which is killed while it writes leaves the one before.
using Copies = std::array<transport::Checksummed<Copy>, 2>;

// Named after the first release that laid the evidence out in this way. An agent that finds another layout
// must gather its evidence again, so a change costs an upgrade its long margin.
std::uint64_t this_layout() { return transport::identity_of("0.3.0"); }

Copies& copies_in(EvidenceKeeper::Area area) {
  static_assert(sizeof(Copies) <= EvidenceKeeper::Area::extent);
  return *reinterpret_cast<Copies*>(area.data());
}

}  // namespace

std::optional<sync::Evidence> EvidenceKeeper::recall(Area area) {
  std::optional<sync::Evidence> newest;
  for (const auto& place : copies_in(area)) {
    const std::optional<Copy> copy = place.read();
    if (!copy || copy->layout != this_layout() || copy->serial < serial_) continue;
    serial_ = copy->serial;
    newest = copy->evidence;
  }
  return newest;
}

void EvidenceKeeper::keep(Area area, const sync::Evidence& evidence) {
  ++serial_;
  copies_in(area)[serial_ % 2].write({this_layout(), serial_, evidence});
}

}  // namespace cotime::guest
