#include "clock/pair.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <new>
#include <utility>

#include "clock/epoch.h"
#include "platform/lost_pages.h"
#include "platform/nonce.h"
#include "records/host_info.h"
#include "transport/checksummed.h"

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

// False if touching this page would raise SIGBUS.
bool has_memory(const void* page) {
  const int callers_errno = errno;
  const bool found = ::madvise(const_cast<void*>(page), 1, MADV_POPULATE_READ) == 0;
  errno = callers_errno;
  return found;
}

int check_boot(const BootId& boot, const Descriptor& file, Access access, const Pair* earlier) {
  if (earlier != nullptr) return boot == earlier->notes.boot ? 0 : ESTALE;
  // A sandbox may hide the boot id, and a container may have its own. A file in memory needs none.
  struct statfs facts{};
  if (access == Access::kRead && ::fstatfs(file.get(), &facts) == 0 && facts.f_type == TMPFS_MAGIC) return 0;
  return boot == this_boot() ? 0 : ESTALE;
}

int map_counter(Pair::Notes& notes, const PageHeader& header) {
  notes.plain_scale = header.plain_scale;
  notes.counter = platform::Counter(header.tick_scale);
  if (header.tick_scale != 0) return 0;
  const Descriptor file = open_file(header.counter.data(), Access::kRead);
  struct stat facts{};
  if (file.get() < 0 || ::fstat(file.get(), &facts) != 0) return errno;
  const auto size = static_cast<std::size_t>(facts.st_size);
  const void* const start = ::mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (start == MAP_FAILED) return errno;
  if (!platform::guard_against_loss(start, size, notes.cut_short)) {
    ::munmap(const_cast<void*>(start), size);
    return ENOMEM;
  }
  notes.counter_file = {static_cast<const std::byte*>(start), size};
  const auto& counter = *static_cast<const platform::CounterHeader*>(start);
  notes.counter = platform::Counter(counter);
  return counter.fills(size) ? 0 : EINVAL;
}

// Under mlockall(), a process at its limit has room for a new pair only in place of the old.
Pair* reserve(const Pair* earlier) {
  const auto attempt = [] {
    return ::mmap(nullptr, sizeof(Pair), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  };
  void* room = attempt();
  if (room == MAP_FAILED && errno == EAGAIN && earlier != nullptr) {
    ::munlock(earlier, sizeof *earlier);
    ::munlock(earlier->notes.counter_file.data(), earlier->notes.counter_file.size());
    room = attempt();
  }
  if (room == MAP_FAILED) return nullptr;
  auto* const pair = static_cast<Pair*>(room);
  if (platform::map_zeros_over(&pair->region, sizeof(Pair) - sizeof(Page)) &&
      platform::guard_against_loss(pair, offsetof(Pair, notes),
                                   (new (&pair->notes) Pair::Notes{})->cut_short))
    return pair;
  ::munmap(room, sizeof(Pair));
  return nullptr;
}

records::Account account_beside(const records::HostStatus& status) {
  const auto* const region = reinterpret_cast<const std::byte*>(&status) - records::kHostStatusOffset;
  const auto info =
      reinterpret_cast<const transport::Checksummed<records::HostInfo>*>(region + records::kHostInfoOffset)
          ->read();
  return info ? info->account : records::Account{};
}

}  // namespace

BootId this_boot() noexcept {
  BootId boot{};
  const Descriptor file = open_file("/proc/sys/kernel/random/boot_id", Access::kRead);
  return ::read(file.get(), boot.data(), boot.size()) > 0 ? boot : BootId{};
}

std::uint64_t draw_private_epoch() { return kPrivateEpochs | platform::nonce() >> 16U; }

void Unmap::operator()(Pair* pair) const noexcept {
  platform::stop_guarding(pair);
  if (const auto file = pair->notes.counter_file; !file.empty()) {
    platform::stop_guarding(file.data());
    ::munmap(const_cast<std::byte*>(file.data()), file.size());
  }
  ::munmap(pair, sizeof *pair);
}

int Pair::map(const char* path, Access access, const Pair* earlier, MappedPair& result) noexcept {
  PageHeader header;
  {
    const Descriptor file = open_file(path, access);
    struct stat facts{};
    if (file.get() < 0 || ::fstat(file.get(), &facts) != 0) return errno;
    if (::pread(file.get(), &header, sizeof header, 0) != sizeof header || header.magic != PageHeader::kMagic)
      return EINVAL;
    if (header.version != PageHeader::kVersion) return EPROTO;
    if (const int failure = check_boot(header.boot, file, access, earlier)) return failure;
    result.reset(reserve(earlier));
    if (!result) return errno;
    if (const int failure = map_file(result->page, access, file, facts)) return failure;
    if (header.inode != facts.st_ino) return ESTALE;  // A copy, which is older than what readers have seen.
    result->notes.page_file = facts;
  }
  result->notes.access = access;
  result->notes.boot = header.boot;
  result->notes.consent_word = result->page.consent_word();
  result->notes.at_opening = result->page.entry();
  header.counter.back() = '\0';
  return map_counter(result->notes, header);
}

