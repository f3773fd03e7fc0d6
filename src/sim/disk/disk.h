// A faulty disk under the calibration store.
//
// Inside the daemon or an agent, install() puts a layer under SQLite. It delays and fails operations, and
// keeps a copy of each file as it was last flushed. From outside, the other functions act on a state folder.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>

namespace cotime::sim::disk {

constexpr std::chrono::seconds kSlowFlush{2};

enum class Operation : std::uint8_t { kRead, kWrite, kTruncate, kFlush };

struct Faults {
  bool slow = false;   // A flush takes kSlowFlush.
  bool full = false;   // A write fails with ENOSPC.
  bool error = false;  // Everything fails with EIO.
};

// Whether these faults delay or fail that operation.
[[nodiscard]] constexpr bool lands(const Faults& faults, Operation operation) {
  return faults.error || (faults.full && operation == Operation::kWrite) ||
         (faults.slow && operation == Operation::kFlush);
}

// Asked before each operation on the store's files, on the store's own thread.
using Schedule = std::function<Faults(Operation, const std::filesystem::path& file)>;

// Call it before the store is first opened, and in every process whose power may be cut. A later call
// replaces the schedule.
void install(Schedule schedule);

// Drops what was not flushed. The folder's program must be dead. With `kept_share`, that share of the
// unflushed sectors had reached the disk anyway. True if anything was dropped.
bool lose_power(const std::filesystem::path& state, double kept_share = 0, std::uint64_t seed = 0);

// These may strike while the program runs. Each is true if there was something to damage.
bool wipe(const std::filesystem::path& state);
bool truncate(const std::filesystem::path& state, std::uint64_t seed);  // Each file, at a random length.
bool flip_bit(const std::filesystem::path& state, std::uint64_t seed);  // In the last record written.
bool roll_back(const std::filesystem::path& state);  // To its first commit, or before if that is the last.
bool clone(const std::filesystem::path& state, const std::filesystem::path& from);
bool clone_rows(const std::filesystem::path& state);  // For the host: each guest gets the next one's record.

}  // namespace cotime::sim::disk
