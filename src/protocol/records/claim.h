// The words by which an agent ties a guest's region to one clock page. The agent writes them.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace cotime::records {

// At kClaimOffset in the region. Zeros in a region that no agent has claimed.
struct Claim {
  // In `page`, from whoever regrew or mended the file. No page has this identity, since theirs are odd.
  static constexpr std::uint64_t kCutShort = 2;

  std::atomic<std::uint64_t> page;     // The page's random identity.
  std::atomic<std::uint64_t> serving;  // Only an agent with no ceiling uses it.
  std::atomic<std::uint64_t> boot;     // Names the boot of the guest in which a page here was last set.
  // This file's own number, if the agent ended the page of the region before it. A copy has another.
  std::atomic<std::uint64_t> took_over;
  std::atomic<std::uint64_t> container;  // Names that of the agent which wrote `boot`.
  // This file's own number, if no other has had its name since the host's boot.
  std::atomic<std::uint64_t> first_of_its_name;
  std::atomic<std::uint64_t> bare_boot;  // As `boot`, but whatever the page's path.
  // The daemon copies `page` here when it serves a voided region again. That page is then lost.
  std::atomic<std::uint64_t> put_back;
};
static_assert(sizeof(Claim) == 64);

constexpr std::size_t kClaimOffset = 64;

}  // namespace cotime::records
