// Whoever can write a mapped file can also cut it short, and the next touch of a lost page raises SIGBUS.
#pragma once

#include <cstdint>

namespace cotime::platform {

// From now on, a lost page turns into private zeros in this process, until Mapping::restore().
void survive_lost_pages();

// How often that has happened.
[[nodiscard]] std::uint64_t lost_pages();

}  // namespace cotime::platform
