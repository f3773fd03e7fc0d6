#include "vm/devices.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cctype>

#include "base/errors.h"
#include "transport/device.h"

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
  return plain(text, "._-/=,") ? text : fmt::format("'{}'", boost::replace_all_copy(text, "'", "'\\''"));
}

}  // namespace

std::string_view name(Carrier carrier) { return carrier == Carrier::kPmem ? "pmem" : "ivshmem"; }

Carrier carrier_named(std::string_view text) {
  for (const Carrier carrier : {Carrier::kPmem, Carrier::kIvshmem}) {
    if (text == name(carrier)) return carrier;
  }
  throw BadInput(fmt::format("the carrier {:?} is not pmem or ivshmem", text));
}

std::vector<std::string> qemu_arguments(const Devices& devices) {
  std::vector<std::string> arguments;
  const auto add = [&arguments](std::string_view id, const std::filesystem::path& file, std::size_t size,
                                std::string_view device) {
    arguments.insert(arguments.end(),
                     {"-object",
                      fmt::format("memory-backend-file,id={},share=on,size={}M,mem-path={}", id, size >> 20U,
                                  boost::replace_all_copy(file.string(), ",", ",,")),
                      "-device", fmt::format("{},memdev={}", device, id)});
  };
  if (devices.carrier == Carrier::kPmem) {
    add(kRegionBackend, devices.region, regions::kPmemFileSize, "virtio-pmem-pci");
  } else {
    add("cotime-ring", devices.ring, transport::kRingDeviceSize, "ivshmem-plain");
    add(kRegionBackend, devices.region, transport::kPrivateDeviceSize, "ivshmem-plain");
  }
  return arguments;
}

std::string as_shell_lines(const std::vector<std::string>& arguments) {
  std::vector<std::string> lines;
  for (std::size_t i = 0; i + 1 < arguments.size(); i += 2) {
    lines.push_back(arguments[i] + " " + shell_word(arguments[i + 1]));
  }
  return fmt::format("{}\n", fmt::join(lines, " \\\n"));
}

}  // namespace cotime::vm
