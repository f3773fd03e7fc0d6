// Looks at the system clock, and gives each guest's applications the translation to UTC and TAI.
#pragma once

#include <atomic>
#include <optional>

#include "host/options.h"
#include "host/port_table.h"
#include "host/reference.h"
#include "host/system_clock_model.h"
#include "host/time_daemon.h"
#include "host/time_source.h"
#include "host/utc_dropouts.h"
#include "platform/fault_points.h"
#include "transport/checksummed.h"

namespace cotime::host {

class SystemClockWatch {
 public:
  SystemClockWatch(const Options& options, const Reference& reference, platform::FaultPoints& faults);

  // For the responders, one of which should call it every kLookPeriod. It neither waits nor makes a system
  // call.
  void keep(HostTime now, const PortTable& port_table);

  // In place of keep(), while the reference has an alarm.
  void break_off(const PortTable& port_table);

  // For one other thread, now and then: passes on the kernel's report, and logs the alarms.
  void tend();

  // For any thread. Empty until the second look.
  [[nodiscard]] std::optional<records::Translation> translation() const { return translation_.read(); }
  [[nodiscard]] UtcDropouts utc_dropouts() const { return utc_dropouts_.read().value_or(UtcDropouts{}); }

  // What is written here is passed on to the guests. Answer 0 names the program that the last daemon asked.
  [[nodiscard]] const std::shared_ptr<SourceAnswers>& source_answers() const { return source_answers_; }

 private:
  void update(HostTime now, const PortTable& port_table);
  void publish(const PortTable& port_table);
  [[nodiscard]] std::optional<Look> look() const;

  double declared_ppm_;
  const Reference& reference_;
  DaemonNotes& notes_;
  bool has_inherited_ = false;
  const platform::SystemClock& clock_;
  std::atomic_flag keeping_;  // While a responder is in keep(), the others leave it to that one.
  SystemClockModel model_;
  HostTime looked_{};
  HostTime boot_{};  // The host's, by the reference at the last look.
  KernelReport kernel_;
  transport::Checksummed<KernelReport> kernel_news_{};
  transport::Checksummed<records::Translation> translation_{};
  records::Translation logged_;
  TimeDaemon time_daemon_;
  Nanos most_slept_ = Nanos::max();  // Since the boot, as tend() last found.
  Nanos asked_{};                    // When tend() last began to ask the kernel.
  std::shared_ptr<SourceAnswers> source_answers_ = std::make_shared<SourceAnswers>();
  SourceAnswer answer_;
  UtcDropoutCounter counter_;
  transport::Checksummed<UtcDropouts> utc_dropouts_{};
  std::uint64_t logged_dropouts_ = 0;
  std::uint64_t logged_as_open_ = 0;
};

}  // namespace cotime::host
