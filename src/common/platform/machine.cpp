#include "common/platform/machine.h"

#include <sys/utsname.h>

#include <fstream>
#include <stdexcept>

#include "common/base/errors.h"

namespace cotime::platform {

std::string first_word_of(const std::filesystem::path& file) {
  std::string word;
  std::ifstream{file} >> word;
  return word;
}

std::string machine_id(const std::filesystem::path& root) {
  // systemd leaves "uninitialized" in an image that has not finished its first boot.
  if (auto id = first_word_of(root / "etc/machine-id"); !id.empty() && id != "uninitialized") return id;
  utsname names{};
  if (::uname(&names) != 0) throw_errno("there is no machine id, and the host name cannot be read");
  return std::string{kHostNamePrefix} + names.nodename;
}

std::string boot_id(const std::filesystem::path& root) {
  const auto file = root / "proc/sys/kernel/random/boot_id";
  auto id = first_word_of(file);
  if (id.empty()) throw std::runtime_error("cannot read " + file.string() + "; is /proc mounted?");
  return id;
}

}  // namespace cotime::platform
