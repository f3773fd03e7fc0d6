#include "clock/page.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "base/errors.h"

namespace cotime::clock {

void PathField::set(const std::filesystem::path& path) {
  const std::string text = path.empty() ? "" : std::filesystem::absolute(path).string();
  if (text.size() >= text_.size()) throw BadInput(text + " is longer than 1023 bytes");
  for (std::size_t i = 0; i < text_.size(); ++i)
    text_[i].store(i < text.size() ? text[i] : '\0', std::memory_order_relaxed);
}

std::array<char, 1024> PathField::get() const {
  std::array<char, 1024> text{};
  for (std::size_t i = 0; i + 1 < text.size(); ++i) text[i] = text_[i].load(std::memory_order_relaxed);
  return text;
}

BootId this_boot() {
  const auto file = platform::Descriptor::open("/proc/sys/kernel/random/boot_id", O_RDONLY);
  BootId boot{};
  if (::read(file.get(), boot.data(), boot.size()) <= 0) throw_errno("cannot read the boot id");
  return boot;
}

platform::Mapping map_page(const std::filesystem::path& path, platform::Access access) {
  const auto refusal = [&](int code, const std::string& why) {
    return std::system_error(code, std::generic_category(), path.string() + " " + why);
  };
  const auto file = platform::Descriptor::open(path, O_RDONLY | O_NONBLOCK);
  std::array<std::uint64_t, 2> start{};
  if (::pread(file.get(), start.data(), sizeof start, 0) != sizeof start || start[0] != PageHeader::kMagic)
    throw refusal(EINVAL, "is not a clock page");
  if (start[1] != PageHeader::kVersion) {
    throw refusal(EPROTO, "has layout version " + std::to_string(start[1]) + ", not " +
                              std::to_string(PageHeader::kVersion));
  }
  platform::Mapping mapping(path, access, sizeof(Page));
  if (mapping.as<Page>().header.boot != this_boot()) throw refusal(ESTALE, "is from an earlier boot");
  return mapping;
}

std::filesystem::path beside(const std::filesystem::path& page, const char* suffix) {
  return std::filesystem::weakly_canonical(std::filesystem::absolute(page)) += suffix;
}

}  // namespace cotime::clock
