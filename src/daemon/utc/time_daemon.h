// Tells what the host's time daemon has really said, from what it has left in the kernel.
//
// The kernel takes a maximum error from the time daemon, adds 500 us to it every second, and calls the clock
// synchronized until the sum is 16 s, which is nine hours after the last word. A daemon that has no error to
// state, such as linuxptp or systemd-timesyncd, writes 0. The sum is then no error, only the age of its word.
// journal/bugs/unstated-error-passes-for-0.md has what each daemon writes.
#pragma once

#include <chrono>
#include <optional>

#include "common/platform/system_clock.h"
#include "protocol/records/translation.h"

namespace cotime::host {

// What the kernel alone shows. The time daemon's own answers may undo it: see SourceWord::standing().
struct KernelWord {
  records::Standing standing;
  std::chrono::seconds age{};   // At most, since it was written.
  bool is_ntp_clients = false;  // It states an error, or its writer uses the kernel's phase-locked loop.

  // linuxptp writes at each correction, and states no error.
  [[nodiscard]] bool may_be_linuxptps() const;
};

class TimeDaemon {
 public:
  // The kernel adds nothing for a suspend, so a stated error is void until the time daemon states another.
  void note_suspend() { slept_ = true; }

  // `since_last` is at least the time since the last call's `discipline` was read.
  [[nodiscard]] KernelWord word(const platform::SystemClock::Discipline& discipline, Nanos since_last);

 private:
  bool slept_ = false;
  std::optional<std::chrono::microseconds> void_error_;  // As far as it has grown.
  // The most time that can have passed, at the last call, since a 0 was written that still stood then.
  std::chrono::seconds oldest_zero_ = std::chrono::days{1};
};

}  // namespace cotime::host
