// The vCPU under one thread. In a gap the thread stands still, at whatever instruction it had reached, while
// the guest's other threads run on. A timer's signal does that: its handler sleeps.
#pragma once

#include <csignal>
#include <ctime>
#include <optional>
#include <vector>

#include "sim/live/setting.h"
#include "sim/scenario/gap_draws.h"

namespace cotime::sim {

class Vcpu {
 public:
  // For the calling thread, whose blocking calls may then fail with EINTR.
  Vcpu(const Setting& setting, std::size_t guest, std::size_t number);
  Vcpu(const Vcpu&) = delete;
  Vcpu& operator=(const Vcpu&) = delete;
  ~Vcpu();

 private:
  struct Source {
    std::size_t event = 0;
    GapDraws draws;
    std::optional<Span> gap;
  };

  static void on_timer(int signal, siginfo_t* info, void* context);
  void sit_out_gaps();

  SharedState& shared_;
  std::vector<Source> sources_;
  timer_t timer_{};
};

}  // namespace cotime::sim
