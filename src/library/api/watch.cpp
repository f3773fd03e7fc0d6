// A timer for event loops, set to ring before SYNCED would end. It needs only the public calls.
#include <cotime.h>

#include <algorithm>
#include <cerrno>

#include "library/api/api.h"
#include "library/api/timer.h"

struct cotime_watch {
  cotime_clock* clock;
  int64_t notice_ns;
  int64_t interval_ns;
  cotime_reading last;
  cotime::clock::Timer timer;
};

namespace {

// The timer runs on the system clock, which a time daemon may slow by a tenth. So it is set for that much
// less, and set again for what is then left.
int64_t with_margin(int64_t span_ns) { return span_ns - span_ns / 8; }

}  // namespace

int cotime_watch_open(cotime_clock* clock, int64_t notice_ns, int64_t interval_ns, cotime_watch** watch) {
  if (watch == nullptr) return -EINVAL;
  *watch = nullptr;
  if (clock == nullptr || notice_ns < 0 || interval_ns <= 0) return -EINVAL;
  const int failure = cotime::clock::result_of([&] {
    *watch = new cotime_watch{clock, notice_ns, interval_ns, cotime_now(clock), cotime::clock::Timer{}};
  });
  return failure < 0 ? failure : (*watch)->timer.set({});
}

void cotime_watch_close(cotime_watch* watch) { delete watch; }

int cotime_watch_fd(const cotime_watch* watch) {
  return watch != nullptr ? watch->timer.descriptor() : -EINVAL;
}

int cotime_watch_check(cotime_watch* watch, cotime_reading* reading, int64_t* synced_until_ns) {
  if (watch == nullptr) return -EINVAL;
  // In this order, so that a disruption between the two shows in the reading.
  int64_t until = cotime_synced_until(watch->clock);
  const cotime_reading now = cotime_now(watch->clock);
  const cotime_reading last = watch->last;
  const bool disrupted =
      last.status != COTIME_UNSYNCED && (now.disruptions != last.disruptions || now.epoch != last.epoch);
  if (now.status != COTIME_SYNCED || disrupted || until < now.time_ns) until = 0;

  int reason = disrupted ? COTIME_WATCH_DISRUPTED : COTIME_WATCH_NOT_SYNCED;
  int64_t next = cotime::clock::kRecoveryPollPeriod.count();
  if (until != 0) {
    const int64_t left = until - now.time_ns;
    reason = left > watch->notice_ns ? COTIME_WATCH_STEADY : COTIME_WATCH_ENDING;
    next = with_margin(reason == COTIME_WATCH_STEADY ? left - watch->notice_ns : left);
  }
  next = std::min(next, watch->interval_ns);
  // The news of a disruption must not put off that of an end which is near.
  if (const int failure = watch->timer.set(cotime::Nanos{disrupted ? 0 : next}); failure < 0) return failure;
  watch->last = now;
  if (reading != nullptr) *reading = now;
  if (synced_until_ns != nullptr) *synced_until_ns = until;
  return reason;
}
