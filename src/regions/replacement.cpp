#include "regions/replacement.h"

#include "regions/regions.h"
#include "regions/repair.h"

namespace cotime::regions {
namespace {

void void_if_region(const std::filesystem::path& path) try {
  change_region(open_entry(path, platform::Access::kWrite), path, void_region);
} catch (const std::runtime_error&) {
  return;  // No reader has a bound from such a file.
}

}  // namespace

void void_region(transport::GuestRegion& region) {
  region.launch.write({});
  region.host_status.make_void();
}

bool remove_region(const std::filesystem::path& path) {
  void_if_region(path);
  return remove_entry(path);
}

}  // namespace cotime::regions
