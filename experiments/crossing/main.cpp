// How long one frame takes from core to core, by what the sender does before its stamp.
//
//   crossing_experiment RECEIVER_CPU SENDER_CPU
#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/errors.h"
#include "platform/counter.h"
#include "platform/scheduling.h"
#include "transport/layout.h"

namespace cotime {
namespace {

enum class Before : std::uint8_t { kNothing, kRead, kWrite };

constexpr std::size_t kBurst = 8;
constexpr std::size_t kMessages = 2000 * kBurst;

struct Shared {
  transport::RingRegion ring;
  alignas(4096) std::atomic<std::size_t> received;
};

void receive(Shared& shared, std::size_t slots, const platform::Counter& counter, std::span<RawTime> stamps) {
  std::vector<std::uint64_t> seen(slots);
  for (std::size_t count = 0; count < stamps.size();) {
    for (std::size_t slot = 0; slot < slots; ++slot) {
      const std::uint64_t checksum = shared.ring.slots[slot].checksum();
      if (checksum == seen[slot]) continue;
      stamps[count] = counter.now();
      seen[slot] = checksum;
      shared.received = ++count;
    }
  }
}

// The median, over bursts, of the least crossing in each.
Nanos measure(int receiver_cpu, std::size_t slots, Before before, const platform::Counter& counter) {
  const auto shared = std::make_unique<Shared>();
  std::vector<RawTime> arrivals(kMessages);
  const std::jthread receiver([&] {
    platform::prepare_timing_thread(receiver_cpu);
    receive(*shared, slots, counter, arrivals);
  });
  std::vector<RawTime> departures(kMessages);
  for (std::size_t message = 0; message < kMessages; ++message) {
    if (message % kBurst == 0) platform::sleep_for(Nanos{100'000});
    const auto snapshot = transport::Snapshot<transport::EventPacket>::of({.nonce = message});
    transport::EventFrame& frame = shared->ring.slot(message % slots);
    if (before == Before::kRead) static_cast<void>(frame.checksum());
    if (before == Before::kWrite) frame.take_line();
    _mm_mfence();
    const RawTime departure = counter.now();
    frame.store(snapshot);
    departures[message] = departure;
    while (shared->received.load() <= message) _mm_pause();
  }
  std::vector<Nanos> least(kMessages / kBurst, Nanos::max());
  for (std::size_t message = 0; message < kMessages; ++message) {
    least[message / kBurst] = std::min(least[message / kBurst], arrivals[message] - departures[message]);
  }
  std::ranges::sort(least);
  return least[least.size() / 2];
}

int run(std::span<char*> arguments) {
  if (arguments.size() != 3) throw BadInput("give the receiver's CPU and the sender's");
  const platform::Counter counter(platform::nominal_tick_scale());
  const int receiver_cpu = std::stoi(arguments[1]);
  platform::prepare_timing_thread(std::stoi(arguments[2]));
  for (const auto& [before, label] :
       {std::pair{Before::kNothing, "nothing"}, {Before::kRead, "a read"}, {Before::kWrite, "a write"}}) {
    fmt::print("{:8} one line {:4} ns, ring {:4} ns\n", label,
               measure(receiver_cpu, 1, before, counter).count(),
               measure(receiver_cpu, transport::RingRegion::kSlots, before, counter).count());
  }
  return kExitFine;
}

}  // namespace
}  // namespace cotime

int main(int argc, char** argv) {
  return cotime::exit_code_of("crossing_experiment", [&] { return cotime::run({argv, argv + argc}); });
}
