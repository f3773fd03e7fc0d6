// Takes one consistent snapshot of all that a clock's readers share. The library and the agent both use it.
// It makes no system call, and waits for nobody.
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
  bool counts_marks = false;                // Every view gets the count of marks. Only the agent needs that.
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

// Fills in `seen`. A member also raises or holds the ceiling, as the verdict asks. It tries again only if
// another thread has made progress meanwhile.
void take_snapshot(const Shared& shared, ClockSnapshot& seen);

// Reads the counter and the markers. It fetches the markers' dates only if the signal differs from the one in
// `known`.
[[nodiscard]] View view_of(const Shared& shared, const Markers& known);
// Adds the observers' highest trail to the `view`, if a marker in it has no date for these `terms`.
void add_trail(const Shared& shared, const Terms& terms, View& view);

}  // namespace cotime::clock
