// The simulated host's CLOCK_REALTIME and CLOCK_TAI, as exact functions of the scenario's time.
#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "common/platform/system_clock.h"
#include "protocol/records/translation.h"
#include "sim/scenario/scenario.h"

namespace cotime::sim {

// Otherwise the daemon looks at this machine's system clock, and translations are not judged.
[[nodiscard]] bool has_system_clock(const Scenario& scenario);

class HostSystemClock {
 public:
  explicit HostSystemClock(const Scenario& scenario);

  [[nodiscard]] Nanos utc(Nanos time) const;
  [[nodiscard]] Nanos tai(Nanos time) const;
  [[nodiscard]] platform::SystemClock::Setting setting(Nanos time) const;
  [[nodiscard]] bool synchronized(Nanos time) const { return piece_at(time)->synchronized; }
  // As the kernel has it then: with the leap only while that is pending.
  [[nodiscard]] records::Calendar calendar(Nanos time) const;

  // The last moment in the span at which the clock stepped, or its rate broke the limit that applies.
  [[nodiscard]] std::optional<Nanos> last_surprise(Span span) const;
  [[nodiscard]] bool steady(Span span) const { return piece_at(span.at) == piece_at(span.until); }

 private:
  struct Piece {
    Nanos from{};
    Nanos even{};   // UTC at `from`, as it would be without the leap.
    Nanos steps{};  // Their sum so far.
    double rate = 0;
    bool stepped = false;
    bool synchronized = true;
    std::chrono::seconds tai_offset{37};
  };
  using Pieces = std::vector<Piece>;

  [[nodiscard]] Pieces::const_iterator piece_at(Nanos time) const;
  [[nodiscard]] static Nanos even(const Piece& piece, Nanos time);
  [[nodiscard]] bool has_leapt(Nanos even) const;
  [[nodiscard]] bool breaks_limit(Pieces::const_iterator piece) const;

  std::optional<double> limit_ppm_;
  std::chrono::seconds leap_{};
  Pieces pieces_;
};

}  // namespace cotime::sim
