// Reads one guest's delays and residences from the report that its agent leaves in its region.
#pragma once

#include <vector>

#include "protocol/records/guest_report.h"
#include "protocol/records/host_info.h"
#include "sim/injector/traffic.h"
#include "sim/judge/evidence.h"

namespace cotime::sim {

class PathWatch {
 public:
  explicit PathWatch(const std::filesystem::path& region) : region_(region) {}

  // Adds a sample for each path that was used since the last poll. Its residences are means over that time.
  void poll(Nanos now, std::vector<PathSample>& samples);

 private:
  FollowedRegion region_;
  records::GuestReport last_;
};

}  // namespace cotime::sim
