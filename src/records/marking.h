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

// The reference that a region was last served from, as any process on the host can read it.
class ServedReference {
 public:
  explicit ServedReference(const Notice& notice)
      : notice_(notice),
        timescale_(notice.timescale.load()),
        reference_(notice.reference.load()),
        device_(reference_ < Notice::kPtpDevice
                    ? -1
                    : ::open(("/dev/ptp" + std::to_string(reference_ - Notice::kPtpDevice)).c_str(),
                             O_RDONLY | O_CLOEXEC)) {}
  ServedReference(const ServedReference&) = delete;
  ServedReference& operator=(const ServedReference&) = delete;
  ~ServedReference() {
    if (device_ >= 0) ::close(device_);
  }

  // Undated if no daemon has served the region, or that clock cannot be read.
  [[nodiscard]] Dated now() const {
    const auto clock = device_ >= 0 ? clock_of_descriptor(device_) : static_cast<clockid_t>(reference_);
    timespec now{};
    if (reference_ < 0 || ::clock_gettime(clock, &now) != 0 || notice_.timescale.load() != timescale_)
      return {};
    return {timescale_, host_time(now.tv_sec * 1'000'000'000 + now.tv_nsec)};
  }

 private:
  const Notice& notice_;
  std::uint64_t timescale_;
  std::int64_t reference_;
  int device_;
};

// Dates the marker by that reference. Returns the number of marks so far.
inline std::uint64_t raise_marker(Notice& notice) {
  const ServedReference reference(
      notice);  // Opened beforehand, since a running guest's readers wait for the date.
  return notice.raise_marker([&] { return reference.now(); });
}

}  // namespace cotime::records
