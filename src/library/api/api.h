// What the C API's handle holds, and how its objects are made.
#pragma once

#include <cerrno>
#include <new>
#include <system_error>

#include "clock/page/reader.h"
#include "library/api/segment_cache.h"

struct cotime_clock {
  explicit cotime_clock(const char* path, cotime::Nanos patience = cotime::clock::kPatienceAtOpening,
                        cotime::clock::Role role = cotime::clock::Role::kMemberIfAdmitted)
      : reader(path, patience, role) {}

  cotime::clock::Reader reader;
  cotime::clock::SegmentCache segment_cache;
};

namespace cotime::clock {

// Runs `open`, and returns 0 or the negative errno of what it throws.
template <class Open>
[[nodiscard]] int result_of(Open open) {
  try {
    open();
    return 0;
  } catch (const std::system_error& error) {
    return -error.code().value();
  } catch (const std::bad_alloc&) {
    return -ENOMEM;
  } catch (const std::exception&) {
    return -EINVAL;
  }
}

}  // namespace cotime::clock
