// What the library opens as a process starts.
#pragma once

#include "run/pace.h"

namespace cotime::run {

// Mapped at the first call, which may come from another library's constructor. Null outside a run: every call
// then passes through, and nothing below may be used.
[[nodiscard]] Ledger* ledger();

// By how much this process's clocks are ahead of the command's.
[[nodiscard]] TimeNamespace ahead_of_command();

[[nodiscard]] inline Pace pace() { return {*ledger(), ahead_of_command().monotonic}; }

// Whether the library's constructor has run, which opens the clock if it can.
[[nodiscard]] bool has_started();
[[nodiscard]] const ScheduleClock& schedule_clock();

// If the clock could not be opened, this tries again now and then.
[[nodiscard]] Fix take_fix();

// Rises in a forked child.
[[nodiscard]] unsigned forks();
// And in its parent.
[[nodiscard]] unsigned forks_either_way();

}  // namespace cotime::run
