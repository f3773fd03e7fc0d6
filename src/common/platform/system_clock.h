// The machine's CLOCK_REALTIME and CLOCK_TAI, and what its time daemon has told the kernel about them.
// Nothing here changes them.
#pragma once

#include <sys/timex.h>

#include "common/base/time.h"

namespace cotime::platform {

class SystemClock {
 public:
  struct Discipline {
    int state;  // What adjtimex returns: -1 if it is not allowed.
    timex values;
  };

  // UTC less CLOCK_BOOTTIME. The kernel steers the two together, so only a step or a leap second moves it.
  struct Setting {
    Nanos least{};
    Nanos most{};
    std::chrono::seconds tai_offset{};
  };

  SystemClock() = default;
  SystemClock(const SystemClock&) = delete;
  SystemClock& operator=(const SystemClock&) = delete;
  virtual ~SystemClock() = default;

  [[nodiscard]] virtual Nanos utc() const;
  [[nodiscard]] virtual Nanos tai() const;
  [[nodiscard]] virtual Setting setting() const;

  // A system call, which takes a lock in the kernel.
  [[nodiscard]] virtual Discipline discipline() const;
};

}  // namespace cotime::platform
