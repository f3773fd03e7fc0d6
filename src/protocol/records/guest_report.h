// What an agent tells the daemon about itself. Every field is eight bytes wide, and any bit pattern may come
// from a hostile guest.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "common/base/path.h"
#include "common/base/time.h"
#include "protocol/records/dropouts.h"
#include "protocol/records/sync_report.h"
#include "protocol/records/vouching.h"

namespace cotime::records {

struct PathReport {
  std::uint64_t exchanges = 0;  // Completed.
  Nanos residence_to_host{};    // Sums over those exchanges.
  Nanos residence_to_guest{};
  Nanos round_trip{};  // The least of the last round that used the path, less the residence.
};

// Written by the agent after each round that publishes. Counts outlast the agent, and start when the guest
// boots.
struct GuestReport {
  std::uint64_t agent_id = 0;  // Drawn at the agent's start.
  std::uint64_t rounds = 0;
  Nanos period{};
  HostTime time{};          // The guest's clock at the end of the round.
  std::int64_t status = 0;  // A clock::Status.
  Nanos error = kUnbounded;
  Nanos widest_recent_error{};  // That a reader could have got in the last 30 to 60 s.
  std::uint64_t dropouts = 0;   // Every leaving of SYNCED, whatever its cause.
  Nanos outside_synced{};       // Since the first SYNCED.
  std::uint64_t disruptions = 0;
  std::uint64_t epoch = 0;
  Nanos since_last_sample = kUnbounded;
  PerPath<PathReport> paths;
  std::array<std::uint64_t, 8> discards{};  // By ptp::Discard.
  SyncReport sync;
  // For each of `history.recent`: 1 plus the milliseconds before it that no exchange has confirmed. 0 if that
  // is not known, or does not fit.
  std::array<std::uint16_t, 4> unconfirmed{};
  HostTime all_followed{};  // Since then no handle has been on a lost page. The maximum while one may be.
  Vouching vouching;
  std::uint64_t first_agent_id = 0;  // Of the agent with which the counts started.
  // Readers stay SYNCED up to here unaided, while the HostStatus has these two words. 0 if not SYNCED.
  HostTime synced_until{};
  std::uint64_t marker = 0;
  std::uint64_t alarm = 0;
  Nanos round_trip{};  // The least of the last answered round, less the residence.
  DropoutHistory history;
  WrongStretches wrong;
  std::uint64_t main_discard = 0;  // 1 + the ptp::Discard that was commonest in the last round; 0 for none.
  // The middle of the exchange that gave `round_trip`, on both clocks. They pair within half of that.
  RawTime paired_counter{};
  HostTime paired_host{};
  std::uint64_t contested = 0;   // 1 while another agent's reports keep taking the place of this one's.
  std::uint64_t page_lost = 0;   // 1 while the clock page or a file beside it is gone, and cannot be remade.
  std::uint64_t lost_pages = 0;  // The dropouts of that cause, for which `history` has no room.
  // For the next agent: how much `outside_synced` has risen since `paired_host`, and how much more it will
  // once an exchange shows that the counter did not leap.
  Nanos booked_since_paired{};
  Nanos unbooked{};
  std::uint64_t spare = 0;       // An agent of 0.8.0 writes `agent_id` here.
  std::uint64_t shortfalls = 0;  // The agent's shortfall_bits().
};
static_assert(sizeof(GuestReport) == 760);

// The count for one cause, in a GuestReport that may be const.
[[nodiscard]] auto& dropouts_of(Cause cause, auto& report) {
  return cause == Cause::kLostPage ? report.lost_pages
                                   : report.history.by_cause[static_cast<std::size_t>(cause)];
}

// Whether the paired exchange was quick enough to confirm anything. A slower one would fit an error too.
[[nodiscard]] inline bool is_conclusive(const GuestReport& report) {
  return report.round_trip <= 2 * std::min(report.error, kSyncedLimit) + kSyncedLimit;
}

// A refutation is kept in case the setting is taken back, but is no news to whoever has declared an own one.
[[nodiscard]] inline Oscillator oscillator_of(const GuestReport& report) {
  return report.vouching.oscillator == OscillatorVouching::kDeclaredOwn ? Oscillator::kOwn
                                                                        : report.sync.oscillator;
}

}  // namespace cotime::records
