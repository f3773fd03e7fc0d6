// What can honestly be said of a guest from its region: never better than its applications see.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/transport/layout.h"

namespace cotime::monitor {

// Every guest stays SYNCED through an outage of this length, so a shorter silence or delay is no fault.
constexpr Nanos kRiddenOut = std::chrono::milliseconds{400};

// From 0 up these are the guest's own status. The values are those of the metric cotime_guest_status.
enum class State : std::int8_t {
  kAbsent = -3,   // No agent has ever reported here.
  kGarbled = -2,  // Something writes here, but not a report that could be true.
  kStale = -1,    // The agent has fallen silent.
  kUnsynced = 0,
  kHoldover = 1,
  kSynced = 2,
};

// A guest can write any number in place of one that has a name.
template <class Value, std::size_t kSize>
[[nodiscard]] std::string_view name_in(const std::array<std::string_view, kSize>& names, Value value) {
  return static_cast<std::size_t>(value) < kSize ? names[static_cast<std::size_t>(value)] : "unknown";
}

[[nodiscard]] std::string_view name(State state);
[[nodiscard]] std::string_view name(records::ReferenceState state);

struct Condition {
  State state = State::kAbsent;
  // The last plausible report. Unless current(), only its counts still mean anything.
  std::optional<records::GuestReport> report;
  std::optional<records::Release> release;  // Of the agent that wrote it. Empty before kFirstReleaseToSay.
  // Raised since that report, so readers no longer trust the page.
  bool marked = false;
  bool alarmed = false;
  bool silent_before_mark = false;  // So the mark does not explain the silence.
  // How much longer readers stay SYNCED with no more help, by the last report. 0 if they are not. Unless
  // current(), that is only an upper limit: the guest may since have rebooted, frozen or lost its page.
  Nanos reported_margin{};
  std::string guest;
  Nanos overdue{};   // How far past its booking the agent's round is, or came.
  Nanos unserved{};  // For how long its rounds have found no responder.

  [[nodiscard]] bool current() const { return state >= State::kUnsynced; }
  [[nodiscard]] bool may_be_synced() const { return reported_margin > Nanos::zero(); }
  [[nodiscard]] bool synced() const { return current() && may_be_synced(); }
  // Such an application has no bound, whatever the rest says of those that have followed to the new page.
  [[nodiscard]] bool old_page_in_use() const { return report && report->all_followed == HostTime::max(); }
  [[nodiscard]] Nanos holdover_margin() const { return current() ? reported_margin : Nanos::zero(); }
  [[nodiscard]] Nanos coasting() const { return current() ? Nanos::zero() : reported_margin; }
};

// Judges the last report as a reader judges the page. `alive` is the agent's heartbeat, and `now` the
// reference just before this call. Without that, a silent agent's guest has no margin.
[[nodiscard]] Condition condition_of(const transport::GuestRegion& region, bool alive,
                                     std::optional<HostTime> now = std::nullopt);

// Negative before the round that the agent has booked. Empty if there is none, or no time to compare it with.
[[nodiscard]] std::optional<Nanos> past_booking(const transport::GuestRegion& region,
                                                std::optional<HostTime> now);

// On the host only: the reference's time, with or without a daemon. Empty if it cannot be read.
[[nodiscard]] std::optional<HostTime> reference_now(const transport::GuestRegion& region);

// Subtracts any two times without overflow, since a hostile guest may have given them.
[[nodiscard]] Nanos saturating_difference(HostTime later, HostTime earlier);

}  // namespace cotime::monitor
