// One guest's UTC and TAI in virtual time: the daemon's model of the system clock, the page that it
// publishes, and the readers' translator, all as shipped.
#pragma once

#include <optional>

#include "clock/page/clock_model.h"
#include "daemon/utc/system_clock_model.h"
#include "sim/judge/translation_probe.h"
#include "sim/scenario/random.h"
#include "sim/virtual/outages.h"

namespace cotime::sim {

class Translations {
 public:
  // Requires has_system_clock(scenario).
  Translations(const Scenario& scenario, std::uint64_t timescale, Outages& outages, TranslationLog& log);
  Translations(const Translations&) = delete;
  Translations& operator=(const Translations&) = delete;

  // Translates and judges a reading that was taken at `now`, which must not go back.
  void judge(Nanos now, const clock::Reading& reading, std::uint64_t epoch);

 private:
  void take_sample(Nanos at);

  transport::TranslationPage page_{};
  std::optional<double> limit_ppm_;
  std::uint64_t timescale_;
  Outages& outages_;
  HostSystemClock clock_;
  Random random_;
  std::optional<host::SystemClockModel> model_;  // Empty while the daemon is dead.
  Nanos now_{};
  Nanos next_sample_{};
  TranslationProbe probe_;
};

}  // namespace cotime::sim
