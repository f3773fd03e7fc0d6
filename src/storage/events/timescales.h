// How the host's last timescales lie against its uptime. A guest whose agent is down keeps reporting times of
// a timescale that has ended, and only this can date them. No I/O and no clock.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "storage/events/period.h"

namespace cotime::events {

class Timescales {
 public:
  Timescales() = default;
  // Reads what describe() wrote. The result is empty if that is damaged.
  explicit Timescales(const nlohmann::json& described);

  void note(const Moment& now);

  // What the timescale of that epoch would read now. Empty if it was not noted in this boot.
  [[nodiscard]] std::optional<HostTime> time_on(std::uint64_t epoch, const Moment& now) const;

  // It changes only when a timescale has moved by more than kDatingError / 2.
  [[nodiscard]] nlohmann::json describe() const;

 private:
  struct Origin {
    std::uint64_t timescale = 0;
    std::uint64_t boot = 0;
    std::int64_t at_boot_ns = 0;  // Its time less the uptime.

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Origin, timescale, boot, at_boot_ns)
  };

  std::vector<Origin> origins_;  // The newest last.
};

}  // namespace cotime::events
