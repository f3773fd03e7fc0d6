// QEMU copies a saved region over a new one while it loads a VM with the `nvdimm` carrier. The report in that
// copy was written on another host, and says nothing of this one. It is known by the announcement beside it.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "protocol/records/host_info.h"
#include "protocol/transport/layout.h"

namespace cotime::host {

class LoadedReports {
 public:
  explicit LoadedReports(const records::HostInfo& own) : host_id_(own.host_id), boot_id_(own.boot_id) {}

  // True if the region's report came with another host's announcement, and has not changed since. Any thread
  // may call this, and the daemon must just before it writes its own announcement.
  bool look(std::uint64_t guest_id, const transport::GuestRegion& region) {
    const std::scoped_lock lock(mutex_);
    const auto host = region.host.read();
    const std::uint64_t report = region.report.checksum();
    if (host && (host->host_id != host_id_ || host->boot_id != boot_id_)) loaded_[guest_id] = report;
    if (const auto loaded = loaded_.find(guest_id); loaded != loaded_.end() && loaded->second == report)
      return true;
    loaded_.erase(guest_id);
    return false;
  }

 private:
  std::uint64_t host_id_;
  std::uint64_t boot_id_;
  std::mutex mutex_;
  std::map<std::uint64_t, std::uint64_t> loaded_;  // Each such report's checksum, by its guest's id.
};

}  // namespace cotime::host
