#include "sim/live/senders.h"

#include <algorithm>
#include <thread>

#include "common/platform/lost_pages.h"
#include "protocol/ptp/exchange.h"
#include "protocol/regions/regions.h"
#include "sim/injector/traffic.h"
#include "sim/live/scheduling_group.h"
#include "sim/scenario/fault_draws.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;
using transport::GuestRegion;
using transport::RingRegion;

// How often a sender looks at the schedule, and for replaced regions.
constexpr Nanos kTurn = 500us;

bool sends(const Event& event, std::size_t guest) {
  return event.guests[guest] && (event.as<Neighbours>() != nullptr || event.as<Rogue>() != nullptr);
}

class Sender {
 public:
  Sender(const Setting& setting, std::size_t guest)
      : setting_(setting),
        hits_(setting.shared.guest(guest).sender_hits),
        draws_(setting.scenario, guest, setting.shared.next_stream(), hits_),
        random_(setting.scenario.seed, {kMachineStream, setting.shared.next_stream()}),
        traffic_(setting.shared),
        ring_(regions::ring_path(setting.workspace.regions())),
        own_(regions::guest_path(setting.workspace.regions(), std::to_string(guest))) {}

  void take_turn(std::size_t event) {
    auto* const ring = ring_.current<RingRegion>();
    auto* const own = own_.current<GuestRegion>();
    const Nanos until = setting_.shared.now() + kTurn;
    const auto* const rogue = setting_.scenario.events[event].as<Rogue>();
    if (ring == nullptr || own == nullptr) {
      std::this_thread::sleep_for(kTurn);
    } else if (rogue == nullptr) {
      fill(*ring, until);
    } else if (rogue->does == Rogue::Does::kFlood) {
      hits_[event] += flood(*ring, *own, until);
    } else if (rogue->does == Rogue::Does::kScribble) {
      for (; setting_.shared.now() < until; ++hits_[event]) {
        scribble(*ring);
        scribble(*own);
      }
    } else {
      ring->claim();
      ++hits_[event];
      std::this_thread::sleep_for(kTurn);
    }
  }

 private:
  void fill(RingRegion& ring, Nanos until) {
    const Nanos now = setting_.shared.now();
    const Nanos wait = draws_.ring_backlog(now);
    std::uint64_t messages = 0;
    while (setting_.shared.now() < until) messages += traffic_.keep_up(ring, wait);
    count_traffic(setting_.scenario, now, messages, hits_);
  }

  // Well-formed requests in the guest's own name, since those cost the daemon most.
  std::uint64_t flood(RingRegion& ring, GuestRegion& own, Nanos until) {
    const auto host = own.host.read().value_or(records::HostInfo{});
    const ptp::Association association{{host.guest_id, static_cast<std::uint16_t>(host.port)},
                                       host.timescale};
    std::uint64_t messages = 0;
    for (; setting_.shared.now() < until; messages += 2) {
      const ptp::Exchange exchange(association, Path::kRing, static_cast<std::uint16_t>(messages), random_());
      const auto request = transport::EventPacket::of(exchange.request());
      ring.slot(ring.claim()).write(request);
      own.lane.write(request);
    }
    return messages;
  }

  // The rest of the file is never read by anyone.
  template <class Region>
  void scribble(Region& region) {
    auto* const words = reinterpret_cast<volatile std::uint64_t*>(&region);
    for (std::size_t i = 0; i < sizeof region / sizeof *words; ++i) words[i] = random_();
  }

  const Setting& setting_;
  Hits& hits_;
  FaultDraws draws_;
  Random random_;
  Traffic traffic_;
  FollowedRegion ring_;
  FollowedRegion own_;
};

}  // namespace

bool is_sender(const Scenario& scenario, std::size_t guest) {
  return std::ranges::any_of(scenario.events, [&](const Event& event) { return sends(event, guest); });
}

void send_as_scheduled(const Setting& setting, std::size_t guest) {
  const auto core = setting.placement.senders_core();
  if (core) become_group({*core});
  platform::survive_lost_pages();
  Sender sender(setting, guest);
  for (;;) {
    const Nanos now = setting.shared.now();
    Nanos next = Nanos::max();
    for (std::size_t i = 0; i < setting.scenario.events.size(); ++i) {
      const Event& event = setting.scenario.events[i];
      if (!sends(event, guest) || (!core && event.as<Neighbours>() != nullptr)) continue;
      const auto span = event.occurrence_from(now);
      if (!span) continue;
      next = std::min(next, span->at);
      if (span->contains(now)) sender.take_turn(i);
    }
    if (next == Nanos::max()) return;
    std::this_thread::sleep_for(next - setting.shared.now());
  }
}

}  // namespace cotime::sim
