// Samples the system clock, and gives each guest's applications the translation to UTC and TAI.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "common/platform/fault_points.h"
#include "daemon/utc/stated_rates.h"
#include "daemon/utc/time_daemon.h"
#include "daemon/utc/translation_writer.h"

namespace cotime::host {

class SystemClockWatch {
 public:
  // What is written to `answers` is passed on to the guests. If that has none yet, it gets an answer 0, which
  // names the program that the last daemon expected.
  SystemClockWatch(const Options& options, const Reference& reference, platform::FaultPoints& faults,
                   std::shared_ptr<SourceAnswers> answers);

  // One of the responders should call this every kSamplePeriod. It neither waits nor makes a system call.
  void keep(HostTime now, const PortTable& port_table);

  // Takes a sample at once, if this process is the one that keeps the translations. Any thread may call it,
  // but not while the reference has an alarm.
  void catch_step(HostTime now, const PortTable& port_table);

  // Call this in place of keep() while the reference has an alarm.
  void break_off(const PortTable& port_table);

  // A standby calls this in place of keep() while the daemon keeps the translations.
  void stand_by(HostTime now) { static_cast<void>(writer_state_.hear_source(now)); }

  // One other thread calls this now and then, to pass on the kernel's report. In the daemon it also logs the
  // alarms.
  void tend();

  // For any thread. Empty until the second sample.
  [[nodiscard]] std::optional<records::Translation> translation() const { return published().translation; }
  [[nodiscard]] UtcDropouts utc_dropouts() const { return published().dropouts; }

 private:
  struct Writer {
    explicit Writer(const TranslationWriter& first) : writer(first) {}

    TranslationWriter writer;
    std::atomic_flag busy;
  };

  template <class Work>
  void with_a_free_writer(Work work);
  [[nodiscard]] SharedWriterState::Published published() const {
    return writer_state_.published.read().value_or(SharedWriterState::Published{});
  }
  void log_alarms();

  SharedWriterState writer_state_;
  std::vector<std::unique_ptr<Writer>> writers_;  // As many as there are responders.
  std::atomic<HostTime> kept_{};                  // At the last call of keep().
  records::Translation logged_;
  TimeDaemon time_daemon_;
  std::optional<StatedRates>
      stated_rates_;                 // If the limit is on the system clock's rate against the raw one.
  Nanos most_slept_ = Nanos::max();  // Since the boot, as tend() last found.
  Nanos asked_{};                    // When tend() last began to ask the kernel.
  std::uint64_t logged_dropouts_ = 0;
  std::uint64_t logged_as_open_ = 0;
};

}  // namespace cotime::host
