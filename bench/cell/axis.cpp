// The controller of one axis of a cell. It fires on TAI, and stamps a few samples in TAI after each tick.
//
//   bench_axis GUEST CLOCK TALLY COURSE HZ PHASE_NS
//
// A cycle is lost if its tick is not trusted, or if one of its stamps is not SYNCED on TAI. It counts from
// its first whole cycle on, in the file TALLY, and prints a line at the start and the end of each lost
// stretch. It checks every tick and translation against its host's mock clock, whose course is in the file
// COURSE, and names each breach on standard error.
#include <array>
#include <atomic>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "cell/steered_clock.h"
#include "common/base/errors.h"
#include "common/platform/mapping.h"
#include "visit.h"

namespace cotime::bench {
namespace {

using namespace std::chrono_literals;

// As bench/suite/cell.py reads it.
struct AxisTally {
  std::atomic<std::int64_t> first_whole_ns;
  std::atomic<std::int64_t> cycles;
  std::atomic<std::int64_t> lost;
  std::atomic<std::int64_t> lost_in_stalls;
  std::atomic<std::int64_t> untrusted_ticks;
  std::atomic<std::int64_t> translations;  // That had a bound, and so could be checked.
  std::atomic<std::int64_t> skipped;       // Ticks that passed while the axis was held up.
};

class Axis {
 public:
  Axis(VisitedGuest& guest, const SteeredClock& truth, std::int64_t hz, std::int64_t phase_ns)
      : guest_(guest), truth_(truth), period_ns_(1'000'000'000 / hz) {
    // No core is isolated, so lateness is the machine's. A wide tolerance spares the cores the spinning.
    if (const int failure = cotime_cycle_open_on(guest.clock(), COTIME_TAI, period_ns_, phase_ns % period_ns_,
                                                 period_ns_, kMaxErrorNs, &cycle_))
      throw std::runtime_error(cotime_strerror(failure));
  }

  void run_cycle(AxisTally& tally) {
    const bool fired = fire();
    const bool whole = stamp(tally) && fired;
    const std::int64_t now = reference_ns();
    const std::int64_t gap_ns = now - std::exchange(last_cycle_ns_, now);
    if (gap_ns > period_ns_ + kStallNs) stall_ended_ns_ = now;
    if (tally.first_whole_ns == 0 && !whole) return;
    if (tally.first_whole_ns == 0) tally.first_whole_ns = now;
    if (tally.cycles++ != 0) tally.skipped += missed_;
    if (!whole) ++tally.lost;
    if (!whole && now - stall_ended_ns_ < kStallNs) ++tally.lost_in_stalls;
    if (!fired) ++tally.untrusted_ticks;
    if (std::exchange(was_whole_, whole) == whole) return;
    static_cast<void>(std::printf("%s at %" PRId64 ", %" PRId64 " after the last: tick %s, bound %" PRId64
                                  ", on TAI %" PRId64 "\n",
                                  whole ? "back" : "lost", now, gap_ns, fired ? "trusted" : "untrusted",
                                  readings_[0].error_ns, tai_[0].error_ns));
    static_cast<void>(std::fflush(stdout));
  }

 private:
  static constexpr std::int64_t kMaxErrorNs = 1000;
  // A machine that stops all its cores for this long may leave the daemon no time to look at the system
  // clock.
  static constexpr std::int64_t kStallNs = 10'000'000;
  static constexpr std::size_t kStamps = 4;

  [[nodiscard]] bool fire() {
    cotime_tick tick{};
    const std::int64_t before = reference_ns();
    const int outcome = cotime_cycle_wait(cycle_, &tick);
    const Bracketed woke{before, tick.woke, reference_ns()};
    missed_ = static_cast<std::int64_t>(tick.missed);
    if (outcome != COTIME_ON_TIME && outcome != COTIME_LATE) return false;
    guest_.report(untruth(woke), woke);
    if (truth_.tai(woke.after) < tick.deadline_ns - kMaxErrorNs) guest_.report("firing_honest", woke);
    if (tick.deadline_ns <= std::exchange(last_deadline_ns_, tick.deadline_ns))
      guest_.report("tick_once", woke);
    return tick.woke.status == COTIME_SYNCED;
  }

  // True if all are SYNCED on TAI.
  [[nodiscard]] bool stamp(AxisTally& tally) {
    std::array<cotime_stamp, kStamps> stamps{};
    std::array<std::int64_t, kStamps + 1> between{reference_ns()};
    for (std::size_t i = 0; i < kStamps; ++i) {
      stamps[i] = cotime_stamp_now(guest_.clock());
      between[i + 1] = reference_ns();
    }
    cotime_convert(guest_.clock(), stamps.data(), kStamps, readings_.data());
    // A translation that fails comes out UNSYNCED.
    static_cast<void>(cotime_to_tai_many(guest_.clock(), readings_.data(), kStamps, tai_.data()));
    bool synced = true;
    for (std::size_t i = 0; i < kStamps; ++i) {
      const Bracketed reading{between[i], readings_[i], between[i + 1]};
      guest_.report(untruth(reading), reading);
      const Bracketed translation{truth_.tai(between[i]), tai_[i], truth_.tai(between[i + 1])};
      if (untruth(translation) != nullptr) guest_.report("translation_honest", translation);
      if (tai_[i].error_ns != COTIME_UNBOUNDED) ++tally.translations;
      synced = synced && tai_[i].status == COTIME_SYNCED;
    }
    return synced;
  }

  VisitedGuest& guest_;
  const SteeredClock& truth_;
  std::int64_t period_ns_;
  cotime_cycle* cycle_ = nullptr;
  std::int64_t last_deadline_ns_ = 0;
  std::int64_t missed_ = 0;
  std::int64_t last_cycle_ns_ = 0;
  std::int64_t stall_ended_ns_ = 0;
  bool was_whole_ = true;
  std::array<cotime_reading, kStamps> readings_{};
  std::array<cotime_reading, kStamps> tai_{};
};

[[noreturn]] void run(const std::vector<std::string>& arguments) {
  if (arguments.size() != 6) throw BadInput("give GUEST CLOCK TALLY COURSE HZ PHASE_NS");
  const platform::Mapping tally(arguments[2], platform::Access::kWrite, sizeof(AxisTally));
  const SteeredClock truth(arguments[3]);
  VisitedGuest guest(std::stoul(arguments[0]), arguments[1].c_str());
  while (!guest.open()) std::this_thread::sleep_for(20ms);
  for (Axis axis(guest, truth, std::stoll(arguments[4]), std::stoll(arguments[5]));;)
    axis.run_cycle(tally.as<AxisTally>());
}

}  // namespace
}  // namespace cotime::bench

int main(int argc, char** argv) {
  return cotime::exit_code_of("bench_axis", [&]() -> int { cotime::bench::run({argv + 1, argv + argc}); });
}
