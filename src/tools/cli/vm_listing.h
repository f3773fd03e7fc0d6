// What libvirt knows of a host's guests. A VM that is off has no region, and would otherwise just be missing.
#pragma once

#include <filesystem>
#include <future>
#include <nlohmann/json.hpp>

namespace cotime::cli {

class VmListing {
 public:
  // Asks in the background. Any folder but the default is taken to have no VMs, unless $LIBVIRT_DEFAULT_URI
  // is set.
  explicit VmListing(const std::filesystem::path& regions);

  // Adds nothing if libvirt is absent, refuses, or is slow to answer.
  void add_to(nlohmann::json& guests);

 private:
  std::filesystem::path regions_;
  std::future<nlohmann::json> vms_;
};

// Gives each of the survey's guests its VM's "vm_trouble", and adds those that are "off" or have "no region".
void add_vms(nlohmann::json& guests, const nlohmann::json& vms, const std::filesystem::path& regions);

}  // namespace cotime::cli
