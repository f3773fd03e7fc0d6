#include "clock/page/files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <cerrno>
#include <new>
#include <utility>

#include "common/platform/lost_pages.h"
#include "common/platform/pluggable.h"

namespace cotime::clock {
namespace {

using platform::Access;
using platform::Descriptor;

int protection_for(Access access) { return PROT_READ | (access == Access::kWrite ? PROT_WRITE : 0); }

Descriptor open_file(const char* path, Access access) {
  return Descriptor{::open(path, (access == Access::kWrite ? O_RDWR : O_RDONLY) | O_NONBLOCK | O_CLOEXEC)};
}

// Maps the start of a file over `part`. Returns 0 or an errno.
template <class Part>
int map_file(Part& part, Access access, const Descriptor& file, const struct stat& facts) {
  const bool device = S_ISCHR(facts.st_mode);
  if (!device && std::cmp_less(facts.st_size, sizeof part)) return EINVAL;
  if (!platform::map_over(&part, sizeof part, protection_for(access), file.get())) return errno;
  // A hole that a full file system cannot fill would raise SIGBUS.
  const int populate = access == Access::kWrite ? MADV_POPULATE_WRITE : MADV_POPULATE_READ;
  return !device && ::madvise(&part, sizeof part, populate) != 0 && errno == EFAULT ? ENOSPC : 0;
}

int check_boot(const BootId& boot, const Descriptor& file, const Files* earlier) {
  // A filter that came after the opening may not allow the question.
  if (earlier != nullptr) return earlier->notes.in_memory || boot == earlier->notes.header.boot ? 0 : ESTALE;
  return is_in_memory(file) || boot == this_boot() ? 0 : ESTALE;
}

int map_counter(Files::Notes& notes) {
  const PageHeader& header = notes.header;
  notes.shared.counter = platform::Counter(header.tick_scale);
  if (header.tick_scale != 0) return 0;
  const Descriptor file = open_file(header.counter.data(), Access::kRead);
  struct stat facts{};
  if (file.get() < 0 || ::fstat(file.get(), &facts) != 0) return errno;
  if (!is_counter_of(header, facts)) return ESTALE;
  const auto size = static_cast<std::size_t>(facts.st_size);
  const void* const start = ::mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (start == MAP_FAILED) return errno;
  if (!platform::guard_against_loss(start, size, notes.lost)) {
    ::munmap(const_cast<void*>(start), size);
    return ENOMEM;
  }
  notes.counter_file = {static_cast<const std::byte*>(start), size};
  const auto& counter = *static_cast<const platform::CounterHeader*>(start);
  notes.shared.counter = platform::Counter(counter);
  return counter.fills(size) ? 0 : EINVAL;
}

// Under mlockall(), a process at its limit has room for new files only in place of the old.
Files* reserve(const Files* earlier) {
  const auto attempt = [] {
    return ::mmap(nullptr, sizeof(Files), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  };
  void* room = attempt();
  if (room == MAP_FAILED && errno == EAGAIN && earlier != nullptr) {
    ::munlock(earlier, sizeof *earlier);
    ::munlock(earlier->notes.counter_file.data(), earlier->notes.counter_file.size());
    room = attempt();
  }
  if (room == MAP_FAILED) return nullptr;
  auto* const files = static_cast<Files*>(room);
  if (platform::map_zeros_over(&files->ceiling_file, sizeof(Files) - sizeof(Page)) &&
      platform::guard_against_loss(
          files, offsetof(Files, notes),
          (new (&files->notes) Files::Notes{.region = files->region.data()})->lost)) {
    new (&files->handle) HandleState;
    return files;
  }
  ::munmap(room, sizeof(Files));
  return nullptr;
}

// Maps the file of that `number` over `part`, and gives its `facts`.
template <class Part>
int find_file(Part& part, std::uint64_t number, const char* path, Access access,
              std::span<const Descriptor> lent, struct stat& facts) {
  const auto take = [&](const Descriptor& file) {
    if (::fstat(file.get(), &facts) != 0 || platform::file_number(facts) != number) return ESTALE;
    return map_file(part, access, file, facts);
  };
  // Files on two file systems may have one number, so a loan that cannot be mapped is passed over.
  for (const Descriptor& file : lent) {
    if (const int failure = take(file); failure == 0 || failure == EAGAIN) return failure;
  }
  const Descriptor file = open_file(path, access);
  return file.get() < 0 ? errno : take(file);
}

// Another file system may give a new region the old one's inode. An absent device can say nothing.
bool region_fits(const Files& files, const struct stat& facts) {
  const PageHeader& header = files.notes.header;
  const records::Signal signal = files.host_status().signal();
  // The agent decides for itself whose region it is.
  if (files.notes.access == Access::kWrite || !signal.present() || files.claim().page == header.claim)
    return true;
  // Each launch of a VM puts a marked, unclaimed region behind the same device or file. An inode that a
  // reader still maps is not used again on its own file system.
  return files.claim().page == 0 &&
         (S_ISCHR(facts.st_mode) || (facts.st_dev == header.region_device && signal.marker() != 0));
}

}  // namespace

BootId this_boot() noexcept {
  BootId boot{};
  const Descriptor file = open_file("/proc/sys/kernel/random/boot_id", Access::kRead);
  return ::read(file.get(), boot.data(), boot.size()) > 0 ? boot : BootId{};
}

bool is_in_memory(const Descriptor& file) noexcept {
  struct statfs facts{};
  return ::fstatfs(file.get(), &facts) == 0 && facts.f_type == TMPFS_MAGIC;
}

void Unmap::operator()(Files* files) const noexcept {
  platform::stop_guarding(files);
  platform::forget_pluggable(&files->region);
  files->notes.trails = {};
  if (const auto file = files->notes.counter_file; !file.empty()) {
    platform::stop_guarding(file.data());
    ::munmap(const_cast<std::byte*>(file.data()), file.size());
  }
  ::munmap(files, sizeof *files);
}

int Files::map(const char* path, Access access, const Files* earlier, MappedFiles& result) noexcept {
  PageHeader header;
  {
    const Descriptor file = open_file(path, access);
    struct stat facts{};
    if (file.get() < 0 || ::fstat(file.get(), &facts) != 0) return errno;
    if (::pread(file.get(), &header, sizeof header, 0) != sizeof header || header.magic != PageHeader::kMagic)
      return EINVAL;
    if (header.version != PageHeader::kVersion) return EPROTO;
    if (const int failure = check_boot(header.boot, file, earlier)) return failure;
    result.reset(reserve(earlier));
    if (!result) return errno;
    if (const int failure = map_file(result->page, access, file, facts)) return failure;
    if (header.inode != facts.st_ino) return ESTALE;  // A copy, which is older than what readers have seen.
    result->notes.page_file = facts;
    result->notes.in_memory = earlier != nullptr ? earlier->notes.in_memory : is_in_memory(file);
  }
  Notes& notes = result->notes;
  header.counter.back() = '\0';
  notes.access = access;
  notes.header = header;
  notes.shared = {.page = &result->page,
                  .ceiling = &result->ceiling_file.word,
                  .vmclock = &result->vmclock,
                  .lost = &notes.lost,
                  .latest = &result->ceiling_file.latest};
  return map_counter(notes);
}

int Files::attach_markers(const char* vmclock_path, const char* region_path,
                          std::span<const Descriptor> lent) noexcept {
  struct stat facts{};
  const PageHeader& header = notes.header;
  int failure = 0;
  if (header.vmclock_file != 0)
    failure = find_file(vmclock, header.vmclock_file, vmclock_path, Access::kRead, lent, facts);
  if (failure == 0) failure = find_file(region, header.region_file, region_path, notes.access, lent, facts);
  if (failure == 0 && !region_fits(*this, facts)) failure = ESTALE;
  if (failure == 0 && notes.access == Access::kWrite &&
      !platform::note_pluggable(&region, sizeof region, region_path))
    failure = ENOMEM;
  if (failure != 0) {
    platform::map_zeros_over(&region, offsetof(Files, notes) - offsetof(Files, region));
    return failure;
  }
  if (::stat(region_path, &notes.region_file) != 0 || !platform::is_same_file(notes.region_file, facts))
    notes.region_file = {};
  notes.region_is_device = S_ISCHR(facts.st_mode);
  notes.shared.status = &host_status();
  // Locking memory does not map a device's pages.
  static_cast<void>(view_of(notes.shared, {}));
  static_cast<void>(translations().closed());
  return 0;
}

int Files::attach_ceiling(const char* path, Access access, std::span<const Descriptor> lent) noexcept {
  struct stat facts{};
  const int failure = find_file(ceiling_file, notes.header.ceiling_file, path, access, lent, facts);
  if (failure != 0) return failure == EINVAL ? ESTALE : failure;
  notes.ceiling_file = facts;
  notes.shared.member = access == Access::kWrite;
  return 0;
}

bool Files::share_markers(const Files& earlier) noexcept {
  const Notes& theirs = earlier.notes;
  if (earlier.claim().page != notes.header.claim || theirs.header.vmclock_file != notes.header.vmclock_file)
    return false;
  notes.region = theirs.region;
  notes.region_file = theirs.region_file;
  notes.region_is_device = theirs.region_is_device;
  notes.shared.status = theirs.shared.status;
  notes.shared.vmclock = theirs.shared.vmclock;
  return true;
}

// A member that is still here may try a swap, so the zeros can be written.
void Files::release(const Files& next) const noexcept {
  notes.lost = true;
  const bool shared = next.notes.region == region.data();
  platform::map_zeros_over(const_cast<Files*>(this),
                           shared ? offsetof(Files, region) : offsetof(Files, notes));
  ::munlock(this, shared ? offsetof(Files, region) : sizeof *this);
}

}  // namespace cotime::clock
