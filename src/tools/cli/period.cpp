#include "tools/cli/period.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <ctime>
#include <locale>
#include <optional>
#include <regex>
#include <string_view>

#include "common/base/errors.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLongestText = 64;

std::optional<Nanos> parse_span(const std::string& text) {
  std::smatch parts;
  if (!std::regex_match(text, parts, std::regex(R"((\d{1,9}) ?([smhd]))"))) return std::nullopt;
  constexpr std::array<Nanos, 4> kUnits{1s, 1min, 1h, 24h};
  constexpr Nanos kLongest = 9999 * 24h;
  const Nanos unit = kUnits.at(std::string_view("smhd").find(parts.str(2)));
  const int count = std::stoi(parts[1]);
  return count <= kLongest / unit ? std::optional{count * unit} : std::nullopt;
}

// strptime() takes up to 99 hours, and so the end of a range such as 06:00-14:00.
bool is_zone(std::chrono::seconds offset) { return offset >= -12h && offset <= 14h && offset % 15min == 0s; }

// Without a date, the result is on the first day of 1970.
std::optional<Nanos> parse_as(const std::string& text, const std::string& format) {
  constexpr int kYearOf1970 = 70;
  constexpr int kLastYear = 300;  // Nanoseconds since 1970 fit until 2262.
  std::tm fields{};
  fields.tm_mday = 1;
  fields.tm_year = kYearOf1970;
  const char* rest = ::strptime(text.c_str(), format.c_str(), &fields);
  if (rest == nullptr || *rest != '\0' || fields.tm_year < kYearOf1970 || fields.tm_year > kLastYear ||
      !is_zone(std::chrono::seconds{fields.tm_gmtoff}))
    return std::nullopt;
  const auto [zone, day] = std::pair{fields.tm_gmtoff, fields.tm_mday};
  const std::chrono::seconds moment{::timegm(&fields) - zone};
  return fields.tm_mday == day ? std::optional{moment} : std::nullopt;  // The 30th of February has moved on.
}

// A night shift looks just like a time in a zone west of Greenwich. So what could be one or two shifts is
// refused.
void refuse_a_shift(const std::string& text) {
  std::smatch parts;
  if (!std::regex_match(text, parts, std::regex(R"(( *(?:\d+-\d+-\d+ +)?)(\d+:\d+) *-(\d\d):(\d\d) *)")))
    return;
  const auto start = parse_as(parts[2], "%R");
  const Nanos end = std::stoi(parts[3]) * 1h + std::stoi(parts[4]) * 1min;
  if (!start || (end - *start + 24h) % 24h > 16h) return;
  throw BadInput(fmt::format(
      "\"{}\" looks like a range, for which give --since and --until; for one time in that zone, write {}",
      text, parts.format("$1$2-$3$4")));
}

void say_if_like_a_range(const std::string& text, Nanos moment) {
  if (!std::regex_match(text.substr(0, kLongestText), std::regex(R"( *[\d:]+ *-[\d:]+ *)"))) return;
  fmt::print(stderr, "cotime: \"{}\" is one time with its zone, {}; for a range, give --since and --until\n",
             text, utc_text(moment.count(), 0));
}

// Of a day, minute or second that has begun, only the part up to now is meant.
Nanos end_of(const std::string& text, Nanos now) {
  const Nanos last = parse_moment(text, now, End::kLast);
  say_if_like_a_range(text, parse_moment(text, now));
  return parse_moment(text, now) <= now ? std::min(last, now) : last;
}

}  // namespace

Nanos parse_moment(const std::string& text, Nanos now, End end) {
  std::string whole = text.substr(0, kLongestText);
  // A time is printed and typed cut short, so as an end it takes in all that would be written alike.
  const auto rest_of = [end](Nanos unit) { return end == End::kLast ? unit - 1ns : 0ns; };
  Nanos fraction = rest_of(1s);
  if (std::smatch decimals; std::regex_search(whole, decimals, std::regex(R"((:\d\d:\d\d)[.,](\d+))"))) {
    fraction =
        Nanos{std::stol((decimals.str(2) + std::string(9, end == End::kLast ? '9' : '0')).substr(0, 9))};
    whole = decimals.format("$`$1$'");
  }
  refuse_a_shift(whole);
  if (const auto span = parse_span(whole)) return now - *span;
  std::ranges::transform(whole, whole.begin(),
                         [](char each) { return std::toupper(each, std::locale::classic()); });
  if (const auto date = parse_as(whole, " %F ")) return *date + rest_of(24h);
  for (const std::string time : {"%R ", "%T ", "%R %z ", "%T %z ", "%R UTC", "%T UTC"}) {
    const Nanos rest = time.starts_with("%R") ? rest_of(1min) : fraction;
    for (const char* date : {" %F ", " %FT", " %a %F "}) {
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
  say_if_like_a_range(since, period.since);
  if (command.given("--until")) period.until = end_of(until, now);
  if (period.since > period.until)
    throw BadInput("the period would start at " + utc_text(period.since.count(), 0) + ", after its end at " +
                   utc_text(period.until.count(), 0));
  return period;
}

}  // namespace cotime::cli
