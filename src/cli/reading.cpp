#include "cli/reading.h"

#include <cotime.h>

#include <memory>

#include "base/errors.h"
#include "monitor/snapshot.h"

namespace cotime::cli {

nlohmann::json take_reading(const std::filesystem::path& page) {
  cotime_clock* opened = nullptr;
  if (const int result = cotime_open(page.c_str(), &opened); result != 0) {
    const std::string message = page.string() + ": " + cotime_strerror(result);
    if (result == -EINVAL || result == -EPROTO) throw BadInput(message);
    throw std::runtime_error(message);
  }
  const std::unique_ptr<cotime_clock, decltype(&cotime_close)> clock(opened, cotime_close);

  const cotime_reading now = cotime_now(clock.get());
  nlohmann::json reading{{"time_ns", now.time_ns},
                         {"error_ns", now.error_ns},
                         {"status", name(static_cast<monitor::State>(now.status))},
                         {"disruptions", now.disruptions},
                         {"epoch", now.epoch}};
  if (now.status == COTIME_UNSYNCED) return reading;
  if (cotime_reading utc{}; cotime_to_utc(clock.get(), &now, &utc) == 0) reading["utc_ns"] = utc.time_ns;
  if (cotime_reading tai{}; cotime_to_tai(clock.get(), &now, &tai) == 0) reading["tai_ns"] = tai.time_ns;
  return reading;
}

}  // namespace cotime::cli
