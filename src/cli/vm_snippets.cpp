#include "cli/vm_snippets.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cctype>

#include "transport/device.h"

namespace cotime::cli {
namespace {

std::string shell_word(const std::string& text) {
  const bool plain = std::ranges::all_of(text, [](unsigned char c) {
    return std::isalnum(c) != 0 ||
           std::string_view{"._-/=,"}.find(static_cast<char>(c)) != std::string_view::npos;
  });
  return plain ? text : fmt::format("'{}'", boost::replace_all_copy(text, "'", "'\\''"));
}

}  // namespace

std::vector<std::string> qemu_arguments(const vm::Devices& devices) {
  std::vector<std::string> arguments;
  const auto add = [&arguments](std::string_view id, const std::filesystem::path& file, std::size_t size,
                                std::string_view device) {
    arguments.insert(arguments.end(),
                     {"-object",
                      fmt::format("memory-backend-file,id={},share=on,size={}M,mem-path={}", id, size >> 20U,
                                  boost::replace_all_copy(file.string(), ",", ",,")),
                      "-device", fmt::format("{},memdev={}", device, id)});
  };
  if (devices.carrier == transport::Carrier::kPmem) {
    add("cotime-region", devices.region, transport::kPmemFileSize, "virtio-pmem-pci");
  } else {
    add("cotime-ring", devices.ring, transport::kRingDeviceSize, "ivshmem-plain");
    add("cotime-region", devices.region, transport::kPrivateDeviceSize, "ivshmem-plain");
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

}  // namespace cotime::cli
