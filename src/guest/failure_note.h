// Keeps the record of failed assumptions in the state folder too, for an agent that finds the clock page
// lost. The file is absent while nothing has failed in this boot.
#pragma once

#include <memory>

#include "guest/service.h"
#include "sync/assumptions.h"

namespace cotime::guest {

[[nodiscard]] std::unique_ptr<Service> start_failure_note(const ServiceContext& context);

// If the note is damaged, or the disk takes over half a second, a shared oscillator counts as refuted.
[[nodiscard]] sync::FailureRecord noted_failures(const Options& options);

}  // namespace cotime::guest
