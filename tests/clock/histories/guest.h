// Runs the real reader and writer through a drawn history. Before any access to a shared word or the counter,
// a thread may stall, the agent may be killed, and the guest may be paused and its counter moved.
#pragma once

#include <cstdint>

namespace cotime::histories {

// Threads stall and the agent is killed in every history. These come on top.
enum Upset : unsigned {
  kDated = 1U << 0U,      // A pause and a jump, under a marker with a date.
  kUndated = 1U << 1U,    // The same with none, or by vmclock.
  kRunning = 1U << 2U,    // A running guest is marked, and reads come before the date.
  kAlarms = 1U << 3U,     // Some are held for a while.
  kMoves = 1U << 4U,      // To another timescale, with consent.
  kUnmarked = 1U << 5U,   // A pause and a jump, and nothing says so.
  kDrift = 1U << 6U,      // Up to half an hour passes, at a rate that the agent has misjudged.
  kReverts = 1U << 7U,    // To a snapshot, which holds every thread at the very step at which it was.
  kLosses = 1U << 8U,     // The page or the ceiling is ended, cut short or wiped.
  kScribbles = 1U << 9U,  // A member writes any word into the ceiling.
  kOutages = 1U << 10U,   // Of the daemon.
  kLate = 1U << 11U,      // The agent is often held up just before it puts a bend in force.
  kStolen = 1U << 12U,    // With kLate: by the hypervisor, of which only a timer tells the kernel.
  kAnnounced = kDated | kUndated | kRunning | kAlarms,
};

// Faults in the protocol, which the scheduler plants by lying to a thread about a word.
enum class Planted : std::uint8_t {
  kNone,
  kNoRaise,       // Members do not raise the ceiling.
  kNoHold,        // They do not hold it.
  kNoMark,        // A handle's mark does not change.
  kNoLastTime,    // A thread forgets its last time.
  kSignalFirst,   // The markers are loaded before the counter.
  kNoSecondLook,  // The ceiling and the head are not loaded again after it.
  kNoDate,        // A marker's date is not used.
  kBlindRestart,  // The agent restarts the clock with a plain store.
  kNoVeto,        // It puts a bend in force that members have passed.
  kLateSwap,      // Its swap is not dropped when it has been held up. Members do not need that.
};

struct Plan {
  unsigned upsets = 0;
  bool admitted = true;  // Half of the readers are members. Otherwise all are observers.
  Planted planted = Planted::kNone;
};

// The most by which each thing happened, in nanoseconds. Two readings count if one ended before the other
// began.
struct Tally {
  std::int64_t reads = 0;
  std::int64_t synced_reads = 0;
  std::int64_t unbounded_reads = 0;
  std::int64_t false_bound = 0;
  std::int64_t lost_bound = 0;    // 1 if a read that began on lost files had one.
  std::int64_t count_fell = 0;    // Of a thread's disruptions. They must rise as it leaves a private epoch.
  std::int64_t thread_back = 0;   // In any epoch, unless consent has come.
  std::int64_t handle_back = 0;   // Likewise.
  std::int64_t members_back = 0;  // Within an epoch.
  std::int64_t pages_back = 0;    // A member below a member's reading on an earlier page.
  std::int64_t synced_back = 0;   // A SYNCED reading below anybody's SYNCED one.
  std::int64_t below_synced = 0;  // Any reading below that.
  std::int64_t synced_step = 0;   // From one SYNCED reading to the next, beyond 500 ppm.
  std::int64_t lift = 0;          // As `lead`, for each marker or handover since there was a bound.
  std::int64_t lead = 0;          // Of a reading over the reference, beyond the widest bound that was shown.
  std::int64_t recovery = 0;      // Until every reader is SYNCED for good, once the faults have ended.
};

void run_history(std::uint64_t seed, const Plan& plan, Tally& tally);

}  // namespace cotime::histories
