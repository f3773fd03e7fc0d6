#include "cli/vm_snippets.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cctype>
#include <tuple>

#include "transport/device.h"

namespace cotime::cli {
namespace {

constexpr std::size_t kRingMebibytes = transport::kRingDeviceSize >> 20;
constexpr std::size_t kRegionMebibytes = transport::kPrivateDeviceSize >> 20;

// True if the text needs no quoting in XML or in a shell.
bool plain(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char c) {
    return std::isalnum(c) != 0 ||
           std::string_view{"._-/=,"}.find(static_cast<char>(c)) != std::string_view::npos;
  });
}

std::string shell_word(const std::string& text) {
  return plain(text) ? text : fmt::format("'{}'", boost::replace_all_copy(text, "'", "'\\''"));
}

// The role "peer" keeps a saved or migrated VM from bringing old bytes back into a live region.
std::string shmem_element(const std::filesystem::path& alias, std::size_t mebibytes) {
  return fmt::format(
      "<shmem name='{}' role='peer'>\n"
      "  <model type='ivshmem-plain'/>\n"
      "  <size unit='M'>{}</size>\n"
      "</shmem>\n",
      alias.filename().string(), mebibytes);
}

}  // namespace

std::optional<std::filesystem::path> libvirt_alias(const std::filesystem::path& file) {
  const auto folder = file.parent_path();
  if (folder.parent_path() != "/dev/shm" || !plain(file.string())) return std::nullopt;
  return folder.string() + "-" + file.filename().string();
}

std::string libvirt_devices(const VmFiles& files) {
  return shmem_element(files.ring, kRingMebibytes) + shmem_element(files.region, kRegionMebibytes);
}

std::vector<std::string> qemu_arguments(const VmFiles& files) {
  std::vector<std::string> arguments;
  for (const auto& [id, file, mebibytes] : {std::tuple{"cotime-ring", files.ring, kRingMebibytes},
                                            {"cotime-region", files.region, kRegionMebibytes}}) {
    arguments.insert(arguments.end(),
                     {"-object",
                      fmt::format("memory-backend-file,id={},share=on,size={}M,mem-path={}", id, mebibytes,
                                  boost::replace_all_copy(file.string(), ",", ",,")),
                      "-device", fmt::format("ivshmem-plain,memdev={}", id)});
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
