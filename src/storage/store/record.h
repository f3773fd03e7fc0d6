// One saved calibration, and its stored form. docs/internals/calibration.md draws the bytes.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/calibration.h"

namespace cotime::store {

// The host's UTC, in microseconds since 1970.
using Date = std::chrono::microseconds;

// What the stored form has room for. Versions stay exact in any reader of JSON.
constexpr std::uint64_t kMaxVersion = std::uint64_t{1} << 53;
constexpr Date kLastDate{(std::int64_t{1} << 56) - 1};

// Fixed-width and free of padding, since it also crosses shared memory.
struct Record {
  std::uint64_t version = 0;  // 0 stands for no record.
  std::uint64_t guest = 0;    // From the agent's identity.
  std::uint64_t region = 0;   // HostInfo::guest_id.
  std::uint64_t host = 0;     // HostInfo::host_id where it was measured.
  Calibration calibration;
  Date drafted{};  // 0 if a release before 0.5.0 made it or passed it on.
  // Until both copies are known to have it, a record is tentative, and ranks just above this date. 0 after.
  Date follows{};

  [[nodiscard]] bool tentative() const { return follows != Date{}; }
  [[nodiscard]] Date standing() const { return tentative() ? follows : drafted; }

  // A record that has lost its date, or has been confirmed, is still the same record.
  friend bool operator==(const Record& one, const Record& other) {
    return one.version == other.version && one.guest == other.guest && one.region == other.region &&
           one.host == other.host && one.calibration == other.calibration;
  }
};

// Equal in their dates too. A copy that lacks only a date must still be given it.
[[nodiscard]] inline bool identical(const Record& one, const Record& other) {
  return one == other && one.drafted == other.drafted && one.follows == other.follows;
}

// False for no record, and for values that no agent would write.
[[nodiscard]] bool plausible(const Record& record);

[[nodiscard]] std::string encode(const Record& record);

// Empty unless the bytes are whole and the record is plausible.
[[nodiscard]] std::optional<Record> decode(std::string_view bytes);

// All that are whole among any bytes.
[[nodiscard]] std::vector<Record> records_among(std::string_view bytes);

}  // namespace cotime::store
