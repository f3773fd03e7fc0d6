#include "hypervisor/devices.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cctype>

#include "common/base/errors.h"
#include "protocol/transport/device.h"

namespace cotime::vm {
namespace {

using regions::Carrier;

// True if the text has only letters, digits and these signs.
bool plain(std::string_view text, std::string_view signs) {
  return std::ranges::all_of(text, [signs](char c) {
    return std::isalnum(static_cast<unsigned char>(c)) != 0 || signs.find(c) != std::string_view::npos;
  });
}

std::string shell_word(const std::string& text) {
  return plain(text, "._-/=,:") ? text : fmt::format("'{}'", boost::replace_all_copy(text, "'", "'\\''"));
}

std::string in_option(const std::filesystem::path& file) {
  return boost::replace_all_copy(file.string(), ",", ",,");
}

std::string in_bus_address(const std::filesystem::path& file) {
  std::string text;
  for (const char c : file.string())
    text += plain({&c, 1}, "._-/") ? std::string{c} : fmt::format("%{:02x}", static_cast<unsigned char>(c));
  return text;
}

}  // namespace

std::string_view name(Carrier carrier) {
  if (carrier == Carrier::kNvdimm) return "nvdimm";
  return carrier == Carrier::kPmem ? "pmem" : "ivshmem";
}

Carrier carrier_named(std::string_view text) {
  for (const Carrier carrier : {Carrier::kPmem, Carrier::kNvdimm, Carrier::kIvshmem}) {
    if (text == name(carrier)) return carrier;
  }
  throw BadInput(fmt::format("the carrier {:?} is not pmem, nvdimm or ivshmem", text));
}

std::filesystem::path watcher_socket(const Devices& devices) {
  return devices.region.parent_path() / ("qemu-" + devices.region.filename().string());
}

std::vector<std::string> qemu_arguments(const Devices& devices) {
  std::vector<std::string> arguments;
  const auto add = [&arguments](std::string_view id, const std::filesystem::path& file, std::size_t size,
                                std::string_view device) {
    arguments.insert(arguments.end(), {"-object",
                                       fmt::format("memory-backend-file,id={},share=on,size={}M,mem-path={}",
                                                   id, size >> 20U, in_option(file)),
                                       "-device", fmt::format("{},memdev={}", device, id)});
  };
  if (devices.carrier == Carrier::kPmem) {
    add(kRegionBackend, devices.region, regions::kPmemFileSize, "virtio-pmem-pci");
  } else if (devices.carrier == Carrier::kNvdimm) {
    // With id-list, QEMU neither saves nor loads the VM unless the watcher answers.
    arguments = {"-machine", std::string{kTakesNvdimms}, "-object",
                 fmt::format("dbus-vmstate,id={0},id-list={0},addr=unix:path={1}", kWatcherId,
                             in_bus_address(watcher_socket(devices)))};
    add(kRegionBackend, devices.region, regions::kPmemFileSize, "nvdimm,id=cotime-nvdimm");
  } else {
    add("cotime-ring", devices.ring, transport::kRingDeviceSize, "ivshmem-plain");
    add(kRegionBackend, devices.region, transport::kPrivateDeviceSize, "ivshmem-plain");
  }
  return arguments;
}

std::vector<std::string> watched_arguments(const Devices& devices) {
  auto arguments = qemu_arguments(devices);
  if (devices.carrier != Carrier::kNvdimm) {
    arguments.insert(arguments.begin(), {"-chardev", fmt::format("socket,id={},path={}", kWatcherId,
                                                                 in_option(watcher_socket(devices)))});
  }
  return arguments;
}

std::string as_shell_lines(const std::vector<std::string>& arguments, std::string_view between_pairs) {
  std::vector<std::string> lines;
  for (std::size_t i = 0; i + 1 < arguments.size(); i += 2) {
    lines.push_back(arguments[i] + " " + shell_word(arguments[i + 1]));
  }
  return fmt::format("{}\n", fmt::join(lines, between_pairs));
}

}  // namespace cotime::vm
