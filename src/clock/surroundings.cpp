#include "clock/surroundings.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "base/errors.h"

namespace cotime::clock {
namespace {

std::optional<platform::Mapping> counter_file_of(const PageHeader& header) {
  if (header.tick_scale != 0) return std::nullopt;
  return map_counter_file(header.counter.get().data());
}

}  // namespace

std::uint64_t inode_of(const std::filesystem::path& path) {
  if (path.empty()) return 0;
  struct stat facts{};
  if (::stat(path.c_str(), &facts) != 0) throw_errno("cannot examine " + path.string());
  return facts.st_ino;
}

platform::Mapping map_counter_file(const std::filesystem::path& path) {
  using platform::CounterHeader;
  platform::Mapping file(path, platform::Access::kRead);
  const auto& header = file.as<const CounterHeader>();
  if (file.size() < sizeof header || header.magic != CounterHeader::kMagic || header.segment_shift >= 64 ||
      header.segment_count == 0 ||
      header.segment_count > (file.size() - sizeof header) / sizeof(platform::CounterSegment)) {
    throw BadInput(path.string() + " is not a whole counter file");
  }
  return file;
}

Window::Window(std::size_t size)
    : size_(size), address_(::mmap(nullptr, size_, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
  if (address_ == MAP_FAILED) throw_errno("cannot reserve a page");
}

Window::~Window() { ::munmap(address_, size_); }

int Window::show(const PathField& path, std::uint64_t inode) noexcept {
  if (inode_.load(std::memory_order_acquire) == inode) return 0;
  const platform::Descriptor file{inode == 0 ? -1
                                             : ::open(path.get().data(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  if (inode != 0) {
    struct stat facts{};
    if (file.get() < 0 || ::fstat(file.get(), &facts) != 0) return errno;
    if (facts.st_ino != inode) return ESTALE;
    if (!S_ISCHR(facts.st_mode) && std::cmp_less(facts.st_size, size_))
      return EINVAL;  // Reading it would raise SIGBUS.
  }
  const int kind = inode == 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED;
  // Other threads see the old page or the new. ThreadSanitizer takes libc's mmap for a racing write to it.
  if (::syscall(SYS_mmap, address_, size_, long{PROT_READ}, long{kind | MAP_FIXED}, long{file.get()}, 0L) ==
      -1)
    return errno;
  inode_.store(inode, std::memory_order_release);
  return 0;
}

Surroundings::Surroundings(const Page& page)
    : counter_file_(counter_file_of(page.header)),
      counter_(counter_file_ ? platform::Counter(counter_file_->as<const platform::CounterHeader>())
                             : platform::Counter(page.header.tick_scale)) {}

int Surroundings::follow(const Page& page, const MarkerFiles& files) noexcept {
  if (files_digest() == files.digest()) return 0;
  if (const int failure = vmclock_.show(page.vmclock, files.vmclock)) return failure;
  if (const int failure = region_.show(page.region, files.region)) return failure;
  files_digest_.store(files.digest(), std::memory_order_release);
  return 0;
}

}  // namespace cotime::clock
