// The daemon's server, while one guest writes anything over the ring and its own region. Afterwards
// another guest must still be answered, by both paths.
#include <spdlog/spdlog.h>

#include <cstring>

#include "daemon/admission/region_folder.h"
#include "daemon/serve/server.h"
#include "fuzz/input.h"
#include "protocol/ptp/exchange.h"
#include "protocol/regions/regions.h"
#include "support/scratch_folder.h"

namespace cotime::fuzz {
namespace {

using transport::EventPacket;
using transport::GuestRegion;
using transport::RingRegion;

struct Machine {
  Machine() {
    spdlog::set_level(spdlog::level::off);
    for (const char* name : {"honest", "rogue"}) {
      regions::create_region<GuestRegion>(regions::guest_path(folder.path(), name));
    }
    port_table = host::RegionFolder{folder.path(), no_faults}.port_table();
  }

  [[nodiscard]] ptp::Exchange exchange(const host::Member& member, Path path, std::uint64_t nonce) const {
    return {{{member.guest_id, member.port}, reference.timescale()}, path, 1, nonce};
  }
  [[nodiscard]] RingRegion& ring() const { return port_table.ring->as<RingRegion>(); }

  ScratchFolder folder{"/dev/shm"};
  host::Reference reference{"raw"};
  platform::FaultPoints no_faults;
  host::PortTable port_table;
};

void send(const Machine& machine, const host::Member& from, Path path, const Packet& packet) {
  (path == Path::kLane ? from.region().lane : machine.ring().slot(machine.ring().claim()))
      .write(EventPacket::of(packet));
}

void misbehave(Input& input, const Machine& machine, const host::Member& rogue) {
  const Path path = input.ConsumeBool() ? Path::kRing : Path::kLane;
  switch (input.choice(3)) {
    case 0:
      return input.scribble(machine.ring());
    case 1:
      return input.scribble(rogue.region());
    default:  // Well checksummed, and perhaps in the other guest's name.
      const Packet request =
          machine.exchange(machine.port_table.members.at(input.choice(2)), path, 0).request();
      Packet packet = input.mutated(request);
      for (int copies = 1 + input.choice(80); copies > 0; --copies, ++packet.nonce)
        send(machine, rogue, path, packet);
  }
}

void serve(Input& input) {
  static Machine machine;
  const host::Member& honest = machine.port_table.members.at(0);
  const host::Member& rogue = machine.port_table.members.at(1);
  std::memset(static_cast<void*>(&machine.ring()), 0, sizeof(RingRegion));
  for (const host::Member& member : machine.port_table.members) {
    std::memset(static_cast<void*>(&member.region()), 0, sizeof(GuestRegion));
  }

  const host::ReferenceStanding standing;
  host::RequestClaims taken;
  const auto server =
      std::make_unique<host::Server>(machine.reference, standing, machine.no_faults, taken, 0);
  server->adopt(machine.port_table);
  HostTime now = machine.reference.now();
  const auto work = [&](int steps) {
    for (; steps > 0; --steps) server->work(now += std::chrono::microseconds{200});
  };
  while (input.more()) {
    misbehave(input, machine, rogue);
    work(input.choice(2));
  }
  require(honest.region().sync.lane.checksum() == 0, "nobody can speak on another's lane");

  work(80);
  for (const Path path : kPaths) {
    ptp::Exchange exchange = machine.exchange(honest, path, static_cast<std::uint64_t>(ns(now)));
    send(machine, honest, path, exchange.request());
    work(40);
    const transport::Replies& replies = honest.region().replies[path];
    exchange.accept(honest.region().sync[path].read().value_or(EventPacket{}).widened(), {});
    exchange.accept(replies.follow_up.read().value_or(Packet{}), {});
    exchange.accept(replies.delay_resp.read().value_or(Packet{}), {});
    require(exchange.complete(), "an honest guest is answered");
  }
}

}  // namespace
}  // namespace cotime::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  cotime::fuzz::Input input{data, size};
  cotime::fuzz::serve(input);
  return 0;
}
