#include "cli/predecessors.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "vm/devices.h"
#include "vm/launch_record.h"

namespace cotime::cli {

int void_earlier_regions(const std::vector<std::filesystem::path>& regions,
                         const transport::BeforeVoiding& before_voiding) {
  if (regions.empty()) return kExitFine;
  std::vector<std::filesystem::path> names = regions;
  for (const auto& region : regions) {
    if (const auto alias = vm::libvirt_alias(region)) names.push_back(*alias);
  }
  for (const vm::LaunchRecord& launch : vm::launches()) {
    if (std::ranges::count(regions, launch.region) != 0) names.push_back(launch.alias);
  }
  const transport::Predecessors found = transport::void_predecessors(regions.front(), names, before_voiding);
  if (!found.voided.empty()) {
    fmt::print(stderr,
               "cotime: process {} has an earlier file of the region, which is now void. If that is a VM, it "
               "has no bound until it is shut down and started\n",
               fmt::join(found.voided, ", "));
  }
  if (found.unvoided.empty()) return kExitFine;
  fmt::print(
      stderr,
      "cotime: process {} has an earlier file of the region, which no marker can reach. That guest must "
      "be restarted\n",
      fmt::join(found.unvoided, ", "));
  return kExitCheckFailed;
}

}  // namespace cotime::cli
