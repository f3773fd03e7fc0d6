// Gathers the evidence while a live run goes on.
#pragma once

#include <vector>

#include "sim/judge/evidence.h"
#include "sim/live/machines.h"

namespace cotime::sim {

class Recorder {
 public:
  // Often enough for the ring buffers, and to date the answer to a save.
  static constexpr Nanos kPeriod = std::chrono::milliseconds{50};

  Recorder(const Setting& setting, Machines& machines, Evidence& evidence);

  void poll();

  // Only empties the ring buffers, which fill for as long as the agents run.
  void drain();

  // Asks each running agent for its calibration once more, and waits a while for the answers.
  void ask_last_questions();

  // Kills what still runs, and completes the evidence.
  void shut_down();

 private:
  // When to ask an agent that was launched again what it has kept.
  struct Inquiry {
    int launches = 1;
    std::optional<Nanos> launched;  // Empty once it has been asked.
  };

  void inquire(std::size_t number, Nanos now);
  void collect(std::size_t guest);

  const Setting& setting_;
  Machines& machines_;
  Evidence& evidence_;
  bool saves_;
  bool past_half_time_ = false;
  std::vector<Inquiry> inquiries_;
  Nanos next_path_sample_{};
};

}  // namespace cotime::sim
