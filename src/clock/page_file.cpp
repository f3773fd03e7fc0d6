#include "clock/page_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string>
#include <system_error>
#include <utility>

#include "base/errors.h"

namespace cotime::clock {
namespace {

using platform::Access;
using platform::Descriptor;

BootId this_boot() {
  const auto file = Descriptor::open("/proc/sys/kernel/random/boot_id", O_RDONLY);
  BootId boot{};
  if (::read(file.get(), boot.data(), boot.size()) <= 0) throw_errno("cannot read the boot id");
  return boot;
}

bool in_memory(const std::filesystem::path& path) {
  struct statfs facts{};
  return ::statfs(path.c_str(), &facts) == 0 && facts.f_type == TMPFS_MAGIC;
}

template <class T>
bool read_at(const Descriptor& file, std::size_t offset, T& value) {
  return ::pread(file.get(), &value, sizeof value, static_cast<off_t>(offset)) == sizeof value;
}

// The layout version, or 0 if the file is no clock page.
std::uint64_t version_of(const std::filesystem::path& path) {
  std::array<std::uint64_t, 2> start{};
  return read_at(Descriptor::open(path, O_RDONLY | O_NONBLOCK), 0, start) && start[0] == PageHeader::kMagic
             ? start[1]
             : 0;
}

// Spoils the digest of markers in the entry in force, which its readers take for a disruption.
void void_version_1(const std::filesystem::path& path) {
  constexpr std::size_t kHead = 4096;
  constexpr std::size_t kFirstEntry = 8192;
  constexpr std::size_t kEntrySize = 320;
  constexpr std::size_t kEntries = 1024;
  constexpr std::size_t kDigest = 8;
  const platform::Mapping old(path, Access::kWrite, kFirstEntry);
  const std::uint64_t generation = old.as<std::atomic<std::uint64_t>>(kHead).load() / 2;
  const std::size_t digest = kFirstEntry + generation % kEntries * kEntrySize + kDigest;
  // The file is sparse, so only that one page is mapped.
  const platform::Mapping entry(path, Access::kWrite, digest % 4096 + 8, digest / 4096 * 4096);
  entry.as<std::atomic<std::uint64_t>>(digest % 4096) += 0x9E37'79B9'7F4A'7C15U;
}

// Removes a page that cannot be continued, and refuses to remove anything else.
void clear_place(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return;
  const std::uint64_t version = version_of(path);
  if (version == 0) throw BadInput(path.string() + " exists and is not a clock page");
  // Its applications could not be told.
  if (version > PageHeader::kVersion) {
    throw BadInput(path.string() + " has layout version " + std::to_string(version) +
                   "; go back to the release that made it, or stop the applications and delete it");
  }
  if (version == 1) void_version_1(path);
  std::filesystem::remove(path);
}

// `start` is the beginning of the page, of which the rest is zeros.
void create_page(const std::filesystem::path& path, std::string& start) {
  clear_place(path);
  const bool created = platform::create_whole(path, start, sizeof(Page), 0644, [&](ino_t inode) {
    std::memcpy(start.data() + offsetof(PageHeader, inode), &inode, sizeof inode);
  });
  if (!created) throw BadInput(path.string() + " was taken by another program");
}

// ThreadSanitizer takes libc's mmap for a write that races with other threads' reads.
bool map_over(const Page& page, const Descriptor& file, int protection) {
  return ::syscall(SYS_mmap, &page, sizeof page, long{protection},
                   long{MAP_SHARED | MAP_FIXED | MAP_POPULATE}, long{file.get()}, 0L) != -1;
}

}  // namespace

platform::Mapping map_page(const std::filesystem::path& path, Access access) {
  const auto refusal = [&](int code, const std::string& why) {
    return std::system_error(code, std::generic_category(), path.string() + " " + why);
  };
  const std::uint64_t version = version_of(path);
  if (version == 0) throw refusal(EINVAL, "is not a clock page");
  if (version != PageHeader::kVersion) {
    throw refusal(EPROTO, "has layout version " + std::to_string(version) + ", not " +
                              std::to_string(PageHeader::kVersion));
  }
  platform::Mapping mapping(path, access, sizeof(Page));
  // A sandbox may hide the boot id, and a container may have its own. A file in memory needs none.
  const bool may_be_old = access == Access::kWrite || !in_memory(path);
  if (may_be_old && mapping.as<Page>().header.boot != this_boot())
    throw refusal(ESTALE, "is from an earlier boot");
  return mapping;
}

void void_earlier_page(const std::filesystem::path& path) {
  if (version_of(path) == 1) void_version_1(path);
}

platform::Mapping take_page(const std::filesystem::path& path, const Sources& sources) {
  const std::filesystem::path& counter = sources.counter;
  try {
    auto mapping = map_page(path, Access::kWrite);
    const Page& page = mapping.as<Page>();
    // A copy of a page is older than what its readers have seen.
    if (page.header.counter_file == file_identity(counter) && !is_orphan(page, path.c_str())) return mapping;
  } catch (const std::system_error& error) {
    const int code = error.code().value();
    if (code != ENOENT && code != ESTALE && code != EINVAL && code != EPROTO) throw;
  }
  PageHeader header{.boot = this_boot(), .counter_file = file_identity(counter), .counter = text_of(counter)};
  if (counter.empty()) {
    header.tick_scale = platform::nominal_tick_scale();
    header.plain_scale = platform::Counter(header.tick_scale).plain().scale;
  } else {
    static_cast<void>(map_counter_file(counter));
  }
  std::string start(offsetof(Page, entries) + sizeof(Entry), '\0');
  const auto put = [&](std::size_t offset, const auto& value) {
    std::memcpy(&start[offset], &value, sizeof value);
  };
  put(0, header);
  // Generations start at any first entry, so that a reader that moves here from another page never finds the
  // head unchanged.
  put(offsetof(Page, head_word), Head::of(std::uint64_t{::arc4random()} << 24U, true));
  // Zeros are the entry of an unset clock. It names the files, so that every handle maps them as it opens.
  put(offsetof(Page, entries) + offsetof(Entry, files),
      MarkerFiles{file_identity(sources.vmclock), file_identity(sources.region)});
  put(offsetof(Page, vmclock), text_of(sources.vmclock));
  put(offsetof(Page, region), text_of(sources.region));
  create_page(path, start);
  return map_page(path, Access::kWrite);
}

platform::Mapping move_page(Page& page, const std::filesystem::path& path) {
  std::string copy(reinterpret_cast<const char*>(&page), sizeof page);
  create_page(path, copy);
  const auto file = Descriptor::open(path, O_RDWR);
  platform::Mapping second = map_page(path, Access::kWrite);
  if (!map_over(page, file, PROT_READ | PROT_WRITE)) throw_errno("cannot map " + path.string());
  return second;
}

bool is_orphan(const Page& page, const char* path) noexcept {
  struct stat facts{};
  return ::stat(path, &facts) != 0 || facts.st_ino != page.header.inode;
}

bool map_successor(const Page& page, const char* path) noexcept {
  if (!is_orphan(page, path)) return false;
  const Descriptor file{::open(path, O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  struct stat facts{};
  PageHeader header;
  std::uint64_t is_set = 0;
  return file.get() >= 0 && ::fstat(file.get(), &facts) == 0 &&
         std::cmp_greater_equal(facts.st_size, sizeof page) && read_at(file, 0, header) &&
         read_at(file, offsetof(Page, is_set), is_set) && header.magic == PageHeader::kMagic &&
         header.version == PageHeader::kVersion && header.inode == facts.st_ino &&
         header.inode != page.header.inode && header.boot == page.header.boot &&
         header.counter_file == page.header.counter_file && (is_set != 0 || page.is_set.load() == 0) &&
         map_over(page, file, PROT_READ);
}

std::filesystem::path beside(const std::filesystem::path& page, const char* suffix) {
  return std::filesystem::weakly_canonical(std::filesystem::absolute(page)) += suffix;
}

}  // namespace cotime::clock
