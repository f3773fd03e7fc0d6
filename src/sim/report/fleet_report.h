// Many hosts' reports as one: sums for promises and faults, the worst guest of any host for each figure, and
// the guests and plots of the worst host. The order in which hosts are added makes no difference.
#pragma once

#include <functional>
#include <map>

#include "sim/report/report.h"

namespace cotime::sim {

class FleetReport {
 public:
  // Hosts are told apart by their seeds. `plots` is called only if this host is the worst so far.
  void add(Json report, const std::function<Json()>& plots);

  [[nodiscard]] std::size_t hosts() const { return summaries_.size(); }
  // Require a host.
  [[nodiscard]] Json report() const;
  [[nodiscard]] const Json& plots() const { return worst_plots_; }

 private:
  std::map<std::uint64_t, Json> summaries_;
  Json worst_;
  Json worst_plots_;
};

}  // namespace cotime::sim
