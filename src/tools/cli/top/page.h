// Lays hosts and guests out as lines of text, the worst first. It does no I/O.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tools/cli/top/fleet.h"

namespace cotime::top {

// From the worst to the best.
enum class Health : std::uint8_t { kNoAnswer, kNotSynced, kWarning, kAwaited, kFine, kOff };

struct Line {
  Health health = Health::kFine;
  std::string text;
};

// All of it is printable ASCII, so a byte is a column.
struct Page {
  std::vector<Line> summary;
  std::string heading;
  std::vector<Line> rows;
};

struct View {
  std::size_t width = std::string::npos;  // No line is longer.
  bool every_guest = false;  // Otherwise, among several hosts, each one's SYNCED guests share a row.
  bool by_name = false;
};

[[nodiscard]] Page page_of(const std::vector<Host>& hosts, const View& view);

}  // namespace cotime::top
