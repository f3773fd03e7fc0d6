#include "tools/cli/text.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>

#include "common/base/time.h"
#include "monitor/describe.h"
#include "protocol/records/translation.h"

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

std::string span(const nlohmann::json& facts, const char* key) {
  return facts.contains(key) ? span_text(facts.at(key)) : "-";
}

std::string seconds_text(std::int64_t nanoseconds) {
  const auto [whole, part] = std::lldiv(nanoseconds, std::nano::den);
  return fmt::format("{}{}.{:09}", nanoseconds < 0 ? "-" : "", std::abs(whole), std::abs(part));
}

std::string utc_text(std::int64_t nanoseconds_since_1970, std::size_t decimals) {
  auto [whole, part] = std::lldiv(nanoseconds_since_1970, std::nano::den);
  if (part < 0) {
    --whole;
    part += std::nano::den;
  }
  return fmt::format("{:%FT%T}{}Z", fmt::gmtime(whole),
                     fmt::format(".{:09}", part).substr(0, decimals == 0 ? 0 : decimals + 1));
}

bool is_outdated(const nlohmann::json& clock) {
  return clock.value("age_ns", std::int64_t{0}) > records::kWordLasts.count();
}

std::string host_clock_text(const nlohmann::json& clock) {
  if (is_outdated(clock)) {
    const std::int64_t age = clock.at("age_ns");
    return age == kUnbounded.count() ? "unknown while this clock has no bound"
                                     : "unknown, as no daemon has looked at it for " + span_text(age);
  }
  const std::int64_t error = clock.at("max_error_ns");
  const std::string within =
      error == kUnbounded.count() ? "with no stated error" : "within " + span_text(error);
  std::vector<std::string> parts{
      clock.at("synchronized") == true ? "synchronized " + within : "not synchronized",
      clock.at("tai_offset_s") == 0 ? "TAI offset unset"
                                    : "TAI offset " + clock.at("tai_offset_s").dump() + " s"};
  if (clock.at("leap") != 0) parts.push_back(leap_text(clock));
  parts.push_back(clock.at("limit") == "none"
                      ? "no steering_limit_ppm"
                      : fmt::format("steering_limit_ppm {:g} {}", clock.value("steering_limit_ppm", 0.0),
                                    clock.at("limit") == "in_force" ? "kept" : "broken"));
  if (const auto dropouts = clock.value("utc_dropouts", std::uint64_t{0}); dropouts > 0)
    parts.push_back(fmt::format("{} UTC dropout{}", dropouts, dropouts == 1 ? "" : "s"));
  if (clock.value("/source/state"_json_pointer, "unknown") != "unknown")
    parts.push_back(monitor::source_text(clock.at("source")));
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string quality_text(const nlohmann::json& clock) {
  const nlohmann::json quality = clock.value("quality", nlohmann::json::object());
  std::vector<std::string> parts;
  if (quality.contains("grandmaster")) {
    const std::int64_t accuracy = quality.at("accuracy_ns");
    parts.push_back(fmt::format("grandmaster {} of class {}, accuracy {}", quality.value("grandmaster", ""),
                                quality.at("clock_class").dump(),
                                accuracy == kUnbounded.count() ? "unknown" : span_text(accuracy)));
  }
  if (const std::int64_t error = quality.value("unproved_error_ns", kUnbounded.count());
      error != kUnbounded.count())
    parts.push_back(
        fmt::format("the host is about {} from its source (an estimate, not a proof)", span_text(error)));
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::string leap_text(const nlohmann::json& clock) {
  return fmt::format("a leap second is {} at {}", clock.at("leap") > 0 ? "inserted" : "deleted",
                     utc_text(clock.at("leap_at_ns"), 0));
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

nlohmann::json printable(nlohmann::json value) {
  // Without recursion, since the depth is the writer's choice too.
  for (std::vector<nlohmann::json*> pending{&value}; !pending.empty();) {
    nlohmann::json& part = *pending.back();
    pending.pop_back();
    if (part.is_structured()) {
      for (nlohmann::json& inner : part) pending.push_back(&inner);
    } else if (part.is_string()) {
      const std::string quoted = fmt::format("{:?}", part.get_ref<const std::string&>());
      if (quoted.find_first_of('\\') != std::string::npos) part = quoted.substr(1, quoted.size() - 2);
    }
  }
  return value;
}

void print_json(const nlohmann::json& value) {
  // A path need not be UTF-8.
  fmt::print("{}\n", value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace cotime::cli
