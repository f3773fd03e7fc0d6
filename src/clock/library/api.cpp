// The C API over Reader. No exception crosses it.
#include <cotime.h>

#include <bit>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <new>
#include <system_error>

#include "base/default_paths.h"
#include "clock/reader.h"
#include "clock/waiter.h"

using cotime::Int128;
using cotime::Nanos;
using cotime::clock::Stamp;
using cotime::records::Translation;

struct cotime_clock {
  explicit cotime_clock(const char* path) : reader(path) {}

  cotime::clock::Reader reader;
  alignas(64) cotime::clock::SpinMargin margin;  // Waits write it, so it is kept off the reader's lines.
};

namespace {

const char* default_path() {
  const char* const named = ::secure_getenv("COTIME_CLOCK");
  return named != nullptr && *named != '\0' ? named : cotime::kDefaultClockPage;
}

int translate(cotime_clock* clock, const cotime_reading* reading, Nanos Translation::* offset,
              cotime_reading* result) {
  if (clock == nullptr || reading == nullptr || result == nullptr) return -EINVAL;
  const cotime::clock::Entry entry = clock->reader.entry();
  const Translation& translation = entry.translation;
  if (reading->status == COTIME_UNSYNCED || translation.error == cotime::kUnbounded) return -ENODATA;
  if (reading->epoch != entry.course.epoch) return -ESTALE;
  const Int128 age = Int128{reading->time_ns} - cotime::ns(translation.measured_at);
  const Int128 error = Int128{reading->error_ns} + translation.error.count() +
                       (age < 0 ? -age : age) * Translation::kDriftPpm / 1'000'000 + 1;
  const Int128 time = Int128{reading->time_ns} + (translation.*offset).count();
  if (time != static_cast<std::int64_t>(time)) return -ERANGE;
  *result = *reading;
  result->time_ns = static_cast<std::int64_t>(time);
  result->error_ns = static_cast<std::int64_t>(std::min<Int128>(error, COTIME_UNBOUNDED));
  return 0;
}

}  // namespace

int cotime_open(const char* path, cotime_clock** clock) {
  if (clock == nullptr) return -EINVAL;
  *clock = nullptr;
  try {
    *clock = new cotime_clock(path != nullptr ? path : default_path());
    return 0;
  } catch (const std::system_error& error) {
    return -error.code().value();
  } catch (const std::bad_alloc&) {
    return -ENOMEM;
  } catch (const std::exception&) {
    return -EINVAL;
  }
}

void cotime_close(cotime_clock* clock) { delete clock; }

const char* cotime_strerror(int result) {
  switch (result) {
    case -ENOENT:
      return "no clock page: is cotime-guest running?";
    case -EINVAL:
      return "not a clock page, or an invalid argument";
    case -EPROTO:
      return "the clock page has another layout version than this library";
    case -ESTALE:
      return "from an earlier boot or another epoch";
    case -ENODATA:
      return "the host has published no UTC or TAI";
    default:
      const char* const text = result < 0 && result != INT32_MIN ? ::strerrordesc_np(-result) : "no error";
      return text != nullptr ? text : "unknown error";
  }
}

cotime_reading cotime_now(cotime_clock* clock) { return clock->reader.now(); }

int cotime_wait_step(cotime_clock* clock, cotime_wait* wait, cotime_reading* reading) {
  return cotime::clock::wait_step(clock->reader, clock->margin, *wait, *reading);
}

// For callers that do not compile the header.
int(cotime_wait_until)(cotime_clock* clock, int64_t deadline_ns, int64_t tolerance_ns, int64_t max_error_ns,
                       cotime_reading* woke) {
  return cotime_wait_here(clock, deadline_ns, tolerance_ns, max_error_ns, woke);
}

cotime_stamp cotime_stamp_now(cotime_clock* clock) { return clock->reader.stamp(); }

void cotime_convert(cotime_clock* clock, const cotime_stamp* stamps, size_t count, cotime_reading* readings) {
  for (size_t i = 0; i < count; ++i) readings[i] = clock->reader.convert(std::bit_cast<Stamp>(stamps[i]));
}

int cotime_to_utc(cotime_clock* clock, const cotime_reading* reading, cotime_reading* utc) {
  return translate(clock, reading, &Translation::utc_offset, utc);
}

int cotime_to_tai(cotime_clock* clock, const cotime_reading* reading, cotime_reading* tai) {
  return translate(clock, reading, &Translation::tai_offset, tai);
}
