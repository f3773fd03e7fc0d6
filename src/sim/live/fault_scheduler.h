// Boots the machines, and acts out the events that strike from outside a process: pauses, kills, hangs,
// reboots, saves, damage to a disk or to shared memory, and loss of power.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "sim/judge/evidence.h"
#include "sim/live/machines.h"
#include "sim/scenario/random.h"

namespace cotime::sim {

class FaultScheduler {
 public:
  FaultScheduler(const Setting& setting, Machines& machines, Evidence& evidence);

  // When act() next has something to do, or else the scenario's end.
  [[nodiscard]] Nanos next_cue() const;

  // Does all that is due at next_cue().
  void act();

  // Ends the faults that last to the scenario's end. What is paused resumes, so that it can take a SIGTERM;
  // what is dead stays dead.
  void finish();

 private:
  // Among cues of one moment. So faults that follow each other without a gap leave none.
  enum class Edge : std::uint8_t { kBegin, kEnd };

  struct Cue {
    Nanos time{};
    Edge edge = Edge::kBegin;
    std::optional<std::size_t> occurrence;  // In faults_.
    std::optional<std::size_t> guest;       // Which boots for the first time.
  };

  void begin(std::span<const Cue> cues);
  void end(std::span<const Cue> cues);
  void hold(const Event& event, int change);
  Nanos strike_machines();
  void restore_machines();
  void after_strike(std::size_t index);
  void before_restore(const Event& event);
  void lose_files(const Event& event, const FileLoss& loss);
  void damage(std::size_t index, const Disk& fault);
  void for_each_guest(const Event& event, const std::function<void(std::size_t)>& visit) const;
  void with_all_guests(const std::function<void(GuestMachine&)>& step);

  const Setting& setting_;
  Machines& machines_;
  Evidence& evidence_;
  Random random_;
  std::vector<LandedFault> faults_;   // At their planned times until they land.
  std::vector<Nanos> earliest_ends_;  // For each of them.
  std::vector<Cue> cues_;
  std::size_t next_ = 0;
  bool fell_behind_ = false;
};

}  // namespace cotime::sim
