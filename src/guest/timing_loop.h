// The agent's timing thread. Each round: exchange, estimate, steer, publish.
// It does not allocate, lock, log or touch a disk.
#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <stop_token>

#include "base/handoff.h"
#include "clock/writer.h"
#include "guest/exchanger.h"
#include "guest/link.h"
#include "guest/meeting.h"
#include "guest/options.h"
#include "guest/rounds.h"
#include "guest/service.h"
#include "guest/statistics.h"
#include "platform/core_changer.h"
#include "sync/synchronizer.h"
#include "transport/latest.h"

namespace cotime::guest {

class TimingLoop {
 public:
  TimingLoop(const Options& options, Handoff<Link>& links, clock::Writer& writer,
             platform::FaultPoints& faults);

  void run(const std::stop_token& stop);

  // For other threads.
  [[nodiscard]] records::GuestReport report() { return report_.read(); }
  void adopt(const Calibration& calibration) { calibration_.write(calibration); }
  void start_new_epoch() { new_epoch_ = true; }

  // For one other thread.
  template <class Visit>
  void drain_rounds(Visit visit) {
    rounds_.consume_all(visit);
  }
  void supervise();

 private:
  void take_requests();
  void read_host();
  [[nodiscard]] bool disrupted();
  void exchange();
  void meet_in_window();
  void run_burst();
  void estimate();
  void publish();
  void wait_for_next_round(const std::stop_token& stop);
  [[nodiscard]] bool find_window();
  bool change_core();
  [[nodiscard]] bool urgent() const;
  void say_waiting_since(HostTime since);
  [[nodiscard]] Presence presence() const;
  [[nodiscard]] HostTime host_now() const;

  Handoff<Link>& links_;
  const Link* link_;
  clock::Writer& writer_;
  platform::FaultPoints& faults_;
  sync::Synchronizer synchronizer_;
  Schedule schedule_;
  Burst burst_;
  Vigil vigil_;
  Attendance attendance_;
  platform::CoreChanger cores_;
  Statistics statistics_;
  Statistics::Circumstances circumstances_;
  Exchanger exchanger_;
  RoundRecord round_;
  const transport::GuestRegion* region_;
  int unanswered_rounds_ = 0;
  HostTime searched_after_{};
  std::uint64_t adopted_seal_ = 0;

  transport::Latest<records::GuestReport> report_;
  transport::Sealed<Calibration> calibration_{};
  std::atomic<bool> new_epoch_ = false;
  boost::lockfree::spsc_queue<RoundRecord> rounds_;
};

}  // namespace cotime::guest
