// A timing thread of the daemon or its standby. Any of them may answer any guest, publish the time and check
// the reference. None waits for another, so one that is preempted, hung or on a guest's own core is made up
// for by the rest. It does not allocate, lock, log or touch a disk.
#pragma once

#include <atomic>
#include <stop_token>

#include "common/base/handoff.h"
#include "daemon/serve/duty.h"
#include "daemon/serve/publisher.h"
#include "daemon/serve/responder_group.h"
#include "daemon/serve/server.h"
#include "protocol/transport/latest.h"

namespace cotime::host {

class Responder {
 public:
  // `priority` is the highest that it may take: see ResponderBoost.
  Responder(ResponderGroup& group, std::size_t number, int priority,
            std::shared_ptr<const PortTable> port_table, platform::FaultPoints& faults);

  void run(const std::stop_token& stop);

  // For other threads.
  [[nodiscard]] Handoff<PortTable>& port_tables() { return port_tables_; }
  [[nodiscard]] DaemonReport report() { return report_.read(); }
  [[nodiscard]] std::uint64_t heartbeats() const { return heartbeats_.load(std::memory_order_relaxed); }

 private:
  struct Wait;

  [[nodiscard]] HostTime take_turn(HostTime now, const Wait& wait, const std::stop_token& stop);
  [[nodiscard]] ResponderGroup::Slot* next_raised() const;
  [[nodiscard]] bool core_is_taken();
  [[nodiscard]] bool work(HostTime& now);
  void answer_call(HostTime now, bool only_answers);
  [[nodiscard]] HostTime attend(const std::stop_token& stop);
  void heed(HostTime now, const Wait& wait);
  [[nodiscard]] bool do_guests_suffer(HostTime now, const Wait& wait);
  [[nodiscard]] bool keep_house(bool publishes = true);
  [[nodiscard]] bool listen(Nanos at_least);
  [[nodiscard]] bool has_finished(HostTime now);
  [[nodiscard]] bool one_listens(std::size_t among_first, HostTime now) const;
  rounds::Schedule expect(HostTime now, bool listens);
  [[nodiscard]] HostTime stand_by(HostTime now, const rounds::Schedule& schedule);
  [[nodiscard]] HostTime next_turn(HostTime now, const rounds::Schedule& schedule, Nanos apart) const;

  ResponderGroup& group_;
  std::size_t number_;
  Handoff<PortTable> port_tables_;
  const PortTable* port_table_ = nullptr;
  ReferenceWatch watch_;
  Server server_;
  int priority_;
  ResponderBoost& boost_;
  Duty duty_{group_, number_};
  Publisher publisher_{group_, server_.ports(), watch_, boost_};
  HostTime started_ = group_.reference.now();
  HostTime guests_asked_{};  // When it last checked whether guests go unserved.
  HostTime house_kept_{};
  HostTime last_fine_{};
  Nanos latency_{};          // See rounds::Schedule.
  int raised_turns_ = 0;     // The number of recent turns since it was last boosted.
  double kept_waiting_ = 0;  // The share of those turns for which it waited for its core.
  rounds::Linger linger_;
  Nanos longest_linger_{};
  transport::Latest<DaemonReport> report_;
  std::atomic<std::uint64_t> heartbeats_ = 0;
};

}  // namespace cotime::host
