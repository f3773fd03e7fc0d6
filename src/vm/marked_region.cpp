#include "vm/marked_region.h"

#include "records/claim.h"
#include "regions/regions.h"
#include "regions/repair.h"
#include "transport/marking.h"

namespace cotime::vm {
namespace {

// No daemon has had a time to give it, and no agent has used it, so a date would tell nobody anything.
bool is_unused(const transport::GuestRegion& region) {
  const auto* const claim = reinterpret_cast<const records::Claim*>(
      reinterpret_cast<const std::byte*>(&region) + records::kClaimOffset);
  return region.host_status.timescale == 0 && claim->page == 0;
}

std::string why_undated(const records::HostStatus& host_status) {
  if (host_status.signal().held()) return "the host is being suspended, or its clock is not to be trusted";
  if (host_status.timescale == 0) return "no daemon has served this region. Start the daemon, and mark again";
  return "the host's reference cannot be read, or the region is being written over";
}

}  // namespace

Marked mark_region(transport::GuestRegion& region, const std::filesystem::path& folder) {
  regions::inherit_reference(region.host_status, region.host_status, folder);
  const transport::Raised raised = transport::raise_marker(region.host_status);
  if (raised.dated || is_unused(region)) return {raised.marks, ""};
  return {raised.marks,
          "the marker has no date, so a jump of the counter will show: " + why_undated(region.host_status)};
}

}  // namespace cotime::vm
