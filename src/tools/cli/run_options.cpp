#include "tools/cli/run_options.h"

#include <cotime.h>
#include <fmt/format.h>
#include <strings.h>

#include <cmath>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string_view>

#include "common/base/errors.h"

namespace cotime::cli {

std::int64_t parse_length(const char* option, const std::string& text) {
  constexpr long double kLongest = 86400e9;
  // A frequency's entry is the period of one such unit, negated.
  static const std::map<std::string_view, long double> units{
      {"ns", 1},    {"us", 1e3},  {"\u00b5s", 1e3}, {"\u03bcs", 1e3}, {"ms", 1e6},  {"s", 1e9},
      {"Hz", -1e9}, {"hz", -1e9}, {"kHz", -1e6},    {"khz", -1e6},    {"KHz", -1e6}};
  char* rest = nullptr;
  const long double number = std::strtold(text.c_str(), &rest);
  const auto unit = units.find(number == 0 && *rest == '\0' ? "ns" : rest + std::strspn(rest, " "));
  if (rest == text.c_str() || unit == units.end())
    throw BadInput(
        fmt::format("{}: \"{}\" is not a number with a unit, such as 1ms, 250us or 4kHz", option, text));
  const long double length = unit->second > 0 ? number * unit->second : -unit->second / number;
  if (!(length >= 0 && length <= kLongest))
    throw BadInput(fmt::format("{}: {} is not between 0 and a day", option, text));
  // Programs round in either direction, and only the very same period fits.
  if (std::abs(length - std::round(length)) > 1e-4)
    throw BadInput(fmt::format("{}: {} is not a whole number of nanoseconds; give one, such as {}ns", option,
                               text, std::llround(length)));
  return std::llround(length);
}

int parse_signal(const char* option, const std::string& text) {
  const char* const name = text.c_str() + (::strncasecmp(text.c_str(), "SIG", 3) == 0 ? 3 : 0);
  for (int signal = 1; signal <= SIGRTMAX; ++signal) {
    const std::string real_time = signal == SIGRTMIN ? "RTMIN" : fmt::format("RTMIN+{}", signal - SIGRTMIN);
    const char* const known = signal < SIGRTMIN ? ::sigabbrev_np(signal) : real_time.c_str();
    if (known != nullptr && (::strcasecmp(name, known) == 0 || text == std::to_string(signal))) return signal;
  }
  throw BadInput(fmt::format("{}: \"{}\" is not a signal, such as TERM or USR1", option, text));
}

int parse_timescale(const char* option, const std::string& text) {
  for (const auto& [name, timescale] :
       {std::pair{"reference", COTIME_REFERENCE}, {"utc", COTIME_UTC}, {"tai", COTIME_TAI}}) {
    if (::strcasecmp(text.c_str(), name) == 0) return timescale;
  }
  throw BadInput(fmt::format("{}: \"{}\" is not reference, utc or tai", option, text));
}

}  // namespace cotime::cli
