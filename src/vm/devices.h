// The devices by which a VM sees its regions, from the host's side.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "regions/regions.h"

namespace cotime::vm {

// The files that a VM's QEMU opens.
struct Devices {
  regions::Carrier carrier = regions::Carrier::kPmem;
  std::filesystem::path region;
  std::filesystem::path ring;  // Empty if it has none.

  friend bool operator==(const Devices&, const Devices&) = default;
};

[[nodiscard]] std::string_view name(regions::Carrier carrier);
[[nodiscard]] regions::Carrier carrier_named(std::string_view text);  // Throws BadInput.

using regions::libvirt_alias;

// QEMU's name for the private region's memory.
constexpr std::string_view kRegionBackend = "cotime-region";

// Options and their values, in pairs. The private region's device comes last.
[[nodiscard]] std::vector<std::string> qemu_arguments(const Devices& devices);

// A pair a line, quoted for a shell.
[[nodiscard]] std::string as_shell_lines(const std::vector<std::string>& arguments);

}  // namespace cotime::vm
