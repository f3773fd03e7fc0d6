#include "library/run/schedule_clock.h"

#include <numeric>
#include <utility>

#include "common/base/time.h"
#include "library/api/api.h"

namespace cotime::run {
namespace {

// Reads that took longer were interrupted.
constexpr std::int64_t kWidestFix = 1000;
constexpr int kTriesForFix = 4;

}  // namespace

int ScheduleClock::open(const Ledger& ledger, bool in_loop) {
  const Schedule& schedule = ledger.schedule;
  const Nanos patience = in_loop ? clock::kPatienceInARead : clock::kPatienceAtOpening;
  int failure = clock::result_of([&] { clock = new cotime_clock(ledger.clock_page.data(), patience); });
  if (failure == 0 && schedule.timescale != COTIME_REFERENCE)
    failure = cotime_cycle_open_on(clock, schedule.timescale, schedule.period, schedule.phase,
                                   schedule.tolerance, schedule.max_error, &cycle);
  if (failure != 0) cotime_close(std::exchange(clock, nullptr));
  return failure;
}

Fix ScheduleClock::fix(const Ledger& ledger, std::int64_t (*kernel_now)()) const {
  const cotime_reading unset{.error_ns = COTIME_UNBOUNDED, .status = COTIME_UNSYNCED};
  Fix best{.now = unset, .reference = unset, .offset = ledger.offset};
  if (clock == nullptr) {
    best.kernel = kernel_now();
    return best;
  }
  std::int64_t width = INT64_MAX;
  for (int tries = 0; tries < kTriesForFix && width > kWidestFix; ++tries) {
    const std::int64_t before = kernel_now();
    cotime_reading reference = cotime_now(clock);
    const cotime_reading now = cycle != nullptr ? cotime_cycle_now(cycle) : reference;
    if (cycle != nullptr) reference.time_ns = std::midpoint(reference.time_ns, cotime_now(clock).time_ns);
    const std::int64_t after = kernel_now();
    if (after - before >= width) continue;
    width = after - before;
    best = {now, reference, before + width / 2, best.offset, now.error_ns <= ledger.schedule.max_error};
  }
  return best;
}

}  // namespace cotime::run
