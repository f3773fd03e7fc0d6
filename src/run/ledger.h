// The memory that `cotime run` shares with every process under it: the schedule, the program's clock, and a
// tally of each loop's ticks.
#pragma once

#include <array>
#include <atomic>
#include <climits>
#include <cstdint>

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

struct Tally {
  std::atomic<std::int64_t> period;  // Its release store publishes the next three.
  int process;
  int thread;
  std::array<char, 16> name;
  std::atomic<std::uint64_t> on_time;
  std::atomic<std::uint64_t> late;  // Or never waited for.
  std::atomic<std::uint64_t> untrusted;
  std::atomic<std::uint64_t> off_schedule;  // Absolute sleeps that were for no tick.
};

struct Ledger {
  std::uint64_t token;  // Random, since a descriptor's number may have come to mean another file.
  Schedule schedule;
  std::array<char, PATH_MAX> clock_page;

  // See program_clock.h.
  alignas(64) std::atomic<std::int64_t> offset;
  std::atomic<std::uint64_t> leader;
  std::atomic<std::int64_t> led_until;

  alignas(64) std::atomic<std::uint64_t> loops;  // Those beyond the last tally are counted in it.
  std::atomic<std::int64_t> unfit_period;        // Of some loop that was left alone, or 0.
  std::atomic<std::uint64_t> signals;            // For lost trust, to all processes together.
  std::array<Tally, 256> tallies;
};

}  // namespace cotime::run
