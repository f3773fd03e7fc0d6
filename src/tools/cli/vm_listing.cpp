#include "tools/cli/vm_listing.h"

#include <algorithm>
#include <cstdlib>

#include "common/platform/detached.h"
#include "common/platform/held_folder.h"
#include "hypervisor/attached_vms.h"
#include "protocol/regions/entries.h"
#include "protocol/regions/regions.h"

namespace cotime::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

bool same_folder(const fs::path& one, const fs::path& other) try {
  return platform::honest_path(one) == platform::honest_path(other);
} catch (const std::system_error&) {
  return false;  // The packaged daemon's folder is closed to a user who runs another by hand.
}

}  // namespace

VmListing::VmListing(const fs::path& regions) : regions_(regions) {
  if (!same_folder(regions, regions::kDefaultRegionFolder) &&
      ::secure_getenv("LIBVIRT_DEFAULT_URI") == nullptr)
    return;
  vms_ = platform::run_detached([] {
    try {
      return vm::attached_vms(*vm::connect());
    } catch (const std::exception&) {
      return json::array();
    }
  });
}

void VmListing::add_to(json& guests) {
  constexpr auto kPatience = std::chrono::seconds{2};
  if (vms_.valid() && vms_.wait_for(kPatience) == std::future_status::ready)
    add_vms(guests, vms_.get(), regions_);
}

void add_vms(json& guests, const json& vms, const fs::path& regions) {
  auto& rows = guests.get_ref<json::array_t&>();
  for (const json& vm : vms) {
    if (!same_folder(vm.at("regions").get<std::string>(), regions)) continue;
    auto guest =
        std::ranges::find_if(rows, [&](const json& row) { return row.at("name") == vm.at("guest"); });
    if (guest == rows.end()) {
      guest = rows.insert(guest, json{{"name", vm.at("name")},
                                      {"status", vm.at("running") == true ? "no region" : "off"},
                                      {"synced", false}});
    }
    (*guest)["vm"] = vm.at("name");
    if (!vm.at("trouble").is_null()) (*guest)["vm_trouble"] = vm.at("trouble");
  }
}

}  // namespace cotime::cli
