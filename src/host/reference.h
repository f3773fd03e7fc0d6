// The clock that the host serves.
#pragma once

#include <ctime>
#include <string>

#include "base/time.h"
#include "platform/mapping.h"

namespace cotime::host {

class Reference {
 public:
  // "raw", "monotonic", "tai", or the path of a PTP device clock. Throws BadInput otherwise.
  explicit Reference(const std::string& choice);

  // Negative if it cannot be read. The kernel's read is ordered after earlier loads.
  [[nodiscard]] HostTime now() const { return read(clock_); }

  [[nodiscard]] bool steered() const { return clock_ != CLOCK_MONOTONIC_RAW; }

  // Differs for each boot and each choice, since times compare within neither.
  [[nodiscard]] std::uint64_t timescale() const { return timescale_; }

  [[nodiscard]] static HostTime read(clockid_t clock) {
    timespec time{};
    if (::clock_gettime(clock, &time) != 0) return host_time(-1);
    return host_time(time.tv_sec * 1'000'000'000 + time.tv_nsec);
  }

 private:
  platform::Descriptor device_;
  clockid_t clock_ = CLOCK_MONOTONIC_RAW;
  std::uint64_t timescale_;
};

}  // namespace cotime::host
