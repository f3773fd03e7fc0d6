// Reading a region's reference on the host, with or without a daemon, as the date of a marker needs.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <string>

#include "common/base/kernel_clocks.h"
#include "protocol/records/host_status.h"

namespace cotime::records {

// The kernel's FD_TO_CLOCKID, which no header exports.
[[nodiscard]] constexpr clockid_t clock_of_descriptor(int descriptor) {
  return static_cast<clockid_t>((~static_cast<unsigned>(descriptor) << 3U) | 3U);
}

// HostStatus::namespace_word for this process.
[[nodiscard]] inline std::int64_t own_namespace_word() {
  static const std::int64_t word = [] {
    std::string clock;
    std::int64_t seconds = 0;
    std::int64_t nanoseconds = 0;
    std::ifstream{"/proc/self/timens_offsets"} >> clock >> seconds >>
        nanoseconds;  // The first is "monotonic".
    return 2 * (std::chrono::seconds{seconds} + Nanos{nanoseconds}).count() + 1;
  }();
  return word;
}

// The reference that a region was last served from, as any process on the host can read it, in any time
// namespace.
class ServedReference {
 public:
  explicit ServedReference(const HostStatus& host_status)
      : host_status_(host_status),
        timescale_(host_status.timescale.load()),
        reference_(host_status.reference.load()),
        shift_(shift_to(host_status.namespace_word.load())),
        device_(reference_ < HostStatus::kPtpDevice
                    ? -1
                    : ::open(("/dev/ptp" + std::to_string(reference_ - HostStatus::kPtpDevice)).c_str(),
                             O_RDONLY | O_CLOEXEC)) {}
  ServedReference(const ServedReference&) = delete;
  ServedReference& operator=(const ServedReference&) = delete;
  ~ServedReference() {
    if (device_ >= 0) ::close(device_);
  }

  // Undated if no daemon has served the region, or that clock cannot be read.
  [[nodiscard]] Dated now() const {
    const auto clock = device_ >= 0 ? clock_of_descriptor(device_) : static_cast<clockid_t>(reference_);
    // A guest can write any number there.
    const bool known = device_ >= 0 || reference_ == CLOCK_MONOTONIC_RAW || reference_ == CLOCK_MONOTONIC ||
                       reference_ == CLOCK_TAI;
    const auto now = known ? try_read_clock(clock) : std::nullopt;
    if (!now || host_status_.timescale.load() != timescale_) return {};
    return {timescale_, HostTime{*now + shift_}};
  }

 private:
  [[nodiscard]] Nanos shift_to(std::int64_t daemons_word) const {
    const bool shifted = reference_ == CLOCK_MONOTONIC || reference_ == CLOCK_MONOTONIC_RAW;
    return Nanos{shifted && daemons_word != 0 ? (daemons_word >> 1) - (own_namespace_word() >> 1) : 0};
  }

  const HostStatus& host_status_;
  std::uint64_t timescale_;
  std::int64_t reference_;
  Nanos shift_;
  int device_;
};

}  // namespace cotime::records
