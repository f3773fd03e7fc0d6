// An axis as docs/guide/cell.md opens it, which stamps four samples after each tick. It is bench/cell's axis,
// but for its judge: every tick and translation is checked against the kernel's own system clock.
//
//   c++ -std=c++20 -O2 -I include -I bench experiments/cell_machines/axis.cpp -L PREFIX/lib -lcotime -o axis
//   axis CLOCK tai|utc       utc is for a rehearsal, on a machine whose kernel has no TAI offset
//
// It prints JSON: a line for each second, for each end of a lost stretch, and for each broken promise.
// A cycle is lost if its tick is not trusted, or if one of its stamps is not SYNCED on the timescale.
#include <array>
#include <chrono>
#include <string>
#include <thread>
#include <utility>

#include "visit.h"

namespace {

using cotime::bench::Bracketed;
using cotime::bench::reference_ns;
using cotime::bench::untruth;

constexpr std::int64_t kSecondNs = 1'000'000'000, kPeriodNs = 1'000'000, kToleranceNs = 50'000;
constexpr std::int64_t kMaxErrorNs = 1000;
constexpr std::size_t kStamps = 4;

std::int64_t read_ns(clockid_t id) {
  timespec now{};
  clock_gettime(id, &now);
  return now.tv_sec * kSecondNs + now.tv_nsec;
}

void print(const char* what, std::initializer_list<std::pair<const char*, std::int64_t>> fields) {
  std::printf("{\"what\":\"%s\",\"at\":%.6f", what, static_cast<double>(read_ns(CLOCK_REALTIME)) / 1e9);
  for (const auto& [name, value] : fields) std::printf(",\"%s\":%" PRId64, name, value);
  std::puts("}");
  std::fflush(stdout);
}

void report(const char* promise, const Bracketed& seen) {
  print(promise, {{"time_ns", seen.reading.time_ns},
                  {"bound_ns", seen.reading.error_ns},
                  {"before_ns", seen.before},
                  {"after_ns", seen.after}});
}

struct Tally {
  std::int64_t cycles = 0, lost = 0, untrusted = 0, late = 0, missed = 0, translations = 0;
  std::int64_t longest_gap_ns = 0;
  std::int64_t widest_bound_ns = 0, worst_error_ns = 0;  // Of SYNCED translations.
};

class Axis {
 public:
  Axis(cotime_clock* clock, cotime_cycle* cycle, bool on_tai)
      : clock_(clock),
        cycle_(cycle),
        system_(on_tai ? CLOCK_TAI : CLOCK_REALTIME),
        translate_(on_tai ? cotime_to_tai_many : cotime_to_utc_many) {}

  void run_cycle() {
    const bool fired = fire();
    const bool whole = stamp() && fired;
    const std::int64_t now = reference_ns();
    const std::int64_t gap_ns = now - std::exchange(last_cycle_ns_, now);
    if (whole && !std::exchange(has_begun_, true)) print("first", {});
    if (has_begun_) count(fired, whole, gap_ns);
    if (std::exchange(second_, now / kSecondNs) != now / kSecondNs) print_second();
  }

 private:
  bool fire() {
    cotime_tick tick{};
    const std::int64_t before = reference_ns();
    const int outcome = cotime_cycle_wait(cycle_, &tick);
    const Bracketed fired{tick.deadline_ns, tick.woke, read_ns(system_)};
    const Bracketed woke{before, tick.woke, reference_ns()};
    tally_.missed += static_cast<std::int64_t>(tick.missed);
    if (outcome != COTIME_ON_TIME && outcome != COTIME_LATE) return false;
    tally_.late += outcome == COTIME_LATE;
    if (untruth(woke) != nullptr) report("wrong_reading", woke);
    if (fired.after < tick.deadline_ns - kMaxErrorNs) report("wrong_early_tick", fired);
    if (tick.deadline_ns <= std::exchange(last_deadline_ns_, tick.deadline_ns)) report("wrong_order", fired);
    return tick.woke.status == COTIME_SYNCED;
  }