int Pair::attach(const Entry& entry, const char* vmclock_path, const char* region_path,
                 std::span<const Descriptor> lent) noexcept {
  struct stat facts{};
  const auto find = [&](auto& part, std::uint64_t number, const char* path, Access access) {
    const auto take = [&](const Descriptor& file) {
      if (::fstat(file.get(), &facts) != 0 || platform::file_number(facts) != number) return ESTALE;
      return map_file(part, access, file, facts);
    };
    if (number == 0) return 0;
    for (const Descriptor& file : lent) {
      if (const int failure = take(file); failure != ESTALE) return failure;
    }
    const Descriptor file = open_file(path, access);
    return file.get() < 0 ? errno : take(file);
  };
  int failure = find(vmclock, entry.files.vmclock, vmclock_path, Access::kRead);
  if (failure == 0) failure = find(region, entry.files.region, region_path, notes.access);
  if (failure == 0) failure = find(region_again, entry.files.region, region_path, Access::kRead);
  if (failure == 0 && !region_fits(entry, facts)) failure = ESTALE;
  if (failure != 0) {
    platform::map_zeros_over(&region, offsetof(Pair, copy) - offsetof(Pair, region));
    return failure;
  }
  if (::stat(region_path, &notes.region_file) != 0 || !platform::is_same_file(notes.region_file, facts))
    notes.region_file = {};
  notes.region_is_device = S_ISCHR(facts.st_mode);
  notes.files = entry.files;
  notes.files_digest = entry.files.digest();
  // Locking memory does not map a device's pages.
  static_cast<void>(markers(host_status()));
  static_cast<void>(translations().closed());
  return 0;
}

// Another file system may give a new region the old one's inode. An absent device can say nothing.
bool Pair::region_fits(const Entry& entry, const struct stat& facts) const {
  const records::Signal signal = host_status().signal();
  if (entry.claim == 0 || !signal.present() || claim().page == entry.claim) return true;
  // Each launch of a VM puts a marked, unclaimed region behind the same device or file. An inode that a
  // reader still maps is not used again on its own file system.
  return claim().page == 0 &&
         (S_ISCHR(facts.st_mode) || (facts.st_dev == page.region_device && signal.marker() != 0));
}

void Pair::attach_copy(const char* path) noexcept {
  const Descriptor file = open_file(path, notes.access);
  if (::fstat(file.get(), &notes.copy_file) != 0 || map_file(copy, notes.access, file, notes.copy_file) == 0)
    return;
  notes.copy_file = {};
  platform::map_zeros_over(&copy, sizeof copy);
}

bool Pair::vouches_for(Head head, const Entry& entry) const {
  const Entry& first = notes.at_opening;
  if (entry.is_blank() || !page.intact()) return false;
  if (entry.claim == 0 || first.claim == 0) return true;  // Release 0.3.0 keeps to neither rule below.
  // The agent notes a generation only after it has moved the head there.
  const std::uint64_t reached = copy.generation;
  return entry.files == first.files && (reached <= head.generation() || reached <= page.head().generation() ||
                                        copy.load().claim != entry.claim);
}

Entry Pair::salvage() const {
  Entry entry = copy.load();
  if (entry.claim != 0 && (entry.claim == notes.at_opening.claim || notes.at_opening.claim == 0))
    return entry;
  // The model from the opening may be days off by now. This one stands, and only the host's time moves it.
  entry = notes.at_opening;
  Terms& terms = entry.terms;
  terms.model = unbounded({.ceiling = terms.model.ceiling, .epoch = terms.model.epoch});
  terms.published_at = {};
  terms.follows_host = true;
  return entry;
}

void Pair::release() const noexcept {
  platform::map_zeros_over(const_cast<Pair*>(this), offsetof(Pair, notes), PROT_READ);
  ::munlock(this, sizeof *this);
}

View Pair::look(records::Signal known) const {
  for (Markers seen{known, 0};;) {
    const records::HostStatus& status = watched_status();
    View view;
    // Before the counter, or it may be later than the reading for no fault of the clock's.
    view.host = {status.timescale.load(), host_time(status.host_time_ns.load())};
    if (seen.signal != known) view.look_behind(seen.signal, status);
    if (seen.signal != known && notes.access == Access::kWrite) view.account = account_beside(status);
    view.counter = notes.counter.now();
    _mm_lfence();
    view.markers = markers(status);
    const records::Signal signal = view.markers.signal;
    if (!signal.present()) {
      if (&status != &host_status() || !notes.cut_short || !has_memory(&region_again))
        return {view.counter, view.markers};
      notes.regrown = true;  // Whoever raises a marker regrows the file first.
      continue;
    }
    if (std::exchange(seen, view.markers).signal != signal) continue;
    if (!signal.marking() || signal == known || signal.word == notes.abandoned.load()) return view;
    // Whatever this read gave now, the date might prove it to be ahead.
    if (!wait_out(notes.counter, [&] { return status.signal() == signal; }))
      notes.abandoned.store(signal.word);
  }
}

}  // namespace cotime::clock
