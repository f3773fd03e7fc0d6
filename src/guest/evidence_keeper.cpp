#include "guest/evidence_keeper.h"

#include <array>

#include "transport/checksummed.h"
#include "transport/identity.h"

namespace cotime::guest {
namespace {

struct Copy {
  std::uint64_t release = 0;  // Another one may lay the evidence out otherwise.
  std::uint64_t serial = 0;
  sync::Evidence evidence;
};

// Written in turn, so that an agent which is killed while it writes leaves the one before.
using Copies = std::array<transport::Checksummed<Copy>, 2>;

std::uint64_t this_release() { return transport::identity_of(COTIME_VERSION); }

Copies& copies_in(EvidenceKeeper::Area area) {
  static_assert(sizeof(Copies) <= EvidenceKeeper::Area::extent);
  return *reinterpret_cast<Copies*>(area.data());
}

}  // namespace

std::optional<sync::Evidence> EvidenceKeeper::recall(Area area) {
  std::optional<sync::Evidence> newest;
  for (const auto& place : copies_in(area)) {
    const std::optional<Copy> copy = place.read();
    if (!copy || copy->release != this_release() || copy->serial < serial_) continue;
    serial_ = copy->serial;
    newest = copy->evidence;
  }
  return newest;
}

void EvidenceKeeper::keep(Area area, const sync::Evidence& evidence) {
  ++serial_;
  copies_in(area)[serial_ % 2].write({this_release(), serial_, evidence});
}

}  // namespace cotime::guest
