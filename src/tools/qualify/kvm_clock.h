// The host's system clock as KVM's own PTP device gives it: a second opinion on cotime's UTC.
#pragma once

#include <cotime.h>

#include <filesystem>
#include <functional>
#include <optional>

#include "common/base/time.h"

namespace cotime::qualify {

[[nodiscard]] std::optional<std::filesystem::path> find_kvm_clock(const std::filesystem::path& root = "/");

// Throws std::system_error unless the device can be read as a clock.
[[nodiscard]] std::function<Nanos()> open_ptp_clock(const std::filesystem::path& device);

struct SecondOpinion {
  Nanos offset{};      // The other clock less cotime's UTC.
  Nanos resolution{};  // Half of the bracket around the other clock's read.
  Nanos bound{};       // cotime's own, for its UTC.
};

// Reads `other` between two of `utc`, many times, and gives the narrowest. Empty if `utc` never has a time.
[[nodiscard]] std::optional<SecondOpinion> compare_clocks(
    const std::function<std::optional<cotime_reading>()>& utc, const std::function<Nanos()>& other);

}  // namespace cotime::qualify
