// The memory that `cotime run` shares with every process under it: the schedule, the program's clock, and a
// tally of each loop's ticks.
#pragma once

#include <array>
#include <atomic>
#include <climits>
#include <cstdint>
#include <optional>

namespace cotime::run {

// "PID DESCRIPTOR TOKEN". The descriptor is inherited, and that process has it too.
constexpr const char* kLedgerVariable = "COTIME_RUN";
// Of the memfd. The tool reads no other release's ledger.
constexpr const char* kLedgerName = "cotime-run-" COTIME_VERSION;

// Here and in the rest of this folder, times are in ns.
struct Schedule {
  std::int64_t period;
  std::int64_t phase;
  std::int64_t tolerance;
  std::int64_t max_error;
  int timescale;
  int untrusted_signal;  // 0 for none.

  [[nodiscard]] bool fits(std::int64_t other) const {
    return other > 0 && (other % period == 0 || period % other == 0);
  }
};

// The program can write any byte here, and a bool may hold only two.
class Flag {
 public:
  [[nodiscard]] bool get() const { return byte_ != 0; }
  void set(bool value) { byte_ = value ? 1 : 0; }

 private:
  std::atomic<std::uint8_t> byte_;
};

struct Tally {
  std::atomic<std::int64_t> period;  // Its release store publishes the next five.
  int process;
  int thread;
  Flag has_foreign_ids;    // Those two are of another PID namespace than the command's.
  std::atomic<int> timer;  // The descriptor that it last read, or -1 for a loop that sleeps.
  std::array<char, 16> name;
  std::atomic<std::uint64_t> on_time;
  std::atomic<std::uint64_t> late;  // Or never waited for.
  std::atomic<std::uint64_t> untrusted;
  std::atomic<std::uint64_t> off_schedule;  // Absolute sleeps and expiries that were for no tick.

  // Times on the program's clock, as the command would see it.
  std::atomic<std::int64_t> counted_until;  // The last tick in those counts. 0 while the loop is stopped.
  std::atomic<std::int64_t> kept_until;     // The last that was trusted and on the schedule.
  Flag is_left_alone;
  Flag thread_has_ended;  // Only with foreign ids, by which the command cannot look for it.

  // The command writes these, since a loop that hangs or overruns makes no call.
  std::atomic<std::int64_t> seen_running;
  Flag has_ended;

  // The ticks that have come and gone since the last one in the counts. They are late too.
  [[nodiscard]] std::uint64_t overdue() const;
  // Whether it was off the schedule when it was last seen running.
  [[nodiscard]] bool has_left() const;
};

struct Starved {
  std::atomic<std::int64_t> period;
  std::atomic<std::int64_t> until;
};

// What the program's clock is kept in step with: a loop of this period, or none if that is 0. The clock is
// ahead of the schedule's timescale by `shift`, and by a whole number of that loop's ticks.
struct alignas(16) Leader {
  std::int64_t period;
  std::int64_t shift;

  bool operator==(const Leader&) const = default;
};

// Whether a process has had the signal of lost trust. The process or the command sends it, whichever changes
// this first.
struct alignas(8) Notice {
  std::uint32_t owner;  // The number of one of its loops. 0 if nobody has had this place.
  std::uint32_t turn;   // Odd from a signal until the process finds the clock trusted.

  [[nodiscard]] bool told() const { return turn % 2 != 0; }
  [[nodiscard]] Notice next(bool tells) const { return {owner, turn + (tells == told() ? 2 : 1)}; }
};

// By how much a time namespace has set its clocks ahead.
struct TimeNamespace {
  std::int64_t monotonic;
  std::int64_t boottime;

  // The caller's. Empty if /proc does not say.
  [[nodiscard]] static std::optional<TimeNamespace> own();
};

// The caller's, or 0 if /proc does not say.
[[nodiscard]] std::uint64_t own_pid_namespace();

// Every release begins it with the same three members.
struct Ledger {
  std::uint64_t token;  // Random, since a descriptor's number may have come to mean another file.
  Schedule schedule;
  std::array<char, PATH_MAX> clock_page;

  TimeNamespace commands_namespace;
  std::uint64_t commands_pid_namespace;

  // See clock_offset.h.
  alignas(64) std::atomic<std::int64_t> offset;
  alignas(64) Leader leader;
  // These two are on the program's clock: a leader's next tick, and when its steps so far are paid off.
  std::atomic<std::int64_t> leader_due;
  std::atomic<std::int64_t> paid_off;
  std::atomic<std::uint64_t> stepped_for;  // The highest bits of the grids of the loops that have stepped it.
  std::atomic<std::int64_t>
      followed_until;  // Some loop that is late by its own clock counts as running until then.
  // The least step that would give one of them a tick twice, and until when that one counts as running.
  std::atomic<std::int64_t> least_slack;
  std::atomic<std::int64_t> slack_until;
  std::atomic<std::uint64_t> made_room_for;  // As `stepped_for`, of their periods.
  std::atomic<std::int64_t> pinned_until;
  // Until when some thread that is on no schedule yet counts as running, by the highest bit of its sleeps'
  // length.
  std::array<std::atomic<std::int64_t>, 32> starting_until;
  std::atomic<double> drift;  // The share by which the kernel's clock is faster than the schedule's.
  std::atomic<bool> trusted;  // At the command's last poll.
  // Of some loop that follows another clock, or 0.
  std::atomic<std::int64_t> steered_period;
  // Nothing steps the program's clock unless this is 0. Such loops keep raising it, and the command clears it
  // once it has passed and the process of the last one has ended.
  std::atomic<std::int64_t> steered_until;
  std::atomic<int> steered_process;
  // Whether --relative-sleeps was given. If it was not, the period of some loop that needs it, or 0.
  std::atomic<bool> takes_relative_sleeps;
  std::atomic<std::int64_t> relative_period;

  // For each CPU, a loop that has lately overrun there. Faster ones leave it the time of their spins.
  alignas(64) std::array<Starved, 64> starved;

  // For each moved clock, the latest that any process has read.
  alignas(64) std::array<std::atomic<std::int64_t>, 3> latest;

  // One for each process that has a loop. It locks that byte of the file, so the kernel says who it is.
  alignas(64) std::array<std::atomic<Notice>, 256> notices;

  alignas(64) std::atomic<std::uint64_t> loops;  // Those beyond the last tally are counted in it.
  std::atomic<std::int64_t> unfit_period;        // Of some loop that was left alone, or 0.
  std::atomic<std::uint64_t> signals;            // For lost trust, to all processes together.
  std::array<Tally, 256> tallies;
};

// A value of kLedgerVariable. Nothing here allocates.
struct LedgerAddress {
  long command;
  int number;
  std::uint64_t token;

  [[nodiscard]] static LedgerAddress of(const char* words);
  [[nodiscard]] bool is_at(int file) const;
  // The inherited descriptor, or else a new one, or -1.
  [[nodiscard]] int open() const;
  // Null if it is out of reach. For another release's, it is a new one with the same schedule.
  [[nodiscard]] Ledger* map() const;
};

}  // namespace cotime::run
