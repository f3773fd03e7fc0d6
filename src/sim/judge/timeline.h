// What one guest was up against, and when: the spans in which SYNCED could not be expected of it.
#pragma once

#include <string_view>
#include <vector>

#include "sim/judge/evidence.h"

namespace cotime::sim {

constexpr Nanos kRecoveryLimit = std::chrono::seconds{3};
// 400 ms, and enough to spare that an outage planned for 400 ms is not excused by landing late.
constexpr Nanos kRideThrough = std::chrono::milliseconds{410};

enum class Cause : std::uint8_t {
  kBoot,
  kRogue,  // Ends in a boot.
  kPause,
  kDaemonOutage,
  kAgentOutage,
  kNoCleanSample,
  kClockAhead,  // At half speed, a clock that is ahead by A needs 2A.
  kEnvelope,
  kNoMarker,
};

[[nodiscard]] std::string_view name(Cause cause);

struct Hindrance {
  Span span;
  Cause cause = Cause::kBoot;
  bool voids_evidence = false;  // The guest must prove its frequency afresh.
};

// From the end of one hindrance to the start of the next, or to the end of the run.
struct FreeStretch {
  Span span;
  Hindrance after;
};

class Timeline {
 public:
  Timeline(const Scenario& scenario, const Evidence& evidence, std::size_t guest);

  // By start. Daemon outages that overlap are one.
  [[nodiscard]] const std::vector<Hindrance>& hindrances() const { return hindrances_; }
  [[nodiscard]] const std::vector<FreeStretch>& free_stretches() const { return free_; }

  [[nodiscard]] bool hindered(Cause cause, const Span& during) const;
  // When, after `time`, the guest has first had kRecoveryLimit of freedom. Nanos::max() if never.
  [[nodiscard]] Nanos settled_after(Nanos time) const;
  // Time free for exchanges since the guest last lost its evidence, or went long without any.
  [[nodiscard]] Nanos exchanging_before(Nanos time) const;

 private:
  void add_landed(const Event& event, Span span);
  void add_clocks_ahead(const Scenario& scenario, const Evidence& evidence, std::size_t guest);
  void add_excursions(const Scenario& scenario, std::size_t guest);
  void add_joined(std::vector<Span> spans, Nanos gap, Cause cause);
  void find_free_stretches(Nanos length);

  std::vector<Hindrance> hindrances_;
  std::vector<FreeStretch> free_;
};

// Sorts spans, and joins those that are at most `gap` apart.
[[nodiscard]] std::vector<Span> joined(std::vector<Span> spans, Nanos gap);

[[nodiscard]] bool strikes(const LandedFault& fault, const Scenario& scenario, std::size_t guest);

}  // namespace cotime::sim
