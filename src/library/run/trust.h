// The signal of `--on-untrusted`. A process sends it to itself before a loop fires on a clock that has lost
// its trust. The command sends it to one that is not polling, as between the expiries of a timer.
#pragma once

#include "library/run/clock_offset.h"

namespace cotime::run {

// As a program starts. `words` is the value of kLedgerVariable.
void prepare_notice(const char* words);

// Makes this a process that has a loop, if it is none yet.
void enrol_for_notice(std::uint64_t loop);

struct TrustPoll {
  Fix fix;
  bool interrupted;  // The signal was sent, and the calling thread has run its handler.
};

// Takes a fix. Sends one signal for each loss of trust, however many of the process's loops see it.
[[nodiscard]] TrustPoll poll_trust();

// Whether that signal, were it handled by this thread, would end a blocked read.
[[nodiscard]] bool notice_ends_reads();

}  // namespace cotime::run
