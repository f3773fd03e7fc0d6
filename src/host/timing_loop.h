// The daemon's timing thread: it serves, watches the reference, and tells readers the time.
#pragma once

#include <atomic>
#include <stop_token>

#include "base/handoff.h"
#include "host/options.h"
#include "host/reference_watch.h"
#include "host/server.h"
#include "transport/latest.h"

namespace cotime::host {

class TimingLoop {
 public:
  TimingLoop(const Options& options, const Reference& reference, Handoff<Roster>& rosters,
             platform::FaultPoints& faults);

  void run(const std::stop_token& stop);

  // For other threads.
  [[nodiscard]] DaemonReport report() { return report_.read(); }
  [[nodiscard]] std::uint64_t heartbeats() const { return heartbeats_.load(std::memory_order_relaxed); }

 private:
  void step(HostTime now);
  void serve_window();
  void keep_house(HostTime now);
  void publish_time(HostTime now, std::size_t count);

  const Options& options_;
  const Reference& reference_;
  Handoff<Roster>& rosters_;
  const Roster* roster_ = nullptr;
  Server server_;
  ReferenceWatch watch_;
  HostTime house_kept_{};
  HostTime time_published_{};
  HostTime last_fine_{};
  Nanos publishing_step_{};
  std::size_t next_told_ = 0;
  transport::Latest<DaemonReport> report_;
  std::atomic<std::uint64_t> heartbeats_ = 0;
};

}  // namespace cotime::host
