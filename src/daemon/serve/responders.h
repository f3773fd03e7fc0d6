// A process's responders, as its other threads see them. They run from its construction to its destruction.
#pragma once

#include <array>
#include <chrono>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "daemon/serve/responder.h"
#include "daemon/utc/step_watch.h"

namespace cotime::host {

class Responders {
 public:
  // `priority` is the highest that they may take.
  Responders(const Options& options, int priority, const Reference& reference, const PortTable& port_table,
             platform::FaultPoints& faults, const std::shared_ptr<SourceAnswers>& answers);
  Responders(const Responders&) = delete;
  Responders& operator=(const Responders&) = delete;
  ~Responders();

  // For the main thread.
  void adopt(const PortTable& port_table);
  // Returns false if no responder has run since the last call, or if one has hung.
  [[nodiscard]] bool supervise();

  // For any thread.
  [[nodiscard]] std::shared_ptr<const PortTable> port_table() {
    return responders_[0]->port_tables().latest();
  }
  [[nodiscard]] DaemonReport report();
  [[nodiscard]] const SystemClockWatch& system_clock() const { return group_.system_clock; }

 private:
  using Steady = std::chrono::steady_clock;

  struct Progress {
    std::uint64_t beats = 0;
    Steady::time_point moved = Steady::now();
    Steady::time_point roams_until;
    int idle_polls = 0;  // The polls since `beats` last rose.
  };

  void place();
  [[nodiscard]] bool are_alive() const;

  int priority_;  // The highest that they may take.
  ResponderGroup group_;
  std::uint64_t earlier_alarms_;  // The alarms from before this process began.
  std::vector<std::unique_ptr<Responder>> responders_;
  std::array<Progress, kResponders> progress_;
  std::vector<std::jthread> threads_;
  std::optional<StepWatch> step_watch_;  // A reference that steps with the system clock has its own watch.
};

}  // namespace cotime::host
