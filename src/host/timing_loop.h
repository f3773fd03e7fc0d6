// The daemon's timing thread. It does what rounds::DaemonMachine says, and checks the reference meanwhile.
#pragma once

#include <atomic>
#include <span>
#include <stop_token>
#include <vector>

#include "base/handoff.h"
#include "host/options.h"
#include "host/reference_watch.h"
#include "host/server.h"
#include "host/system_clock_watch.h"
#include "platform/core_changer.h"
#include "rounds/daemon_machine.h"
#include "transport/latest.h"

namespace cotime::host {

class TimingLoop {
 public:
  TimingLoop(const Options& options, const Reference& reference, Handoff<PortTable>& port_tables,
             platform::FaultPoints& faults);

  void run(const std::stop_token& stop);

  // For other threads.
  [[nodiscard]] DaemonReport report() { return report_.read(); }
  [[nodiscard]] std::uint64_t heartbeats() const { return heartbeats_.load(std::memory_order_relaxed); }
  [[nodiscard]] const SystemClockWatch& system_clock() const { return system_clock_; }
  void supervise() {
    cores_.supervise(heartbeats(), rounds::kTick * 8);
    system_clock_.tend();
  }

 private:
  void keep_house(HostTime now);
  [[nodiscard]] std::span<const rounds::Booking> read_bookings();
  void publish(HostTime now);
  void announce_sleep(HostTime until);
  void leave_core();
  void listen(HostTime until);

  const Options& options_;
  const Reference& reference_;
  Handoff<PortTable>& port_tables_;
  const PortTable* port_table_ = nullptr;
  rounds::DaemonMachine machine_;
  Server server_;
  ReferenceWatch watch_;
  SystemClockWatch system_clock_;
  std::vector<rounds::Booking> bookings_{kMaxGuests};
  HostTime house_kept_{};
  HostTime last_fine_{};
  platform::CoreChanger cores_;
  transport::Latest<DaemonReport> report_;
  std::atomic<std::uint64_t> heartbeats_ = 0;
};

}  // namespace cotime::host
