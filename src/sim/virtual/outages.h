// When a virtual host leaves one guest unserved, and when its ring is abused. That is settled before the
// guest runs, so that each guest can be simulated alone, from start to end. A standby that serves is modelled
// as the daemon itself.
#pragma once

#include <vector>

#include "sim/judge/spans.h"

namespace cotime::sim {

// Second 0 on a virtual host's reference: 200 days up, beyond what a double holds to the nanosecond.
constexpr HostTime kVirtualStart{std::chrono::days{200}};

// Sorted spans that do not overlap. Quick when asked about times near the last.
class SpanCursor {
 public:
  SpanCursor() = default;
  explicit SpanCursor(std::vector<Span> spans);

  [[nodiscard]] const Span* holding(Nanos time) {
    while (next_ < spans_.size() && spans_[next_].until <= time) ++next_;
    while (next_ > 0 && spans_[next_ - 1].until > time) --next_;
    return next_ < spans_.size() && spans_[next_].at <= time ? &spans_[next_] : nullptr;
  }

 private:
  std::vector<Span> spans_;
  std::size_t next_ = 0;
};

class Outages {
 public:
  // `cover` is the guest's standby_cover().
  Outages(const Scenario& scenario, const SpanSet& cover);

  // The span that holds `time`, if any, in which the daemon is dead or distrusts its reference,
  [[nodiscard]] const Span* silence(Nanos time) { return silent_.holding(time); }
  // and that in which it is stopped, and keeps what it holds.
  [[nodiscard]] const Span* stop(Nanos time) { return stopped_.holding(time); }

  // When the latest daemon to have started by `time` did so.
  [[nodiscard]] Nanos daemon_started(Nanos time) const;

  [[nodiscard]] bool ring_flooded(Nanos time) { return flooded_.holding(time) != nullptr; }
  [[nodiscard]] bool ring_scribbled(Nanos time) { return scribbled_.holding(time) != nullptr; }

  // The moments at which it finds that the reference broke its limits.
  [[nodiscard]] const std::vector<Nanos>& alarms() const { return alarms_; }

 private:
  std::vector<Span> deaths_;
  SpanCursor silent_;
  SpanCursor stopped_;
  SpanCursor flooded_;
  SpanCursor scribbled_;
  std::vector<Nanos> alarms_;
};

}  // namespace cotime::sim
