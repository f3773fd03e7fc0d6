// What `cotime run` says of a program's loops.
#pragma once

#include <string>

#include "library/run/ledger.h"

namespace cotime::cli {

// A line for each reason to think that the program is out of phase. Empty if there is none.
[[nodiscard]] std::string run_warnings(const run::Ledger& ledger);

// Whether some loop that still runs is on the schedule, and none has left it.
[[nodiscard]] bool is_on_schedule(const run::Ledger& ledger);

// A line for each loop, and then those. Or all as one line of JSON.
[[nodiscard]] std::string run_report(const run::Ledger& ledger, bool json);

}  // namespace cotime::cli
