// What the library opens as a process starts.
#pragma once

#include <optional>

#include "library/run/clock_offset.h"

namespace cotime::run {

// Mapped at the first call, which may come from another library's constructor. Null outside a run: every call
// then passes through, and nothing below may be used.
[[nodiscard]] Ledger* ledger();

// By how much this process's clocks are ahead of the command's.
[[nodiscard]] TimeNamespace ahead_of_command();

[[nodiscard]] inline ClockOffset clock_offset() { return {*ledger(), ahead_of_command().monotonic}; }

// Whether this process is in another PID namespace than the command.
[[nodiscard]] bool has_foreign_ids();

// Sets Tally::thread_has_ended when the calling thread ends.
void note_end_of_thread_in(Tally& tally);

// Whether the library's constructor has run, which opens the clock if it can.
[[nodiscard]] bool has_started();

// If the clock could not be opened, this tries again now and then.
[[nodiscard]] Fix take_fix();

// As cotime_wait_until(), but COTIME_UNTRUSTED also if the clock has been disrupted `since` that reading.
[[nodiscard]] int wait_on_reference(cotime_wait wait, const cotime_reading& since);

// Tells the agent when a loop sleeps. Its tick is `left` away, and is `spare` after the end of its work. The
// thread is woken `advance` before that, or with none as early as wait_on_reference() needs.
void tell_of_sleep(std::int64_t period, std::int64_t left, std::int64_t spare,
                   std::optional<std::int64_t> advance);

[[nodiscard]] unsigned current_cpu();

// Rises in a forked child.
[[nodiscard]] unsigned forks();
// And in its parent.
[[nodiscard]] unsigned forks_either_way();

}  // namespace cotime::run
