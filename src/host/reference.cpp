#include "host/reference.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/errors.h"

namespace cotime::host {
namespace {

// The kernel's FD_TO_CLOCKID, which no header exports.
clockid_t clock_of(const platform::Descriptor& device) {
  return static_cast<clockid_t>((~static_cast<unsigned>(device.get()) << 3U) | 3U);
}

}  // namespace

Reference::Reference(const std::string& choice) {
  if (choice == "monotonic") {
    clock_ = CLOCK_MONOTONIC;
  } else if (choice == "tai") {
    clock_ = CLOCK_TAI;
  } else if (choice.starts_with('/') && std::filesystem::is_character_file(choice)) {
    device_ = platform::Descriptor::open(choice, O_RDONLY);
    clock_ = clock_of(device_);
    if (ns(now()) < 0) throw BadInput(fmt::format("the reference {} is not a PTP clock", choice));
  } else if (choice != "raw") {
    throw BadInput(fmt::format(
        "the reference {:?} is not raw, monotonic, tai or a PTP device such as /dev/ptp0", choice));
  }
}

}  // namespace cotime::host
