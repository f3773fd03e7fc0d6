// One saved calibration, and its stored form. docs/calibration.md draws the bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/calibration.h"

namespace cotime::store {

// Fixed-width and free of padding, since it also crosses shared memory.
struct Record {
  std::uint64_t version = 0;  // 0 stands for no record.
  std::uint64_t guest = 0;    // From the agent's identity.
  std::uint64_t region = 0;   // HostInfo::guest_id.
  std::uint64_t host = 0;     // HostInfo::host_id where it was measured.
  Calibration calibration;

  friend bool operator==(const Record&, const Record&) = default;
};

// False for no record, and for values that no agent would write.
[[nodiscard]] bool plausible(const Record& record);

[[nodiscard]] std::string encode(const Record& record);

// Empty unless the bytes are whole and the record is plausible.
[[nodiscard]] std::optional<Record> decode(std::string_view bytes);

}  // namespace cotime::store
