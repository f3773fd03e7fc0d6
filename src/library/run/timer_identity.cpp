#include "library/run/timer_identity.h"

#include <unistd.h>

#include <array>

#include "library/run/clock_offset.h"

namespace cotime::run {
namespace {

// Timers whose numbers are a multiple of this apart share a slot, and the earlier number becomes unknown.
constexpr int kSlots = 16381;

constinit std::array<std::atomic<TimerNumber>, kSlots> slots;
constinit std::atomic<std::int64_t> slots_used;
constinit std::atomic<std::uint32_t> identities;
constinit std::atomic<pid_t> owner;

}  // namespace

void claim_identities() { owner = ::getpid(); }

bool owns_identities() { return owner == ::getpid(); }

Identity new_identity() {
  claim_identities();
  return Identity{identities.fetch_add(2) + 1};  // Odd, even once it has wrapped.
}

Identity identity_of(int file) {
  const TimerNumber found = file >= 0 ? slots[file % kSlots].load() : TimerNumber{};
  return found.file == file ? found.identity : Identity::kUnknown;
}

void set_identity(int file, Identity identity) {
  raise_to(slots_used, file % kSlots + 1);
  slots[file % kSlots] = {file, identity};
}

std::span<const std::atomic<TimerNumber>> timer_numbers() { return std::span(slots).first(slots_used); }

}  // namespace cotime::run
