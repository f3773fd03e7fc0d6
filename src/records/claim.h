// The words by which an agent ties a guest's region to one clock page. Only the agent writes them.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace cotime::records {

// At kClaimOffset in the region. Zeros in a region that no agent has claimed.
struct Claim {
  std::atomic<std::uint64_t> page;     // The page's random identity.
  std::atomic<std::uint64_t> serving;  // The identity of the last page here that had evidence.
  std::atomic<std::uint64_t> boot;     // Names the boot of the guest in which that was.
  std::atomic<std::uint64_t>
      took_over;  // 1 if the agent ended the page of the guest's region before this one.
};

constexpr std::size_t kClaimOffset = 64;

}  // namespace cotime::records
