// The C API's calls that wait for one deadline.
#include <cotime.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>

#include "library/api/api.h"
#include "library/api/sleeper.h"

namespace {

using cotime::Int128;
using cotime::Nanos;
using cotime::clock::Punctuality;

// What cotime_wait::opaque holds.
struct WaitNotes {
  cotime::clock::Approach approach;
  std::uint64_t epoch;
  std::uint32_t disruptions;
  std::uint32_t begun;
};

}  // namespace

int cotime_wait_step(cotime_clock* clock, cotime_wait* wait, cotime_reading* reading) {
  cotime::clock::Reader& reader = clock->reader;
  auto notes = std::bit_cast<WaitNotes>(wait->opaque);
  if (notes.begun == 0) notes = {.epoch = reading->epoch, .disruptions = reading->disruptions, .begun = 1};

  int result = COTIME_WAITING;
  const auto next_sleep = [&] {
    const Int128 left = Int128{wait->deadline_ns} - reading->time_ns;
    if (reading->disruptions != notes.disruptions || reading->epoch != notes.epoch ||
        !trusts(reader, *reading, wait->max_error_ns)) {
      result = COTIME_UNTRUSTED;
    } else if (left <= 0) {
      result = -left <= wait->tolerance_ns ? COTIME_ON_TIME : COTIME_LATE;
      notes.approach.end(Nanos{std::min<Int128>(-left, INT64_MAX)});
    } else {
      return notes.approach.next_sleep(reader, Nanos{std::min<Int128>(left, INT64_MAX)}, Punctuality::kExact);
    }
    return Nanos::zero();
  };
  const Nanos span = next_sleep();
  if (span != Nanos::zero() &&
      !sleep_in_slices(reader, span, [&] { return *reading = reader.now(), next_sleep(); })) {
    *reading = reader.now();
    result = -EINTR;
  }
  std::memcpy(wait->opaque, &notes, sizeof notes);
  return result;
}

void cotime_interrupt_on(int fd) { cotime::clock::interrupt_on(fd); }

// For callers that do not compile the header.
int(cotime_wait_until)(cotime_clock* clock, int64_t deadline_ns, int64_t tolerance_ns, int64_t max_error_ns,
                       cotime_reading* woke) {
  return cotime_wait_here(clock, deadline_ns, tolerance_ns, max_error_ns, woke);
}
