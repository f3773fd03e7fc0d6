// The neighbours' real messages in the shared ring.
#pragma once

#include <filesystem>
#include <optional>

#include "common/platform/mapping.h"
#include "protocol/transport/layout.h"
#include "sim/injector/shared_state.h"
#include "sim/scenario/random.h"

namespace cotime::sim {

// What the device behind the ring takes for each.
constexpr Nanos kServiceTime{250};

// Follows a region's path to whatever file is there now. It does not look at the header, which a rogue may
// have written over.
class FollowedRegion {
 public:
  explicit FollowedRegion(std::filesystem::path path) : path_(std::move(path)) {}

  // Costs a system call. Null while there is no such file, or it has been cut short.
  template <class Region>
  [[nodiscard]] Region* current() {
    return refresh(sizeof(Region)) ? &mapping_->as<Region>() : nullptr;
  }

 private:
  bool refresh(std::size_t size);

  std::filesystem::path path_;
  std::optional<platform::Mapping> mapping_;
};

// The queue drains while a sender's view of it crosses between cores, so a request would wait less than was
// asked for. The daemon's injector therefore times each wait, and trims what the senders aim at.
//
// Normally the neighbours' own processes call this without a break. They need a core for that, which a small
// machine lacks. There, each agent's injector calls it just before an exchange, which then waits behind the
// same messages.
class Traffic {
 public:
  explicit Traffic(SharedState& shared);

  // Sends what the queue lacks for a wait of `wait`, and returns how many messages that was.
  std::uint64_t top_up(transport::RingRegion& ring, Nanos wait);
  // The same, for a sender that never stops.
  std::uint64_t keep_up(transport::RingRegion& ring, Nanos wait);

 private:
  const SharedState& shared_;
  Random random_;
  std::uint64_t last_backlog_ = 0;
  std::uint64_t unseen_until_ = 0;  // In ticks.
};

// The trim after one more request that `waited` where `wanted` was asked for.
[[nodiscard]] Nanos trimmed(Nanos trim, Nanos wanted, Nanos waited);

// Adds `messages` to the count of each neighbours event that is in force.
void count_traffic(const Scenario& scenario, Nanos now, std::uint64_t messages, Hits& hits);

}  // namespace cotime::sim
