// Raising a guest's marker on the host, with or without a daemon.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <ctime>
#include <string>

#include "records/notice.h"

namespace cotime::records {

// The kernel's FD_TO_CLOCKID, which no header exports.
[[nodiscard]] constexpr clockid_t clock_of_descriptor(int descriptor) {
  return static_cast<clockid_t>((~static_cast<unsigned>(descriptor) << 3U) | 3U);
}

// Dates the marker by the reference that the region was last served from. It goes undated if no daemon has
// served the region, or that clock cannot be read. Returns the number of marks so far.
inline std::uint64_t raise_marker(Notice& notice) {
  const std::uint64_t timescale = notice.timescale.load();
  const std::int64_t reference = notice.reference.load();
  // The device is opened beforehand, since a running guest's readers wait for the date.
  const int device = reference < Notice::kPtpDevice
                         ? -1
                         : ::open(("/dev/ptp" + std::to_string(reference - Notice::kPtpDevice)).c_str(),
                                  O_RDONLY | O_CLOEXEC);
  const std::uint64_t marks = notice.raise_marker([&] {
    const auto clock = device >= 0 ? clock_of_descriptor(device) : static_cast<clockid_t>(reference);
    timespec now{};
    if (reference < 0 || ::clock_gettime(clock, &now) != 0 || notice.timescale.load() != timescale)
      return Dated{};
    return Dated{timescale, host_time(now.tv_sec * 1'000'000'000 + now.tv_nsec)};
  });
  if (device >= 0) ::close(device);
  return marks;
}

}  // namespace cotime::records
