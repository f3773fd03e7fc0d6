// Fits what the host has learned of a guest into that guest's log. No I/O and no clock.
//
// The agent's account of a dropout takes the place of what the host presumed. A dropout ends when its guest
// leaves, and the stop follows as a repeat of the same number. If that boot comes back, as after a save, its
// account takes the place of both.
#pragma once

#include <span>
#include <vector>

#include "storage/events/watch.h"

namespace cotime::events {

// The lines to append to `lines`, the end of the log. Facts that it already has give none, so a daemon may
// try again whatever it, or the one before it, may have failed to write.
[[nodiscard]] std::vector<Incident> lines_for(std::span<const Fact> facts, const std::vector<Incident>& lines,
                                              const Periods& proved = {});

// When the last of the `proved` times ends, if that is well inside the period.
[[nodiscard]] std::optional<Nanos> last_proof_in(const Periods& proved, const Period& period);

}  // namespace cotime::events
