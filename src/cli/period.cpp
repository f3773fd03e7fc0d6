#include "cli/period.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <ctime>
#include <optional>
#include <regex>
#include <string_view>

#include "base/errors.h"
#include "cli/text.h"

namespace cotime::cli {
namespace {

using namespace std::chrono_literals;

std::optional<Nanos> parse_span(const std::string& text) {
  std::smatch parts;
  if (!std::regex_match(text, parts, std::regex(R"((\d{1,4}) ?([smhd]))"))) return std::nullopt;
  constexpr std::array<Nanos, 4> kUnits{1s, 1min, 1h, 24h};
  return std::stoi(parts[1]) * kUnits.at(std::string_view("smhd").find(parts.str(2)));
}

// Without a date, the result is on the first day of 1970.
std::optional<Nanos> parse_as(const std::string& text, const std::string& format) {
  constexpr int kYearOf1970 = 70;
  constexpr int kLastYear = 300;  // Nanoseconds since 1970 fit until 2262.
  std::tm fields{};
  fields.tm_mday = 1;
  fields.tm_year = kYearOf1970;
  const char* rest = ::strptime(text.c_str(), format.c_str(), &fields);
  if (rest == nullptr || *rest != '\0' || fields.tm_year < kYearOf1970 || fields.tm_year > kLastYear)
    return std::nullopt;
  const auto [zone, day] = std::pair{fields.tm_gmtoff, fields.tm_mday};
  const std::chrono::seconds moment{::timegm(&fields) - zone};
  return fields.tm_mday == day ? std::optional{moment} : std::nullopt;  // The 30th of February has moved on.
}

// Of a day, minute or second that has begun, only the part up to now is meant.
Nanos end_of(const std::string& text, Nanos now) {
  const Nanos last = parse_moment(text, now, End::kLast);
  return parse_moment(text, now) <= now ? std::min(last, now) : last;
}

}  // namespace

Nanos parse_moment(const std::string& text, Nanos now, End end) {
  constexpr std::size_t kLongest = 64;
  std::string whole = text.substr(0, kLongest);
  // A time is printed and typed cut short, so as an end it takes in all that would be written alike.
  const auto rest_of = [end](Nanos unit) { return end == End::kLast ? unit - 1ns : 0ns; };
  Nanos fraction = rest_of(1s);
  if (std::smatch decimals; std::regex_search(whole, decimals, std::regex(R"((:\d\d:\d\d)[.,](\d+))"))) {
    fraction =
        Nanos{std::stol((decimals.str(2) + std::string(9, end == End::kLast ? '9' : '0')).substr(0, 9))};
    whole = decimals.format("$`$1$'");
  }
  if (const auto span = parse_span(whole)) return now - *span;
  if (const auto date = parse_as(whole, " %F ")) return *date + rest_of(24h);
  for (const std::string time : {"%R ", "%T ", "%R %z ", "%T %z ", "%R UTC", "%T UTC"}) {
    const Nanos rest = time.starts_with("%R") ? rest_of(1min) : fraction;
    for (const char* date : {" %F ", " %FT"}) {
      if (const auto moment = parse_as(whole, date + time)) return *moment + rest;
    }
    if (const auto moment = parse_as(whole, time)) return now - (now - *moment) % 24h + rest;
  }
  throw BadInput(
      "\"" + text +
      "\" is not a time such as 03:12, 2027-01-05T03:12:00Z or 03:12+01:00, nor a span such as 90m");
}

Period around(const std::string& text, Nanos now) {
  constexpr Nanos kAround = 5min;
  const Nanos moment = parse_moment(text, now);
  // The margin is not the user's choice, so it takes in neither the future nor another day than was named.
  const Nanos margin = parse_moment(text, now, End::kLast) - moment < kAround ? kAround : Nanos{};
  return {moment - margin, std::max(std::min(moment + margin, now), end_of(text, now))};
}

Period period_of(const Command& command, const std::string& since, const std::string& until, Nanos now,
                 Period period) {
  if (command.given("--since")) period.since = parse_moment(since, now);
  if (command.given("--until")) period.until = end_of(until, now);
  if (period.since > period.until)
    throw BadInput("the period would start at " + utc_text(period.since.count(), 0) + ", after its end at " +
                   utc_text(period.until.count(), 0));
  return period;
}

}  // namespace cotime::cli
