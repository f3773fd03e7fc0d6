#include "agent/handover_date.h"

#include "protocol/records/marking.h"
#include "protocol/regions/repair.h"

namespace cotime::guest {

records::Dated handover_date(const std::filesystem::path& folder, const records::HostStatus& status) {
  if (folder.empty()) return {};
  records::HostStatus noted{};  // No daemon need have served the region yet.
  regions::inherit_reference(noted, status, folder);
  return records::ServedReference(noted).now();
}

}  // namespace cotime::guest
