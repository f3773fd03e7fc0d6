// The daemon's timing thread: it serves, watches the reference, and tells readers the time.
#pragma once

#include <atomic>
#include <optional>
#include <stop_token>

#include "base/handoff.h"
#include "host/options.h"
#include "host/reference_watch.h"
#include "host/server.h"
#include "host/windows.h"
#include "platform/core_changer.h"
#include "transport/latest.h"

namespace cotime::host {

[[nodiscard]] constexpr bool sleeps(Mode mode, std::size_t guests) {
  return mode == Mode::kWindows && Windows::leave_time_to_sleep(guests);
}

class TimingLoop {
 public:
  TimingLoop(const Options& options, const Reference& reference, Handoff<Roster>& rosters,
             platform::FaultPoints& faults);

  void run(const std::stop_token& stop);

  // For other threads.
  [[nodiscard]] DaemonReport report() { return report_.read(); }
  [[nodiscard]] std::uint64_t heartbeats() const { return heartbeats_.load(std::memory_order_relaxed); }
  void supervise() { cores_.supervise(heartbeats(), Windows::kPeriod * 8); }

 private:
  void step(HostTime now);
  void serve_period(HostTime opening);
  [[nodiscard]] HostTime serve_window(Nanos length);
  void announce_sleep(HostTime until);
  [[nodiscard]] std::optional<Nanos> longest_wait(HostTime now);
  void make_way(HostTime now, std::optional<Nanos> waited);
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
  HostTime waits_checked_{};
  HostTime moved_{};
  platform::CoreChanger cores_;
  Nanos publishing_step_{};
  std::size_t next_told_ = 0;
  transport::Latest<DaemonReport> report_;
  std::atomic<std::uint64_t> heartbeats_ = 0;
};

}  // namespace cotime::host
