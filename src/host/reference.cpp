#include "host/reference.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/errors.h"
#include "platform/machine.h"
#include "transport/identity.h"

namespace cotime::host {
namespace {

// The kernel's FD_TO_CLOCKID, which no header exports.
clockid_t clock_of(const platform::Descriptor& device) {
  return static_cast<clockid_t>((~static_cast<unsigned>(device.get()) << 3U) | 3U);
}

}  // namespace

Reference::Reference(const std::string& choice)
    : timescale_(transport::identity_of(platform::boot_id() + "/" + choice)) {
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

records::Translation Reference::measure_translation() const {
  constexpr int kTries = 5;
  records::Translation best;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const HostTime before = now();
    const HostTime utc = read(CLOCK_REALTIME);
    const HostTime after = now();
    const HostTime tai = read(CLOCK_TAI);
    const Nanos error = (after - before) / 2 + Nanos{1};
    if (ns(before) < 0 || after < before || error >= best.error) continue;
    const HostTime middle = before + (after - before) / 2;
    best = {.utc_offset = utc - middle,
            // The kernel keeps the two a whole number of seconds apart.
            .tai_offset = utc - middle + std::chrono::round<std::chrono::seconds>(tai - utc),
            .error = error,
            .measured_at = middle};
  }
  return best;
}

}  // namespace cotime::host
