// Watches one guest's region as its agent and its applications do, and holds all that it sees to the truth.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "daemon/serve/port_table.h"
#include "daemon/standby/virtual_clocks.h"
#include "protocol/ptp/exchange.h"

namespace cotime::stepped {

class Witness {
 public:
  // It is told each broken promise, by its name.
  using Complain = std::function<void(const std::string& promise)>;

  Witness(const host::Member& member, const VirtualClocks& clocks, Complain complain)
      : member_(member), region_(member.region()), clocks_(clocks), complain_(std::move(complain)) {}

  // Looks at whatever has changed. It is quick enough to call at every step.
  void glance();
  // Takes a stamp, converts the recent ones again, and asks for an exchange if one is due.
  void stamp();
  // Tells the host if its last request has had no answer.
  void book();
  // A process that is fit to serve has run for long enough to see the fault of the reference.
  void expect_alarm();
  // From now on, nothing may be served.
  void expect_silence() { silent_ = true; }
  // Each stamp must have a bound on TAI, at once and in hindsight, from the last look but one.
  void expect_tai() { tai_since_ = clocks_.now() - records::kLongestUnwatched; }
  // Only the stamps from before that look must keep theirs.
  void expect_tai_of_the_past() {
    tai_since_ = {};
    tai_until_ = clocks_.now() - records::kLongestUnwatched;
  }

  // Whether it has had the host's time, a translation and an exchange after that moment.
  [[nodiscard]] bool is_served_since(Nanos time) const;

 private:
  struct Stamp {
    Nanos at;
    std::uint64_t timescale;
    HostTime reading;
    HostTime tai;
  };

  struct Request {
    ptp::Exchange exchange;
    records::Signal signal;
    std::uint64_t timescale;
    Nanos at;
    Nanos held_up_for;
    Nanos sync_seen{};
  };

  [[nodiscard]] clockid_t reference() const { return static_cast<clockid_t>(region_.host_status.reference); }
  [[nodiscard]] bool misled() const;
  [[nodiscard]] HostTime believed() const;
  void note_served(HostTime time);
  void check_host_time();
  void check_stamps();
  void ask();
  void take_replies();

  const host::Member& member_;
  transport::GuestRegion& region_;
  const VirtualClocks& clocks_;
  Complain complain_;

  records::Signal signal_;
  HostTime host_time_{};
  records::Dated highest_;
  records::Dated kept_;
  Nanos last_time_{};
  std::optional<Nanos> alarmed_at_;
  bool has_been_served_ = false;  // Since then.
  bool silent_ = false;

  std::vector<Stamp> stamps_;
  std::uint64_t turn_ = 0;
  Nanos last_translation_{};
  Nanos tai_since_ = Nanos::max();
  Nanos tai_until_ = Nanos::max();
  bool step_was_shown_ = false;

  std::optional<Request> request_;
  std::uint64_t requests_ = 0;
  std::uint64_t replies_seen_ = 0;
  Nanos last_sample_{};
};

}  // namespace cotime::stepped
