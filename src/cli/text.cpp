#include "cli/text.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>

#include "base/time.h"

namespace cotime::cli {

std::string span_text(std::int64_t nanoseconds) {
  if (nanoseconds == kUnbounded.count()) return "unbounded";
  struct Unit {
    double size;
    const char* name;
  };
  constexpr std::array kUnits{Unit{3600e9, "h"}, Unit{1e9, "s"}, Unit{1e6, "ms"}, Unit{1e3, "us"}};
  for (const Unit& unit : kUnits) {
    const double value = static_cast<double>(nanoseconds) / unit.size;
    const double size = std::abs(value);
    if (size >= 1) return fmt::format("{:.{}f} {}", value, int{size < 10} + int{size < 100}, unit.name);
  }
  return fmt::format("{} ns", nanoseconds);
}

std::string seconds_text(std::int64_t nanoseconds) {
  const auto [whole, part] = std::lldiv(nanoseconds, std::nano::den);
  return fmt::format("{}{}.{:09}", nanoseconds < 0 ? "-" : "", std::abs(whole), std::abs(part));
}

std::string utc_text(std::int64_t nanoseconds_since_1970) {
  const Nanos time{nanoseconds_since_1970};
  const auto whole = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:09}Z", fmt::gmtime(whole.count()), (time - whole).count());
}

std::string counts_text(const nlohmann::json& counts) {
  std::vector<std::string> parts;
  for (const auto& count : counts.items()) {
    if (count.value() != 0) parts.push_back(count.key() + " " + count.value().dump());
  }
  return parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, ", "));
}

std::string table(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t i = 0; i + 1 < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < row.size(); ++i)
      text += i + 1 < row.size() ? fmt::format("{:{}}  ", row[i], widths[i]) : row[i];
    text += '\n';
  }
  return text;
}

void print_json(const nlohmann::json& value) {
  // A path need not be UTF-8.
  fmt::print("{}\n", value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace cotime::cli
