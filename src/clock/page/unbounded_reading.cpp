#include "clock/page/unbounded_reading.h"

#include <cerrno>

#include "clock/page/epoch.h"
#include "clock/page/files.h"
#include "clock/page/margin.h"
#include "common/platform/nonce.h"

namespace cotime::clock {

std::optional<cotime_reading> read_without_region(const std::filesystem::path& page) {
  MappedFiles files;
  if (Files::map(page.c_str(), platform::Access::kRead, nullptr, files) != 0 ||
      files->attach_ceiling(beside(page, kCeilingSuffix).c_str(), platform::Access::kRead) != 0 ||
      files->attach_markers(files->page.vmclock.c_str(), files->page.region.c_str()) != EACCES)
    return std::nullopt;
  ClockSnapshot seen;
  take_snapshot(files->notes.shared, seen);
  const Terms& terms = seen.terms;
  if (!seen.ceiling.present()) return std::nullopt;
  if (!terms.is_set()) return cotime_reading{0, COTIME_UNBOUNDED, COTIME_UNSYNCED};
  // The counter may have leapt under a marker, so it counts only as far as anybody can have read SYNCED.
  const HostTime most = std::max(seen.ceiling.top(), synced_until(terms.next.model));
  const HostTime time = std::min(judge(terms, seen.ceiling, seen.view).reading.time, most);
  return cotime_reading{ns(time), COTIME_UNBOUNDED, COTIME_HOLDOVER, terms.disruptions,
                        kPrivateEpochs | platform::nonce()};
}

}  // namespace cotime::clock
