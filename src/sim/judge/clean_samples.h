// When a scenario leaves a guest no exchange from which 1 us could be proved.
#pragma once

#include <vector>

#include "sim/scenario/scenario.h"

namespace cotime::sim {

[[nodiscard]] std::vector<Span> spans_without_clean_samples(const Scenario& scenario, std::size_t guest,
                                                            bool is_virtual);

// The least error that an estimate must risk: half the hidden delay, beyond the declared floors, that every
// message suffers on the guest's best path.
[[nodiscard]] Nanos hidden_error_at(const Scenario& scenario, std::size_t guest, Nanos time);

// Whether a declared floor is above the hidden delay that the scenario gives every message in its direction.
[[nodiscard]] bool floor_exceeds_delay(const Scenario& scenario, std::size_t guest, Nanos time);

}  // namespace cotime::sim
