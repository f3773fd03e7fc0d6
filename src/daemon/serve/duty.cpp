#include "daemon/serve/duty.h"

#include "common/base/kernel_clocks.h"
#include "daemon/serve/cadence.h"

namespace cotime::host {
namespace {

// An idle standby's cost must not grow with the guests.
constexpr std::size_t kGuestsForEachPoll = 64;

// The daemon's own remedies, its priority and its calls, have had their time by then.
constexpr Nanos kLongestUnserved = 4 * rounds::kRest;

// Guests miss a few rounds when it ends, if it was still needed.
constexpr Nanos kHelpLasts = std::chrono::seconds{5};

// A second listener slows every crossing, so help comes only once a guest has used a quarter of its margin.
bool needs_help(const transport::GuestRegion& region, HostTime now) {
  if (!goes_unserved(region, now, {})) return false;
  const auto report = region.report.read();
  const Nanos margin = report ? report->sync.holdover_margin : Nanos{};
  return goes_unserved(region, now,
                       margin > Nanos{} ? std::min(margin / 4, kLongestUnserved) : kLongestUnserved);
}

}  // namespace

// A guest's times are only compared, since they may be anything.
bool goes_unserved(const transport::GuestRegion& region, HostTime now, Nanos time) {
  const std::int64_t since = region.unserved_since_ns.load(std::memory_order_relaxed);
  return since != 0 && since <= ns(now - time) &&
         region.next_round_ns.load(std::memory_order_relaxed) > ns(now - kWordLasts);
}

bool Duty::follow(HostTime now, const Ports& ports) {
  if (!group_.is_standby()) return true;
  in_charge_ = helps_ = false;
  if (group_.duty.terms != group_.reference.news().terms) return false;
  const Nanos kept = group_.duty.daemon_kept;
  in_charge_ = std::chrono::abs(read_clock(CLOCK_MONOTONIC_RAW) - kept) > rounds::kTick + kDaemonLate;
  if (!in_charge_ && due(now, guests_asked_, rounds::kTick)) ask_guests(now, ports);
  const HostTime wanted = group_.help_wanted;
  helps_ = wanted != HostTime{} && !due(now, wanted, kHelpLasts);
  return true;
}

// Each thread goes round the guests from a place of its own.
void Duty::ask_guests(HostTime now, const Ports& ports) {
  guests_asked_ = now;
  const std::vector<Port*>& guests = ports.members();
  const std::size_t start = guests.size() * static_cast<std::size_t>(number_) / kResponders;
  for (std::size_t left = std::min(guests.size(), kGuestsForEachPoll); left > 0; --left) {
    if (needs_help(*guests[(start + next_guest_++) % guests.size()]->region, now)) group_.help_wanted = now;
  }
}

void Duty::note_check(bool is_fit) {
  if (group_.is_standby() && is_fit) group_.duty.note_ready(read_clock(CLOCK_MONOTONIC_RAW));
}

void Duty::note_kept() {
  if (!group_.is_standby()) group_.duty.note_kept(read_clock(CLOCK_MONOTONIC_RAW));
}

void Duty::note_published() {
  note_kept();
  if (group_.is_standby()) ++group_.duty.standby_ticks;
}

// The threads of an idle standby take turns, so that each wakes in every other tick. Neighbours have
// different cores, even if there are only two, so they share a tick.
HostTime Duty::next_poll(HostTime last) const {
  using rounds::kTick;
  last = std::max(last, HostTime{});
  if (serves()) return rounds::next_multiple(last, kTick);
  return rounds::next_multiple(last, 2 * kTick, kTick * (number_ / 2) + kStandbyPolls * (1 + number_ % 2));
}

}  // namespace cotime::host
