#pragma once

#include <memory>
#include <thread>

#include "protocol/transport/layout.h"

namespace cotime {

inline records::GuestReport synced_report() {
  return {.agent_id = 1,
          .period = std::chrono::milliseconds{8},
          .status = 2,
          .error = Nanos{400},
          .since_last_sample = {},
          .vouching = {.pauses = records::PauseVouching::kLaunch},
          .synced_until = HostTime{std::chrono::seconds{30}}};
}

// Writes `report` again and again, with a rising count of rounds, for as long as it lives.
inline std::jthread fake_agent(transport::GuestRegion& region, records::GuestReport report) {
  region.report.write(report);
  return std::jthread([&region, report](const std::stop_token& stop) mutable {
    while (!stop.stop_requested()) {
      ++report.rounds;
      region.report.write(report);
      std::this_thread::sleep_for(std::chrono::milliseconds{2});
    }
  });
}

}  // namespace cotime
