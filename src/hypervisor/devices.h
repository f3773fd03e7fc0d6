// The devices by which a VM sees its regions, from the host's side.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/regions/regions.h"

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

// QEMU's name for its connection to the watcher, and the watcher's own name on that. See watch.h.
constexpr std::string_view kWatcherId = "cotime-watcher";
[[nodiscard]] std::filesystem::path watcher_socket(const Devices& devices);

// Lets a machine have an NVDIMM, as the value of -machine.
constexpr std::string_view kTakesNvdimms = "nvdimm=on";

// Options and their values, in pairs. The private region's device comes last. An NVDIMM needs a watcher.
[[nodiscard]] std::vector<std::string> qemu_arguments(const Devices& devices);

// The same, with a watcher for any carrier.
[[nodiscard]] std::vector<std::string> watched_arguments(const Devices& devices);

// Quoted for a shell, and by default a pair a line.
[[nodiscard]] std::string as_shell_lines(const std::vector<std::string>& arguments,
                                         std::string_view between_pairs = " \\\n");

}  // namespace cotime::vm
