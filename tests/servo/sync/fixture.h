// What the scenario tests share: a guest that has been SYNCED for a while.
#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "servo/sync/rig.h"

namespace cotime::sync::rig {

// The simulator's default wander: 0.2 ppm, with a period of 40 s.
inline std::function<double(double)> thermal_sine(double phase) {
  return [phase](double time) { return 0.2 * std::sin(2 * std::numbers::pi * time / 40 + phase); };
}

class SettledGuest : public testing::Test {
 protected:
  SettledGuest() {
    rig.world.wander = thermal_sine(1);
    rig.world.stall_share = 0.001;
    rig.run(6);
  }

  Rig rig{1};
};

}  // namespace cotime::sync::rig