  // True if all are SYNCED on the timescale.
  bool stamp() {
    std::array<cotime_stamp, kStamps> stamps{};
    std::array<std::int64_t, kStamps + 1> between{read_ns(system_)};
    for (std::size_t i = 0; i < kStamps; ++i) {
      stamps[i] = cotime_stamp_now(clock_);
      between[i + 1] = read_ns(system_);
    }
    cotime_convert(clock_, stamps.data(), kStamps, readings_.data());
    translate_(clock_, readings_.data(), kStamps, translated_.data());  // One that fails comes out UNSYNCED.
    bool synced = true;
    for (std::size_t i = 0; i < kStamps; ++i) {
      const Bracketed seen{between[i], translated_[i], between[i + 1]};
      if (untruth(seen) != nullptr) report("wrong_translation", seen);
      tally_.translations += seen.reading.error_ns != COTIME_UNBOUNDED;
      synced = synced && seen.reading.status == COTIME_SYNCED;
      if (seen.reading.status != COTIME_SYNCED) continue;
      tally_.widest_bound_ns = std::max(tally_.widest_bound_ns, seen.reading.error_ns);
      tally_.worst_error_ns = std::max(
          {tally_.worst_error_ns, seen.before - seen.reading.time_ns, seen.reading.time_ns - seen.after});
    }
    return synced;
  }

  void count(bool fired, bool whole, std::int64_t gap_ns) {
    ++tally_.cycles;
    tally_.lost += !whole;
    tally_.untrusted += !fired;
    tally_.longest_gap_ns = std::max(tally_.longest_gap_ns, gap_ns);
    stretch_ += !whole;
    if (std::exchange(was_whole_, whole) == whole) return;
    if (whole) return print("back", {{"lost", std::exchange(stretch_, 0)}});
    print("lost", {{"gap_ns", gap_ns},
                   {"tick_trusted", fired},
                   {"bound_ns", readings_.back().error_ns},
                   {"translated_bound_ns", translated_.back().error_ns},
                   {"limit", standing().limit},
                   {"age_ns", standing().age_ns}});
  }

  [[nodiscard]] cotime_standing standing() const {
    cotime_standing host{};
    cotime_host_standing(clock_, &host);
    return host;
  }

  void print_second() {
    const Tally t = std::exchange(tally_, {});
    const cotime_standing host = standing();
    const std::int64_t before = reference_ns(), system = read_ns(system_), after = reference_ns();
    print("second", {{"cycles", t.cycles},
                     {"lost", t.lost},
                     {"untrusted", t.untrusted},
                     {"late", t.late},
                     {"missed", t.missed},
                     {"translations", t.translations},
                     {"longest_gap_ns", t.longest_gap_ns},
                     {"widest_bound_ns", t.widest_bound_ns},
                     {"worst_error_ns", t.worst_error_ns},
                     {"raw_ns", (before + after) / 2},
                     {"system_ns", system},
                     {"bracket_ns", after - before},
                     {"source", host.source.state},
                     {"limit", host.limit},
                     {"steps", host.steps},
                     {"breaches", host.breaches},
                     {"utc_dropouts", host.utc_dropouts}});
  }

  cotime_clock* clock_;
  cotime_cycle* cycle_;
  clockid_t system_;
  decltype(&cotime_to_tai_many) translate_;
  Tally tally_;
  std::int64_t last_deadline_ns_ = 0, last_cycle_ns_ = reference_ns(), second_ = 0, stretch_ = 0;
  bool has_begun_ = false, was_whole_ = true;
  std::array<cotime_reading, kStamps> readings_{}, translated_{};
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return std::fputs("usage: axis CLOCK tai|utc\n", stderr), 2;
  const bool on_tai = std::string(argv[2]) == "tai";
  print("start", {});
  cotime_clock* clock = nullptr;
  while (cotime_open(argv[1], &clock) != 0) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  cotime_cycle* cycle = nullptr;
  if (const int failure = cotime_cycle_open_on(clock, on_tai ? COTIME_TAI : COTIME_UTC, kPeriodNs, 0,
                                               kToleranceNs, kMaxErrorNs, &cycle))
    return std::fprintf(stderr, "axis: %s\n", cotime_strerror(failure)), 1;
  for (Axis axis(clock, cycle, on_tai);;) axis.run_cycle();
}
