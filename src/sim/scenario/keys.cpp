#include "sim/scenario/keys.h"

#include <fmt/format.h>

#include <cmath>
#include <sstream>

namespace cotime::sim {

std::optional<Nanos> seconds_key(const config::Table& table, std::string_view key, double least) {
  const auto seconds = table.number(key, {least, kMaxSeconds});
  return seconds ? std::optional{Nanos{std::llround(*seconds * 1e9)}} : std::nullopt;
}

std::optional<Nanos> nanos_key(const config::Table& table, std::string_view key, config::Limits limits) {
  const auto count = table.number(key, limits);
  return count ? std::optional{Nanos{std::llround(*count)}} : std::nullopt;
}

std::optional<Range> ramp_key(const config::Table& table, std::string_view key, config::Limits limits) {
  const auto ends = table.pair(key, limits);
  return ends ? std::optional{Range{ends->first, ends->second}} : std::nullopt;
}

std::optional<Range> range_key(const config::Table& table, std::string_view key, config::Limits limits) {
  const auto range = ramp_key(table, key, limits);
  if (range && range->from > range->to) table.refuse(key, "must have its lower end first");
  return range;
}

std::optional<PerPath<bool>> paths_key(const config::Table& table, std::string_view key,
                                       std::string_view word_for_both) {
  const auto place = table.word(key, {"ring", "lane", word_for_both});
  return place ? std::optional{PerPath<bool>{.ring = *place != 1, .lane = *place != 0}} : std::nullopt;
}

GuestSet guests_key(const config::Table& table, std::size_t guest_count) {
  const std::string selection = table.text("guests").value_or("all");
  if (selection == "all") return GuestSet{}.set() >> (kMaxGuests - guest_count);

  constexpr std::string_view kForm = "must be a selection such as \"0-3,7\"";
  GuestSet selected;
  std::istringstream stream(selection + ",");
  while (!(stream >> std::ws).eof()) {
    long first = 0;
    char separator = 0;
    stream >> first >> separator;
    long last = first;
    if (separator == '-') stream >> last >> separator;
    if (!stream || separator != ',' || first < 0 || last < first) table.refuse("guests", kForm);
    if (std::cmp_greater_equal(last, guest_count))
      table.refuse("guests",
                   fmt::format("selects guest {}, but they are numbered 0 to {}", last, guest_count - 1));
    for (long guest = first; guest <= last; ++guest) selected.set(static_cast<std::size_t>(guest));
  }
  return selected;
}

}  // namespace cotime::sim
