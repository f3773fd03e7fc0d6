#include "tools/cli/reading.h"

#include <cotime.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "clock/page/page.h"
#include "clock/page/unbounded_reading.h"
#include "common/base/errors.h"
#include "monitor/describe.h"
#include "tools/cli/text.h"

namespace cotime::cli {
namespace {

bool has_had_an_agent(const std::filesystem::path& page) {
  std::error_code unknown;
  return std::filesystem::exists(clock::beside(page, ".lock"), unknown);
}

nlohmann::json describe(const cotime_reading& now, bool member) {
  return {{"time_ns", now.time_ns},
          {"error_ns", now.error_ns},
          {"status", name(static_cast<monitor::State>(now.status))},
          {"disruptions", now.disruptions},
          {"epoch", now.epoch},
          {"member", member},
          {"holdover_margin_ns", 0}};
}

}  // namespace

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
  nlohmann::json reading = describe(now, cotime_is_member(clock.get()) != 0);
  if (now.status == COTIME_SYNCED)
    reading["holdover_margin_ns"] = std::max(cotime_synced_until(clock.get()), now.time_ns) - now.time_ns;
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
  const std::int64_t own_error = reading.value("utc_error_ns", COTIME_UNBOUNDED);
  if (cotime_quality quality{};
      reading.contains("host_clock") &&
      cotime_host_quality(clock.get(), own_error, kSyncedLimit.count(), &quality) == 0) {
    reading["host_clock"]["quality"] = monitor::describe(quality);
    reading["host_clock"]["quality"]["smp_synch"] = quality.smp_synch;
  }
  return reading;
}

nlohmann::json take_any_reading(const std::filesystem::path& page) try {
  return take_reading(page);
} catch (const std::runtime_error&) {
  if (const auto now = clock::read_without_region(page)) return describe(*now, false);
  throw;
}

std::string wait_until_synced(const std::filesystem::path& page, double margin_s, double timeout_s) {
  OpenClock clock(nullptr, cotime_close);
  const auto lacking = [&]() -> std::string {
    if (cotime_clock* opened = nullptr; !clock) {
      // An agent that starts will replace its page, though that is cut, or of another boot or release.
      const int result = cotime_open(page.c_str(), &opened);
      if (result != 0 && (result != -EINVAL || has_had_an_agent(page)))
        return page.string() + ": " + cotime_strerror(result);
      clock = result == 0 ? OpenClock(opened, cotime_close) : open_clock(page);
    }
    const std::int64_t until = cotime_synced_until(clock.get());
    const cotime_reading now = cotime_now(clock.get());
    if (now.status != COTIME_SYNCED)
      return fmt::format("the clock is {}", name(static_cast<monitor::State>(now.status)));
    const std::int64_t margin = std::max(until, now.time_ns) - now.time_ns;
    return static_cast<double>(margin) >= margin_s * 1e9 ? ""
                                                         : "the holdover margin is only " + span_text(margin);
  };
  for (const auto start = std::chrono::steady_clock::now();;) {
    std::string lack = lacking();
    if (lack.empty() || std::chrono::steady_clock::now() - start >= std::chrono::duration<double>(timeout_s))
      return lack;
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
  }
}

}  // namespace cotime::cli
