// What every part of one live run needs to know.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "sim/injector/shared_state.h"
#include "sim/injector/workspace.h"
#include "sim/live/placement.h"
#include "sim/scenario/scenario.h"

namespace cotime::sim {

struct LiveOptions {
  std::filesystem::path out;  // --out
  std::string app;            // --app
  bool as_json = false;       // --json
};

// The installation that this program belongs to.
struct Programs {
  // Throws std::runtime_error if one is missing.
  [[nodiscard]] static Programs beside_this_one();

  std::filesystem::path daemon;
  std::filesystem::path agent;
  std::filesystem::path tool;
  std::filesystem::path injector;
  std::filesystem::path tai;
};

struct Setting {
  const Scenario& scenario;
  const LiveOptions& options;
  Programs programs;
  Workspace workspace;
  SharedState& shared;
  const Placement& placement;

  [[nodiscard]] std::filesystem::path logs() const { return options.out / "logs"; }
};

}  // namespace cotime::sim
