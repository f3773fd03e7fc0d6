#include "cli/reading.h"

#include <cotime.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "monitor/describe.h"

namespace cotime::cli {

OpenClock open_clock(const std::filesystem::path& page) {
  cotime_clock* opened = nullptr;
  if (const int result = cotime_open(page.c_str(), &opened); result != 0) {
    const std::string message = page.string() + ": " + cotime_strerror(result);
    if (result == -EINVAL || result == -EPROTO) throw BadInput(message);
    throw std::runtime_error(message);
  }
  return {opened, cotime_close};
}

nlohmann::json take_reading(const std::filesystem::path& page) {
  const OpenClock clock = open_clock(page);
  const cotime_reading now = cotime_now(clock.get());
  nlohmann::json reading{{"time_ns", now.time_ns},
                         {"error_ns", now.error_ns},
                         {"status", name(static_cast<monitor::State>(now.status))},
                         {"disruptions", now.disruptions},
                         {"epoch", now.epoch},
                         {"member", cotime_is_member(clock.get()) != 0}};
  reading["holdover_margin_ns"] =
      now.status == COTIME_SYNCED ? std::max(cotime_synced_until(clock.get()), now.time_ns) - now.time_ns : 0;
  if (cotime_standing standing{}; cotime_host_standing(clock.get(), &standing) == 0)
    reading["host_clock"] = monitor::describe(standing);
  for (const auto& [scale, translate] :
       {std::pair{"utc", &cotime_to_utc}, std::pair{"tai", &cotime_to_tai}}) {
    cotime_reading translated{};
    if (translate(clock.get(), &now, &translated) != 0) continue;
    reading[fmt::format("{}_ns", scale)] = translated.time_ns;
    reading[fmt::format("{}_error_ns", scale)] = translated.error_ns;
    reading[fmt::format("{}_status", scale)] = name(static_cast<monitor::State>(translated.status));
  }
  return reading;
}

}  // namespace cotime::cli
