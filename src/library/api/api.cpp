// The C API over Reader. No exception crosses it.
#include <cotime.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "common/base/default_paths.h"
#include "library/api/api.h"

// Programs built on earlier headers have these on their stacks.
static_assert(sizeof(cotime_reading) == 32 && sizeof(cotime_wait) == 56 && sizeof(cotime_stamp) == 32);

using cotime::clock::Role;

namespace {

int open_clock(const char* path, Role role, cotime_clock** clock) {
  if (clock == nullptr) return -EINVAL;
  *clock = nullptr;
  const cotime::clock::Unobtrusive unobtrusive;
  return cotime::clock::result_of([&] {
    *clock = new cotime_clock(path != nullptr ? path : cotime::chosen_clock_page(),
                              cotime::clock::kPatienceAtOpening, role);
  });
}

}  // namespace

int cotime_open(const char* path, cotime_clock** clock) {
  return open_clock(path, Role::kMemberIfAdmitted, clock);
}

int cotime_open_observer(const char* path, cotime_clock** clock) {
  return open_clock(path, Role::kObserver, clock);
}

void cotime_close(cotime_clock* clock) { delete clock; }

const char* cotime_strerror(int result) {
  switch (result) {
    case -ENOENT:
      return "no clock page: is cotime-guest running?";
    case -EINVAL:
      return "not a clock page, or an invalid argument";
    case -EPROTO:
      return "the clock page has another layout version than this library: upgrade the library or the agent, "
             "whichever is older";
    case -ENODEV:
      return "the guest's region or vmclock device is gone, closed to this user or hidden from this process, "
             "and no agent is there to lend it";
    case -EAGAIN:
      return "the limit on locked memory is reached: a handle needs 64 KiB more (ulimit -l, LimitMEMLOCK)";
    case -ENOMEM:
      return "out of memory, or the limit on locked memory is reached (ulimit -l, LimitMEMLOCK)";
    case -ESTALE:
      return "from an earlier boot or another epoch";
    case -ENODATA:
      return "no UTC or TAI: the guest is UNSYNCED, or the host has published none or has no TAI offset";
    default:
      const char* const text = result < 0 && result != INT32_MIN ? ::strerrordesc_np(-result) : "no error";
      return text != nullptr ? text : "unknown error";
  }
}

cotime_reading cotime_now(cotime_clock* clock) { return clock->reader.now(); }

int cotime_is_member(cotime_clock* clock) { return clock->reader.is_member() ? 1 : 0; }

int64_t cotime_synced_until(cotime_clock* clock) { return cotime::ns(clock->reader.outlook().synced_until); }

cotime_stamp cotime_stamp_now(cotime_clock* clock) { return clock->reader.stamp(); }

void cotime_convert(cotime_clock* clock, const cotime_stamp* stamps, size_t count, cotime_reading* readings) {
  clock->reader.convert({stamps, count}, readings);
}
