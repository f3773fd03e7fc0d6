// Runs `cotime calibration save` and `show` in one guest, as an operator would, and notes the answers.
#pragma once

#include <vector>

#include "sim/judge/evidence.h"
#include "sim/live/child.h"
#include "sim/live/setting.h"

namespace cotime::sim {

class CalibrationCalls {
 public:
  CalibrationCalls(const Setting& setting, std::size_t guest) : setting_(setting), guest_(guest) {}

  // Each starts the command, and does not wait for it. Given the time of the agent's launch, show() also
  // notes the record that it started from.
  void save() { start("save", std::nullopt); }
  void show(std::optional<Nanos> launched = std::nullopt) { start("show", launched); }

  // Adds the calls that have been answered.
  void collect(std::vector<CalibrationCall>& calls);

  [[nodiscard]] bool idle() const { return pending_.empty(); }

 private:
  struct Pending {
    bool saves = false;
    Nanos called{};
    std::optional<Nanos> launched;
    std::filesystem::path answer;
    Child tool;
  };

  void start(const std::string& verb, std::optional<Nanos> launched);

  const Setting& setting_;
  std::size_t guest_;
  std::size_t started_ = 0;
  std::vector<Pending> pending_;
};

}  // namespace cotime::sim
