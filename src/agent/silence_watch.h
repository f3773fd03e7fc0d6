// Decides how often a guest that is a process polls for new regions.
//
// A daemon that has fallen silent may come back with new ones, and the bound grows until they are found. But
// samples are also overdue all the time on a full host, where each poll takes CPU time from the rounds. Only
// the time that the daemon publishes tells the two apart.
#pragma once

#include <utility>

#include "protocol/records/guest_report.h"

namespace cotime::guest {

class SilenceWatch {
 public:
  // Call this at each poll. It returns the longest wait until the next poll, chosen so that waiting lengthens
  // an outage by an eighth at most.
  [[nodiscard]] Nanos poll(const records::GuestReport& report, HostTime published) {
    const bool moved = std::exchange(published_, published) != published;
    const bool lives = suspects_ && moved;
    suspects_ = report.since_last_sample > 2 * report.period && !lives;
    return suspects_ ? report.since_last_sample / 8 : kUnbounded;
  }

 private:
  HostTime published_{};
  bool suspects_ = false;  // Samples were already overdue at the last poll.
};

}  // namespace cotime::guest
