// One consistent look at all that a clock's readers share. The library and the agent both take it. It makes
// no system call, and waits for nobody.
#pragma once

#include <atomic>
#include <cstdint>

#include "clock/page/page.h"
#include "common/platform/counter.h"

namespace cotime::clock {

// Where the files are mapped.
struct Shared {
  Page* page = nullptr;
  Ceiling* ceiling = nullptr;
  const records::HostStatus* status = nullptr;  // Null if its device was absent at the opening.
  const records::VmclockPage* vmclock = nullptr;
  platform::Counter counter{0};
  const std::atomic<bool>* lost = nullptr;  // Set once one of the files is known to be.
  bool member = false;                      // The ceiling is mapped writable.
  bool counts_marks = false;                // Every view has them. Only the agent needs that.
  Latest* latest = nullptr;
  const Trails* trails = nullptr;
};

struct ClockSnapshot {
  Terms terms;    // Those of an unset clock, if the page has been destroyed.
  Cover ceiling;  // A member's covers the verdict. Zeros if it does not fit the page.
  View view;
  Verdict verdict;
  bool ended = false;  // The files are lost. The verdict is then held, and nothing has been written.
};

// A member raises or holds the ceiling as the verdict asks. It tries again only if somebody else has got on.
void take_snapshot(const Shared& shared, ClockSnapshot& seen);

// The dates of the markers are fetched only if the signal is not the one in `known`.
[[nodiscard]] View view_of(const Shared& shared, const Markers& known);
// If a marker in the `view` has no date for these `terms`.
void add_trail(const Shared& shared, const Terms& terms, View& view);

}  // namespace cotime::clock
