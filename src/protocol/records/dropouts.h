// A guest's dropouts: every leaving of SYNCED, as its applications met it. It is part of the GuestReport.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "common/base/time.h"

namespace cotime::records {

// Where several apply, the first is the one counted.
enum class Cause : std::uint64_t {
  kMarker,           // The hypervisor announced it, so this is the one planned cause.
  kUnmarkedPause,    // The host's time was beyond the bound, or is another host's.
  kCounterWentBack,  // The counter was below a value that it had had.
  kReferenceBroke,   // The daemon raised its alarm.
  kHostBehind,       // The host has another timescale, which the clock cannot slew back to.
  kContradiction,    // The exchanges proved an assumption false.
  kUnvouched,        // Nobody vouches for the counter any more.
  kAgentDown,        // The bound aged out between two agents, or did not hold under the new settings.
  kAgentHeldUp,      // It aged out between two rounds of one agent.
  kDaemonSilent,     // It aged out in rounds that had no answer.
  kNoCleanSample,    // It aged out in spite of answers.
  kLostPage,         // The page or the region was lost.
};

constexpr std::array<std::string_view, 12> kCauseNames{
    "marker",    "unmarked_pause", "counter_went_back", "reference_broke", "host_behind",     "contradiction",
    "unvouched", "agent_down",     "agent_held_up",     "daemon_silent",   "no_clean_sample", "lost_page"};

// A marker explains the pause itself, and then the promised time of recovery.
constexpr Nanos kExplainedByMarker = std::chrono::seconds{3};

constexpr std::string_view kUnseen = "unseen";

// Any bit pattern may come from a hostile guest.
[[nodiscard]] constexpr std::string_view name(Cause cause) {
  const auto index = static_cast<std::size_t>(cause);
  return index < kCauseNames.size() ? kCauseNames[index] : kUnseen;
}

struct Dropout {
  Cause cause = Cause::kMarker;
  HostTime began{};  // The last moment known to be SYNCED, by the guest's clock in its present epoch.
  Nanos length = kUnbounded;  // Up to the next SYNCED, any pause included; unbounded until then.
};

struct DropoutHistory {
  std::array<std::uint64_t, static_cast<std::size_t>(Cause::kLostPage)> by_cause{};  // See dropouts_of().
  std::array<Dropout, 4> recent{};

  // The first dropout has the number 1, and number 0 ends at the first SYNCED. Only the last few are kept.
  [[nodiscard]] Dropout& numbered(std::uint64_t number) { return recent[number % recent.size()]; }
  [[nodiscard]] const Dropout& numbered(std::uint64_t number) const { return recent[number % recent.size()]; }
};

// Stretches whose readings were given a bound, and were later found not to deserve it.
struct WrongStretches {
  std::uint64_t count = 0;
  HostTime from{};  // Of the last one, by the guest's clock.
  HostTime until{};
};

}  // namespace cotime::records
