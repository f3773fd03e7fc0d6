#include "clock/marks.h"

#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <string>

#include "base/errors.h"

namespace cotime::clock {
namespace {

constexpr std::size_t kFileSize = MarkFile::kMarks * sizeof(Mark);
constexpr int kMostFiles = 4096;  // Bounds the time that a folder full of rubbish can cost a reader.
// Outlasts the agent's period and the daemon's publishing gap. It is also the most that a liar can add.
constexpr Nanos kGrace = std::chrono::milliseconds{250};

void include(HighestMarks& highest, std::int64_t offered, std::int64_t given) {
  highest.given = std::max(highest.given, given);
  highest.offered = std::max({highest.offered, offered, given});
}

void include_file(HighestMarks& highest, int folder, const char* name, std::int64_t limit) {
  const platform::Descriptor file{::openat(folder, name, O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC)};
  if (file.get() < 0) {
    if (errno == EMFILE || errno == ENFILE || errno == ENOMEM) include(highest, limit, limit);
    return;
  }
  struct stat facts{};
  if (::fstat(file.get(), &facts) != 0 || !S_ISREG(facts.st_mode) || facts.st_nlink != 1) return;
  std::array<std::int64_t, kFileSize / 8> words;
  if (::pread(file.get(), words.data(), kFileSize, 0) != kFileSize) return;
  // Root and the caller's own user could wreck the caller anyway.
  if (facts.st_uid == 0 || facts.st_uid == ::geteuid()) limit = INT64_MAX;
  for (std::size_t i = 0; i < words.size(); i += sizeof(Mark) / 8)
    include(highest, std::min(words[i], limit), std::min(words[i + 1], limit));
}

// The first of this user's files that no handle has. The lock lasts as long as any mapping of the file.
platform::Descriptor claim_file(const std::filesystem::path& folder) {
  for (int index = 0; index < kMostFiles; ++index) {
    const auto path = folder / (std::to_string(::geteuid()) + "." + std::to_string(index));
    platform::Descriptor file{
        ::open(path.c_str(), O_RDWR | O_CREAT | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC, 0644)};
    struct stat facts{};
    if (file.get() < 0) {
      const int cause = errno;
      if (::lstat(path.c_str(), &facts) == 0 && facts.st_uid != ::geteuid()) continue;  // A squatter's.
      errno = cause;
      throw_errno("cannot create " + path.string());
    }
    if (::fstat(file.get(), &facts) != 0 || !S_ISREG(facts.st_mode) || facts.st_uid != ::geteuid() ||
        facts.st_nlink != 1 || ::flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
      continue;
    }
    // Allocating now turns a full file system into an error here, not SIGBUS in a read.
    errno = ::fchmod(file.get(), 0644) == 0 ? ::posix_fallocate(file.get(), 0, kFileSize) : errno;
    if (errno != 0) throw_errno("cannot prepare " + path.string());
    return file;
  }
  throw std::system_error(EMFILE, std::generic_category(), folder.string() + " has no free file");
}

}  // namespace

// Numbers are the process's, not a handle's, and return to the pool when their threads end.
struct ThreadNumbers {
  static_assert(MarkFile::kMarks == 64 && MarkFile::kShared == 0);
  static inline std::atomic<std::uint64_t> taken{1};
  static inline std::atomic<std::uint64_t> forks{0};
  static inline pthread_key_t key;

  static std::uint64_t place_of(std::uint32_t number) { return forks << 32U | number * sizeof(Mark); }
  static std::uint32_t mine() { return static_cast<std::uint32_t>(MarkFile::thread_place) / sizeof(Mark); }

  static void prepare() {
    static const int failure = [] {
      const int no_key = ::pthread_key_create(&key, release);
      return no_key != 0 ? no_key : ::pthread_atfork(nullptr, nullptr, forked);
    }();
    if (failure != 0) throw std::system_error(failure, std::generic_category(), "cannot track threads");
  }

  static void take() {
    for (std::uint64_t seen = taken.load(); ~seen != 0;) {
      const int number = std::countr_one(seen);
      if (!taken.compare_exchange_weak(seen, seen | std::uint64_t{1} << number)) continue;
      MarkFile::thread_place = place_of(static_cast<std::uint32_t>(number));
      if (::pthread_setspecific(key, &key) != 0) release(nullptr);
      return;
    }
  }

  static void release(void* /*value*/) {
    const std::uint64_t bit = std::uint64_t{1} << mine();
    MarkFile::thread_place = 0;
    taken.fetch_and(~bit | 1U);
  }

  static void forked() {
    ++forks;
    MarkFile::thread_place = place_of(mine());
    taken = 1U | std::uint64_t{1} << mine();
  }
};

std::int64_t plausible_mark(const Entry& entry, HostTime host) {
  const Course& course = entry.course;
  const Int128 ahead = std::max<Int128>(0, ns(course.slew.time) - course.target.at(course.slew.anchor));
  const Int128 vouched = std::max<Int128>(ns(course.slew.time), ns(host) + ahead);
  return static_cast<std::int64_t>(
      std::min<Int128>(vouched + kGrace.count() + entry.terms.mark_bias, INT64_MAX));
}

MarkFolder::MarkFolder(const std::filesystem::path& page) : path_(beside(page, ".marks")) {}

void MarkFolder::create() const {
  using std::filesystem::perms;
  std::filesystem::create_directory(path_);
  std::filesystem::permissions(path_, perms::all | perms::sticky_bit);
}

void MarkFolder::clear() const {
  std::error_code ignored;  // A user's own subfolder may resist; it holds no marks.
  for (const auto& item : std::filesystem::directory_iterator(path_)) std::filesystem::remove(item, ignored);
}

HighestMarks MarkFolder::highest(std::int64_t limit) const noexcept {
  HighestMarks highest;
  const platform::Descriptor folder{::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (folder.get() < 0) return {limit, limit};
  alignas(dirent64) std::array<char, 1024> names;
  for (int files = 0; files < kMostFiles;) {
    const ssize_t size = ::getdents64(folder.get(), names.data(), names.size());
    if (size <= 0) break;
    for (ssize_t at = 0; at < size; ++files) {
      const auto* item = reinterpret_cast<const dirent64*>(names.data() + at);
      if (item->d_type != DT_DIR) include_file(highest, folder.get(), item->d_name, limit);
      at += item->d_reclen;
    }
  }
  return highest;
}

MarkFile::MarkFile(const MarkFolder& folder) : first_place_(ThreadNumbers::place_of(1)) {
  ThreadNumbers::prepare();
  const auto file = claim_file(folder.path());
  void* const address = ::mmap(nullptr, kFileSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) throw_errno("cannot map a file in " + folder.path().string());
  marks_ = static_cast<Mark*>(address);
  marks_[kShared].offered.fetch_add(0);  // Takes the page fault now, not in the first read.
}

MarkFile::~MarkFile() { ::munmap(marks_, kFileSize); }

std::uint32_t MarkFile::number() const noexcept {
  if (ThreadNumbers::mine() == kShared) ThreadNumbers::take();
  return has_own() ? ThreadNumbers::mine() : kShared;
}

HighestMarks MarkFile::highest() const noexcept {
  HighestMarks highest;
  for (std::size_t i = 0; i < kMarks; ++i) include(highest, marks_[i].offered.load(), marks_[i].given.load());
  return highest;
}

}  // namespace cotime::clock
