// Drawn programs, each of which runs alone and twice under the library, from different starts. After its
// stalls and leaps each has a quiet time, in which it is compared with the truth. RUN_SEEDS="FIRST COUNT"
// searches further.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <random>
#include <sstream>
#include <vector>

#include "library/run/program_clock.h"
#include "library/run/scripted_run.h"
#include "library/run/session.h"

namespace cotime::run::scripted {
namespace {

constexpr Nanos kFaultsEnd = 200ms;
constexpr Nanos kQuietBegins = 700ms;
constexpr Nanos kProgramEnds = 740ms;
// The kernel's lateness, which only some sleeps have, and the program's own wavering.
constexpr Nanos kLeeway = kKernelLatency + 3us;

enum class Call : std::uint8_t { kAbsolute, kAbsoluteIfEarly, kRelative };
enum class Overrun : std::uint8_t { kCatchUp, kSkip, kBeginAgain };

struct DrawnLoop {
  Nanos period;
  Nanos start;
  Nanos pulse;  // From its first sleep's deadline to its second's, or 0.
  Nanos work;   // After the last of them.
  Call call;
  Overrun overrun;
  std::map<int, Nanos> stalls;  // After the sleep of that number.
};

struct DrawnProgram {
  std::vector<DrawnLoop> loops;
  Nanos leap{};
  Nanos leap_after{};
};

DrawnProgram draw_program(unsigned seed) {
  std::mt19937 dice(seed);
  const auto below = [&](Nanos most) { return Nanos{dice() % most.count()}; };
  DrawnProgram program;
  for (std::size_t count = 1 + dice() % 3; program.loops.size() < count;) {
    DrawnLoop& loop = program.loops.emplace_back();
    loop.period = std::array<Nanos, 6>{500us, 1ms, 1ms, 1ms, 2ms, 4ms}[dice() % 6];
    loop.start = below(20ms);
    if (loop.period >= 1ms && dice() % 2 == 0) loop.pulse = loop.period / 10 + below(loop.period * 7 / 10);
    loop.work = below((loop.period - loop.pulse - 2 * kLeeway) * 19 / 20);
    loop.call = static_cast<Call>(dice() % 3);
    loop.overrun = static_cast<Overrun>(dice() % 3);
    for (std::size_t left = dice() % 4; left > 0; --left) {
      const auto sleep = static_cast<int>(dice() % (dice() % 2 == 0 ? 12 : kFaultsEnd / 2 / loop.period));
      loop.stalls[sleep] = below(dice() % 2 == 0 ? loop.period : 8ms);
    }
  }
  if (dice() % 3 == 0) program.leap = 1000s + below(4ms), program.leap_after = below(kFaultsEnd);
  return program;
}

std::string described(const DrawnProgram& program) {
  std::string text = fmt::format("leap {} after {}", program.leap.count(), program.leap_after.count());
  for (const DrawnLoop& loop : program.loops) {
    text += fmt::format("\nperiod {} start {} pulse {} work {} call {} overrun {} stalls",
                        loop.period.count(), loop.start.count(), loop.pulse.count(), loop.work.count(),
                        static_cast<int>(loop.call), static_cast<int>(loop.overrun));
    for (const auto& [sleep, length] : loop.stalls) text += fmt::format(" {}:{}", sleep, length.count());
  }
  return text;
}

// What the report has on the calling thread.
struct Reported {
  std::uint64_t on_time = 0;
  std::uint64_t all = 0;
  bool on_schedule = false;
};

Reported reported() {
  Reported sum;
  for (Tally& tally : ledger()->tallies) {
    if (tally.period == 0 || tally.thread != ::gettid()) continue;
    tally.seen_running = program_now(CLOCK_MONOTONIC);
    sum.on_time += tally.on_time;
    sum.all += tally.on_time + tally.late + tally.untrusted + tally.off_schedule + tally.overdue();
    sum.on_schedule = !tally.has_left();
  }
  return sum;
}

// One loop's quiet time.
struct Record {
  std::vector<Nanos> rises;  // On the reference.
  std::vector<Nanos> falls;
  Reported before;
  Reported after;
  bool was_stepped = false;  // In the quiet time or just before, as when the budget for steps has refilled.
  bool has_shown_order = false;  // It made its first two calls, for deadlines of one period.
};

class LoopPlayer {
 public:
  LoopPlayer(const DrawnLoop& loop, bool alone) : loop_(loop), alone_(alone) {}

  Record play(Nanos began) {
    Record record;
    Nanos gained_before{};
    for (Nanos next = began + loop_.start + loop_.period; next < began + kProgramEnds;) {
      const bool is_quiet = next > began + kQuietBegins;
      if (next < began + kQuietBegins - 150ms) gained_before = gained();
      if (is_quiet && record.rises.empty()) record.before = reported();
      const Nanos rise = next;
      const Nanos rose = wait_until(next);
      if (loop_.overrun == Overrun::kBeginAgain && now() - next > loop_.period) next = now();
      const Nanos fell = loop_.pulse != 0s ? wait_until(next + loop_.pulse) : rose;
      if (sleeps_ == 2) record.has_shown_order = calls_ == 2 && next == rise;
      work(loop_.work);
      if (is_quiet) record.rises.push_back(rose), record.falls.push_back(fell);
      next += loop_.period;
      while (loop_.overrun == Overrun::kSkip && next < now()) next += loop_.period;
    }
    record.after = reported();
    record.was_stepped = abs(gained() - gained_before) > 1us;
    return record;
  }

