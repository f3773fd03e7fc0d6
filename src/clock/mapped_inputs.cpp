#include "clock/mapped_inputs.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <new>
#include <utility>

#include "base/errors.h"

namespace cotime::clock {
namespace {

constexpr std::size_t kSmallPage = 4096;
constexpr std::size_t kHugePage = std::size_t{2} << 20;
constexpr std::size_t kRegionPart = transport::kTranslationPageOffset + sizeof(transport::TranslationPage);

// Outlasts a process that is preempted while it dates a marker.
constexpr Nanos kMarkingPatience = std::chrono::milliseconds{50};
constexpr int kMostMarkingLooks = 2'000'000;  // The same, on a counter that stands.

// What stands in for a file that the guest does not have.
struct Blank {
  std::array<std::byte, records::kHostStatusOffset> header{};
  std::uint64_t signal = records::Signal::kFresh;
  std::array<std::byte, kRegionPart> rest{};
};
alignas(kSmallPage) constexpr Blank kNoRegion;
const records::VmclockPage kNoVmclock{};
constexpr MarkerFiles kNotFollowed{UINT64_MAX, UINT64_MAX};

View blank_view(const MarkerFiles& files) {
  return {files.digest(), kNoRegion.header.data(), &kNoVmclock, files};
}

const View* first_view() {
  static const View view = blank_view(kNotFollowed);
  return &view;
}

std::uint64_t identity_from(const struct stat& facts) {
  return S_ISCHR(facts.st_mode) ? facts.st_rdev | kDeviceIdentity : facts.st_ino;
}

std::optional<platform::Mapping> counter_file_of(const PageHeader& header) {
  if (header.tick_scale != 0) return std::nullopt;
  return map_counter_file(header.counter.data());
}

// Maps at least `least` bytes from the start of the file. Returns 0 or an errno.
template <class T>
int map_start(const platform::Descriptor& file, std::uint64_t identity, std::size_t least, const T*& start,
              std::size_t& size) {
  if (file.get() < 0) return EBADF;
  struct stat facts{};
  if (::fstat(file.get(), &facts) != 0) return errno;
  if (identity_from(facts) != identity) return ESTALE;
  const bool device = S_ISCHR(facts.st_mode);
  if (!device && std::cmp_less(facts.st_size, least)) return EINVAL;  // Reading it would raise SIGBUS.
  std::size_t length = (least + kSmallPage - 1) / kSmallPage * kSmallPage;
  void* address = ::mmap(nullptr, length, PROT_READ, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED && errno == EINVAL && device) {
    length = kHugePage;  // The other alignment that a dax device may have.
    address = ::mmap(nullptr, length, PROT_READ, MAP_SHARED, file.get(), 0);
  }
  if (address == MAP_FAILED) return errno;
  start = static_cast<const T*>(address);
  size = length;
  // So would a hole that a full file system cannot fill.
  return !device && ::madvise(address, length, MADV_POPULATE_READ) != 0 && errno == EFAULT ? ENOSPC : 0;
}

void unmap(const View* view) {
  const auto release = [](const void* start, std::size_t size) {
    if (size != 0) ::munmap(const_cast<void*>(start), size);
  };
  release(view->region, view->region_size);
  release(view->vmclock, view->vmclock_size);
  release(view, sizeof *view);
}

}  // namespace

std::uint64_t file_identity(const std::filesystem::path& path) {
  if (path.empty()) return 0;
  struct stat facts{};
  if (::stat(path.c_str(), &facts) != 0) throw_errno("cannot examine " + path.string());
  return identity_from(facts);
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

MappedInputs::MappedInputs(const Page& page)
    : view_(first_view()), page_(page), counter_file_(counter_file_of(page.header)) {}

MappedInputs::~MappedInputs() {
  for (const View* view = view_; view != first_view();) unmap(std::exchange(view, view->older));
}

// Each change of files gets a view of its own, since other threads may still be reading the last.
int MappedInputs::follow(const MarkerFiles& files, const PathText& vmclock, const PathText& region,
                         std::span<const platform::Descriptor> lent) noexcept {
  const View* older = &view();
  if (older->files == files) return 0;
  void* const room =
      ::mmap(nullptr, sizeof(View), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) return errno;
  View* const fresh = new (room) View(blank_view(files));
  fresh->older = older;
  const auto map = [&](const PathText& path, std::uint64_t identity, std::size_t least, auto& start,
                       std::size_t& size) {
    if (identity == 0) return 0;
    for (const platform::Descriptor& file : lent) {
      if (const int failure = map_start(file, identity, least, start, size);
          failure != ESTALE && failure != EBADF)
        return failure;
    }
    const platform::Descriptor file{::open(path.data(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
    return file.get() < 0 ? errno : map_start(file, identity, least, start, size);
  };
  int failure =
      map(vmclock, files.vmclock, sizeof(records::VmclockPage), fresh->vmclock, fresh->vmclock_size);
  if (failure == 0) failure = map(region, files.region, kRegionPart, fresh->region, fresh->region_size);
  if (failure != 0 || !view_.compare_exchange_strong(older, fresh)) unmap(fresh);
  return failure;
}

Snapshot MappedInputs::look(const View& view, records::Signal known) const {
  const records::HostStatus& host_status = view.host_status();
  const platform::Counter source = counter();
  std::optional<RawTime> first;
  Markers seen{known, 0};
  for (int looks = 0;; ++looks) {
    Snapshot snapshot;
    // Before the counter, or it may be later than the reading for no fault of the clock's.
    snapshot.host = {host_status.timescale.load(), host_time(host_status.host_time_ns.load())};
    if (seen.signal != known) {
      if (!seen.signal.marking() && host_status.dated_marker.load() == seen.signal.marker())
        snapshot.marked = host_status.marked.load();
      snapshot.before_alarm = host_status.before_alarm.load();
    }
    snapshot.counter = source.now();
    _mm_lfence();
    snapshot.markers = view.markers();
    const records::Signal signal = snapshot.markers.signal;
    if (!signal.present()) return {snapshot.counter, snapshot.markers};
    if (std::exchange(seen, snapshot.markers).signal != signal) continue;
    if (!signal.marking() || signal == known || signal.word == abandoned_.load()) return snapshot;
    // Whatever this read gave now, the date might prove it to be ahead.
    if (!first) first = snapshot.counter;
    if (snapshot.counter - *first > kMarkingPatience || looks > kMostMarkingLooks)
      abandoned_.store(signal.word);
  }
}

}  // namespace cotime::clock
