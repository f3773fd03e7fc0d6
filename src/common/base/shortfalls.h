// What this program needs for some feature, and has had to do without. Whoever meets such a failure and
// carries on notes it here. The program's log and `cotime doctor` then name it (monitor/shortfalls.h).
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace cotime {

// Each is a bit in the regions, so a new one goes at the end.
enum class Shortfall : std::uint8_t {
  kRestartableSequences,
  kTimer,
  kReadersSocket,
  kControlSocket,
  kRegions,
  kScheduling,
  kPin,
  kSupervisor,
  kClockSource,
  kSystemClock,
  kCalibration,
  kEventLog,
  kMetrics,
  kMembers,
  kMemoryLock,
  kPriorityLimit,
  kPriorityCgroup,
};
constexpr std::size_t kShortfalls = static_cast<std::size_t>(Shortfall::kPriorityCgroup) + 1;

// A caller passes this in place of an errno if it has logged the reason itself.
constexpr int kAlreadyLogged = -1;

inline std::array<std::atomic<int>, kShortfalls> shortfall_errors{};

// `error` is an errno, or 0 once it works again. One atomic store, so a timing thread may call it.
inline void note_shortfall(Shortfall shortfall, int error) {
  shortfall_errors[static_cast<std::size_t>(shortfall)].store(error, std::memory_order_relaxed);
}

// A bit for each that stands.
[[nodiscard]] inline std::uint64_t shortfall_bits() {
  std::uint64_t bits = 0;
  for (std::size_t i = 0; i < kShortfalls; ++i)
    bits |= std::uint64_t{shortfall_errors[i].load(std::memory_order_relaxed) != 0} << i;
  return bits;
}

}  // namespace cotime
