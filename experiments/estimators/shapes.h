// The delays that the estimators are compared on. Each is even at its floor, so that no estimator is
// blamed for what four timestamps cannot show.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "sync/world.h"

namespace cotime::sync::experiment {

struct Shape {
  std::string name;
  std::function<void(rig::World&)> apply;
};

// Those that the product's constants were chosen on.
[[nodiscard]] std::vector<Shape> tuning_shapes();

// Those that were first run after the constants were fixed.
[[nodiscard]] std::vector<Shape> fresh_shapes();

// Replays a live run. Each line holds one round's least true delays, to the host and to the guest, less
// the declared floors.
[[nodiscard]] Shape recorded_shape(const std::filesystem::path& file);

}  // namespace cotime::sync::experiment
