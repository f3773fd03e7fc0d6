// What `cotime run` does for its program between the ticks: it keeps the program's clock at the schedule's
// rate, notes which loops still run, and sends the signal of lost trust to the processes that have not sent
// it themselves.
#pragma once

#include <vector>

#include "common/base/time.h"
#include "library/run/clock_offset.h"

namespace cotime::cli {

class RunWatch {
 public:
  static constexpr Nanos kInterval = std::chrono::milliseconds{10};

  // `file` is the ledger's. It takes one interval, to measure the drift. Throws if the clock cannot be
  // opened.
  RunWatch(run::Ledger& ledger, int file);

  void poll();

 private:
  void measure_drift(const run::Fix& fix);
  void tell_of_loss();

  run::Ledger& ledger_;
  int file_;
  int signal_;  // The program can write the ledger's.
  run::ScheduleClock clock_;
  std::vector<run::Notice> notices_;  // As they were just before the last poll.
  run::Fix older_{};                  // These two are of the stretch of the last poll.
  run::Fix newer_{};
};

}  // namespace cotime::cli
