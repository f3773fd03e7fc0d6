// One of the guest kernel's clocks, and the signs that it has been set.
#pragma once

#include <optional>

#include "library/api/timer.h"

namespace cotime::clock {

class KernelClock {
 public:
  // Throws std::system_error.
  explicit KernelClock(clockid_t id);
  KernelClock(const KernelClock&) = delete;
  KernelClock& operator=(const KernelClock&) = delete;
  virtual ~KernelClock() = default;

  [[nodiscard]] virtual Nanos now() const { return read_clock(id_); }

  // The sum of its steps, to the nanosecond, plus a constant.
  [[nodiscard]] virtual Nanos setting() const;

  // What it would have shown at the guest's boot, as it is set now, or a little less.
  [[nodiscard]] virtual Nanos at_boot() const;

  // Since the last call. This shows steps that cancel too, but the kernel tells it a moment late.
  [[nodiscard]] virtual bool was_set();

  // It is readable while was_set() would be true. -1 for a clock that cannot be set.
  [[nodiscard]] int alarm() const { return alarm_ ? alarm_->descriptor() : -1; }

 private:
  clockid_t id_;
  std::optional<Timer> alarm_;  // Only for a clock that can be set.
};

}  // namespace cotime::clock
