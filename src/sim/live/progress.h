// Shows on stderr how a run is going: one line that is rewritten on a terminal, and a line for each change
// elsewhere.
#pragma once

#include <string>

#include "sim/scenario/scenario.h"

namespace cotime::sim {

class Progress {
 public:
  explicit Progress(const Scenario& scenario);

  void show(Nanos now, std::size_t synced_guests);
  void finish() const;

 private:
  const Scenario& scenario_;
  bool on_terminal_;
  Nanos shown_at_{};
  std::string shown_;
};

}  // namespace cotime::sim
