#include "tools/cli/run_report.h"

#include <cotime.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

std::string cause_of_leaving(std::uint64_t overdue) {
  return overdue == 0
             ? "; it has LEFT the schedule"
             : fmt::format("; it has LEFT the schedule, and waited for none of the last {}", overdue);
}

}  // namespace

std::string run_warnings(const run::Ledger& ledger) {
  std::string text;
  if (const std::int64_t period = ledger.unfit_period) {
    text = fmt::format("cotime run: a loop with a period of {} ns is NOT on the schedule: {}\n", period,
                       ledger.schedule.fits(period)
                           ? "its timer is set by the calendar, or is one too many"
                           : fmt::format("that is no multiple or fraction of {} ns", ledger.schedule.period));
  }
  if (const std::int64_t period = ledger.relative_period) {
    text += fmt::format(
        "cotime run: a loop with a period of {} is NOT on the schedule: it sleeps for its deadline less now. "
        "--relative-sleeps would put it there\n",
        span_text(period));
  }
  if (const std::int64_t period = ledger.steered_period) {
    text += fmt::format(
        "cotime run: a loop with a period of about {} is NOT on the schedule: its period is not steady, as "
        "when it follows another clock. So it is left alone, and the program's clock is not stepped\n",
        span_text(period));
    if (ledger.loops <= 1) return text;  // That is the whole cause.
  }
  if (ledger.loops == 0) {
    if (ledger.relative_period != 0) return text;
    text +=
        "cotime run: no thread has locked to the schedule. That takes an absolute clock_nanosleep on "
        "CLOCK_MONOTONIC or a periodic timerfd, in a program that is not static, setuid or written in Go\n";
  } else if (std::ranges::all_of(ledger.tallies,
                                 [](const run::Tally& tally) { return tally.on_time == 0; })) {
    text += fmt::format(
        "cotime run: no tick has been on time. That takes a free CPU, and a clock within --max-error{}\n",
        ledger.schedule.timescale == COTIME_REFERENCE
            ? ""
            : ", which UTC and TAI are only with the host's steering_limit_ppm");
  }
  return text;
}

bool is_on_schedule(const run::Ledger& ledger) {
  bool has_any = false;
  for (const run::Tally& tally : ledger.tallies) {
    if (tally.period == 0 || tally.has_ended.get()) continue;
    if (tally.has_left()) return false;
    has_any = has_any || tally.kept_until != 0;
  }
  return has_any;
}

std::string run_report(const run::Ledger& ledger, bool json) {
  auto loops = nlohmann::json::array();
  std::string text;
  for (const run::Tally& tally : ledger.tallies) {
    const std::int64_t period = tally.period.load(std::memory_order_acquire);
    if (period == 0) continue;
    const bool pooled = &tally == &ledger.tallies.back() && ledger.loops > ledger.tallies.size();
    const std::string name =
        printable(pooled ? "all later loops"
                         : std::string(tally.name.data(), ::strnlen(tally.name.data(), tally.name.size())));
    const std::uint64_t on_time = tally.on_time;
    const std::uint64_t overdue = tally.overdue();
    const std::uint64_t late = tally.late + overdue;
    const bool has_left = tally.has_left();
    const std::uint64_t untrusted = tally.untrusted;
    const std::uint64_t off = tally.off_schedule;
    loops.push_back({{"name", name},
                     {"pid", tally.process},
                     {"tid", tally.thread},
                     {"period_ns", period},
                     {"on_time", on_time},
                     {"late", late},
                     {"untrusted", untrusted},
                     {"off_schedule", off},
                     {"overdue", overdue},
                     {"left_schedule", has_left},
                     {"ended", tally.has_ended.get()}});
    text += fmt::format(
        "cotime run: {} (thread {}), every {}: {} of {} ticks on time, {} late, {} untrusted{}{}\n", name,
        tally.thread, span_text(period), on_time, on_time + late + untrusted, late, untrusted,
        off == 0 ? "" : fmt::format("; {} other waits were off the schedule", off),
        has_left ? cause_of_leaving(overdue) : "");
  }
  const std::uint64_t signals = ledger.signals;
  if (signals != 0) {
    text += fmt::format("cotime run: the clock was not trusted, so the program was sent signal {}, {}\n",
                        ledger.schedule.untrusted_signal,
                        signals == 1 ? "once" : fmt::format("{} times", signals));
  }
  if (!json) return text + run_warnings(ledger);
  const nlohmann::json report{{"loops", loops},
                              {"on_schedule", is_on_schedule(ledger)},
                              {"unfit_period_ns", ledger.unfit_period.load()},
                              {"steered_period_ns", ledger.steered_period.load()},
                              {"relative_period_ns", ledger.relative_period.load()},
                              {"signals", signals}};
  return report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace cotime::cli
