// Shows the daemon a scenario's system clock, as a kernel would. This machine's is never touched.
#pragma once

#include "common/platform/system_clock.h"
#include "sim/injector/shared_state.h"
#include "sim/scenario/host_system_clock.h"

namespace cotime::sim {

class SimulatedSystemClock final : public platform::SystemClock {
 public:
  SimulatedSystemClock(const Scenario& scenario, const SharedState& shared)
      : clock_(scenario), shared_(shared) {}

  [[nodiscard]] Nanos utc() const override { return clock_.utc(shared_.now()); }
  [[nodiscard]] Nanos tai() const override { return clock_.tai(shared_.now()); }
  [[nodiscard]] Setting setting() const override { return clock_.setting(shared_.now()); }

  [[nodiscard]] Discipline discipline() const override {
    using namespace std::chrono_literals;
    const Nanos now = shared_.now();
    const records::Calendar calendar = clock_.calendar(now);
    Discipline result{TIME_OK, {.maxerror = 50, .esterror = 1}};
    result.values.time.tv_sec = clock_.utc(now) / 1s;
    result.values.tai = static_cast<int>(calendar.tai_offset.count());
    if (calendar.leap != 0s) {
      result.state = calendar.leap > 0s ? TIME_INS : TIME_DEL;
      result.values.status = calendar.leap > 0s ? STA_INS : STA_DEL;
    }
    if (!clock_.synchronized(now)) {
      result.state = TIME_ERROR;
      result.values.status |= STA_UNSYNC;
    }
    return result;
  }

 private:
  HostSystemClock clock_;
  const SharedState& shared_;
};

}  // namespace cotime::sim
