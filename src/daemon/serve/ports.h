// One responder's own state for each guest, and its watch on their lanes.
//
// Looking at a thousand lanes takes microseconds, and a request that waits unseen is hidden delay. But
// guests book their bursts. So the lanes of those that are due are swept a few at a time, which finds the
// first request of a burst late, and that guest's lane is then watched on every pass until the burst is over.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "common/base/path.h"
#include "common/base/time.h"
#include "daemon/serve/cadence.h"
#include "daemon/serve/port_table.h"
#include "daemon/serve/request_claims.h"
#include "servo/rounds/burst.h"
#include "servo/rounds/polling.h"

namespace cotime::host {

// Any guest can put another's name on the ring, but only the guest itself can book a round. So each booking
// pays for the requests of one round, and all others share one RateLimit.
class RoundCredit {
 public:
  [[nodiscard]] bool spend(std::int64_t booking) {
    if (std::exchange(booking_, booking) != booking) left_ = rounds::Burst::kExchanges;
    if (left_ == 0) return false;
    --left_;
    return true;
  }

 private:
  std::int64_t booking_ = 0;
  int left_ = 0;
};

struct Port {
  transport::GuestRegion* region = nullptr;  // Null while the port is free.
  RequestClaims::Guest* taken = nullptr;
  std::uint64_t guest_id = 0;
  std::uint64_t serial = 0;
  std::uint16_t number = 0;
  std::uint16_t sync_id = 0;
  HostTime last_request{};
  std::uint64_t requests_in_burst = 0;  // Counts only those on its lane.
  RoundCredit ring_credit;
  rounds::Appointment appointment;

  [[nodiscard]] bool lane_changed() const {
    return region->lane.checksum() != taken->lane.load(std::memory_order_relaxed);
  }
};

class Ports {
 public:
  explicit Ports(RequestClaims& taken) : taken_(taken) {
    members_.reserve(kMaxGuests);
    expected_.reserve(kMaxGuests);
    appointments_.reserve(kMaxGuests);
  }

  void adopt(const PortTable& port_table) {
    for (Port* port : members_) port->region = nullptr;
    members_.clear();
    watched_.clear();
    for (const Member& member : port_table.members) {
      Port& port = ports_[member.port];
      if (port.serial != member.serial) {
        port = {.taken = &taken_.guests[member.port],
                .guest_id = member.guest_id,
                .serial = member.serial,
                .number = member.port};
        if (port.taken->serial.exchange(member.serial) != member.serial)
          port.taken->lane = member.region().lane.checksum();
      }
      port.region = &member.region();
      members_.push_back(&port);
    }
    expected_ = members_;
  }

  [[nodiscard]] Port* find(std::uint16_t number) {
    return number < ports_.size() && ports_[number].region != nullptr ? &ports_[number] : nullptr;
  }

  [[nodiscard]] const std::vector<Port*>& members() const { return members_; }
  [[nodiscard]] const auto& watched() const { return watched_; }

  // Gives every guest's appointment. From now on it sweeps the lanes of those that are due by `horizon`.
  std::span<const HostTime> expect(HostTime now, HostTime horizon) {
    expected_.clear();
    appointments_.clear();
    for (Port* port : members_) {
      const auto booked = [port] {
        return host_time(port->region->next_round_ns.load(std::memory_order_relaxed));
      };
      appointments_.push_back(
          port->appointment.follow(booked, port->taken->heard.load(std::memory_order_relaxed), now));
      if (appointments_.back() <= horizon) expected_.push_back(port);
    }
    return appointments_;
  }
  // Call this when the other process, the daemon or the standby, has been taking the requests that pay for
  // new bookings.
  void forget_appointments() {
    for (Port* port : members_) port->appointment = {};
  }
  [[nodiscard]] std::size_t expected() const { return expected_.size(); }

  // Starts to watch the lanes, among the next `count`, that hold a new request.
  void sweep(std::size_t count, HostTime now) {
    for (count = std::min(count, expected_.size()); count > 0; --count) {
      cursor_ = cursor_ + 1 < expected_.size() ? cursor_ + 1 : 0;
      Port& port = *expected_[cursor_];
      // The rate limit comes first: even a poll of a flooded lane costs a cache miss.
      if (!port.taken->rate_limit.lane.spent(now) && port.lane_changed()) watch(port, now);
    }
  }

  void watch(Port& port, HostTime now) {
    port.last_request = now;
    if (watched_.size() < watched_.capacity() && std::ranges::find(watched_, &port) == watched_.end()) {
      port.requests_in_burst = 0;
      watched_.push_back(&port);
    }
  }

  // Stops watching the lanes whose burst is over, or that have reached their rate limit.
  void release_idle(HostTime now) {
    const auto idle = [now](const Port* port) {
      return std::chrono::abs(now - port->last_request) > kBurstGap ||
             port->taken->rate_limit.lane.spent(now);
    };
    watched_.erase(std::ranges::remove_if(watched_, idle).begin(), watched_.end());
  }

 private:
  static constexpr std::size_t kMostWatched = 32;

  RequestClaims& taken_;
  std::vector<Port> ports_{kMaxGuests + 1};  // By number.
  std::vector<Port*> members_;
  std::vector<Port*> expected_;
  std::vector<HostTime> appointments_;
  boost::container::static_vector<Port*, kMostWatched> watched_;
  std::size_t cursor_ = 0;
};

}  // namespace cotime::host
