// How many guests a host had, and when. The manual calls this the roll, which is also its file's name. It is
// stored like a guest's record.
//
// No guest's own files can show that another's are missing. So a verdict on all guests holds only where the
// logs have as many as the guest count, whatever a disk refused, a restore took back or an operator deleted.
#pragma once

#include <cstddef>
#include <filesystem>
#include <vector>

#include "storage/events/record.h"

namespace cotime::events {

[[nodiscard]] std::filesystem::path guest_count_file(const std::filesystem::path& logs);

// A sample which says that so many guests were on the host in some part of that period. The date at which the
// host `booted` tells the passes of the system clock apart.
[[nodiscard]] GuestSample count_sample(const Period& period, std::size_t guests,
                                       Nanos booted = utc_now() - read_clock(CLOCK_BOOTTIME));

// The same for a period that starts at unchanged_since(), which may be a date from before a step.
[[nodiscard]] GuestSample count_sample_by_folder(const Period& period, std::size_t guests,
                                                 Nanos booted = utc_now() - read_clock(CLOCK_BOOTTIME));

// The time since which no region has come or gone, whether or not a daemon ran. Ask after counting the
// regions.
[[nodiscard]] Nanos unchanged_since(const std::filesystem::path& regions);

// The parts of `window` in which the host may have had more guests than those whose `stays` are given. The
// time `before_counts` is that of a release which kept none, and counts only until the guest count begins.
[[nodiscard]] Periods with_unknown_guests(const std::vector<Stretch>& guest_count,
                                          const std::vector<Periods>& stays, const Periods& before_counts,
                                          const Period& window);

}  // namespace cotime::events