 private:
  Nanos wait_until(Nanos deadline) {
    work(Nanos{100 + dice_() % 1000});
    const Nanos reading = loop_.call == Call::kAbsolute ? Nanos::zero() : now();
    calls_ += static_cast<int>(reading < deadline);
    if (reading < deadline && alone_) {
      if (deadline > now()) idle(deadline - now() + kKernelLatency);
    } else if (reading < deadline && loop_.call == Call::kRelative) {
      sleep_for(deadline - reading);
    } else if (reading < deadline) {
      sleep_to(deadline);
    }
    EXPECT_GE(program_now(CLOCK_MONOTONIC), deadline.count()) << "a sleep ended early";
    if (const auto stall = loop_.stalls.find(sleeps_++); stall != loop_.stalls.end()) idle(stall->second);
    return truth();
  }

  const DrawnLoop& loop_;
  bool alone_;
  int sleeps_ = 0;
  int calls_ = 0;
  std::minstd_rand dice_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same draws each time.
};

std::vector<Record> records_of(const DrawnProgram& program, std::optional<Nanos> start) {
  std::vector<Record> records(program.loops.size());
  play({.relative_sleeps = true}, [&] {
    idle(start.value_or(0s));
    const Nanos began = now();
    for (std::size_t each = 0; each < records.size(); ++each)
      start_thread([&, each, began] { records[each] = LoopPlayer(program.loops[each], !start).play(began); });
    if (program.leap == 0s) return;
    idle(program.leap_after);
    lose_trust();
    idle(5ms);
    regain_trust(program.leap);
  });
  return records;
}

void expect_same_distances(const DrawnLoop& loop, const Record& alone, const Record& record) {
  const Nanos width = alone.falls.back() - alone.rises.back();
  for (std::size_t pass = 1; pass < record.rises.size(); ++pass) {
    ASSERT_LE(abs(record.rises[pass] - record.rises[pass - 1] - loop.period), kLeeway) << "a period changed";
    ASSERT_LE(abs(record.falls[pass] - record.rises[pass] - width), kLeeway) << "a pulse changed";
  }
}

// Any start must put the same edge on the same ticks, so the two runs need not be compared with each other.
void expect_true_report(const DrawnLoop& loop, const Record& record) {
  const bool fall_is_tick = loop.call == Call::kRelative && 2 * loop.pulse > loop.period;
  const std::vector<Nanos>& ticks = fall_is_tick ? record.falls : record.rises;
  const auto within = [&](Nanos limit) {
    return static_cast<std::uint64_t>(
        std::ranges::count_if(ticks, [&](Nanos time) { return time % loop.period <= limit; }));
  };
  const std::uint64_t on_time = record.after.on_time - record.before.on_time;
  if (!record.after.on_schedule) {
    EXPECT_EQ(on_time, 0U);
    return;
  }
  EXPECT_EQ(within(kLeeway), ticks.size()) << "it is reported on the schedule";
  EXPECT_EQ(on_time, within(10us));
  EXPECT_EQ(record.after.all - record.before.all, ticks.size());
}

TEST(DrawnPrograms, KeepTheirDistancesAndFireOnTheSameTicksOrAreReportedOffThem) {
  unsigned first = 0;
  unsigned count = 20;
  if (const char* const seeds = std::getenv("RUN_SEEDS")) std::istringstream(seeds) >> first >> count;
  for (unsigned seed = first; seed < first + count; ++seed) {
    const DrawnProgram program = draw_program(seed);
    const std::vector<Record> alone = records_of(program, std::nullopt);
    for (const Nanos start : {Nanos{0us}, 1'234'567ns * (1 + seed % 7)}) {
      const std::vector<Record> records = records_of(program, start);
      for (std::size_t each = 0; each < records.size(); ++each) {
        SCOPED_TRACE(
            fmt::format("seed {}, start {}, loop {}: {}", seed, start.count(), each, described(program)));
        // Its calls are then those of another program, whose sleeps come in another order or are fewer.
        const bool is_hidden = program.loops[each].call != Call::kRelative && !records[each].has_shown_order;
        if ((program.loops[each].pulse != 0s && is_hidden) || records[each].was_stepped) continue;
        expect_same_distances(program.loops[each], alone[each], records[each]);
        expect_true_report(program.loops[each], records[each]);
        EXPECT_TRUE(records[each].after.on_schedule || records.size() > 1)
            << "a lone loop is off the schedule";
      }
    }
  }
}

}  // namespace
}  // namespace cotime::run::scripted
