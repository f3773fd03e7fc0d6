#include "common/platform/mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <string>
#include <utility>

#include "common/base/errors.h"
#include "common/platform/file_facts.h"
#include "common/platform/pluggable.h"

namespace cotime::platform {
namespace {

// O_NONBLOCK, so that a pipe given by mistake is refused instead of waited for.
int open_flags(Access access) {
  return (access == Access::kWrite ? O_RDWR | O_NOFOLLOW : O_RDONLY) | O_NONBLOCK;
}

int protection(Access access) { return PROT_READ | (access == Access::kWrite ? PROT_WRITE : 0); }

// A file with no name yet, which a kill cannot leave behind. Where the file system has no such files, or
// /proc is missing, it has a hidden name meanwhile.
class Draft {
 public:
  explicit Draft(const std::filesystem::path& folder)
      : file_(::open((folder / ".").c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)) {
    if (file_.get() >= 0 && ::access(path_of(file_).c_str(), F_OK) == 0) return;
    std::string name = (folder / ".new-XXXXXX").string();
    file_ = Descriptor{::mkostemp(name.data(), O_CLOEXEC)};
    if (file_.get() >= 0) name_ = std::move(name);
  }
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() {
    if (!name_.empty()) ::unlink(name_.c_str());
  }

  [[nodiscard]] const Descriptor& file() const { return file_; }  // Closed, with errno set, after a failure.

  [[nodiscard]] bool link_as(const std::filesystem::path& path) const {
    if (!name_.empty()) return ::link(name_.c_str(), path.c_str()) == 0;
    return ::linkat(AT_FDCWD, path_of(file_).c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) == 0;
  }

 private:
  Descriptor file_;
  std::string name_;
};

}  // namespace

Mapping::Mapping(const std::filesystem::path& path, Access access, std::size_t size, std::size_t offset)
    : Mapping(Descriptor::open(path, open_flags(access)), path, access, size, offset) {}

Mapping::Mapping(const Descriptor& file, const std::filesystem::path& path, Access access, std::size_t size,
                 std::size_t offset)
    : path_(path), offset_(offset), access_(access) {
  if (::fstat(file.get(), &file_) != 0) throw_errno("cannot examine " + path.string());
  const auto file_size = static_cast<std::size_t>(file_.st_size);
  const std::size_t length = size == 0 ? file_size : size;
  if (!S_ISCHR(file_.st_mode) && (!S_ISREG(file_.st_mode) || file_size < offset + length || length == 0)) {
    throw BadInput(path.string() + " is too short, or not a file: it has " + std::to_string(file_size) +
                   " bytes" + (size == 0 ? "" : " and needs " + std::to_string(offset + size)));
  }
  void* const address =
      ::mmap(nullptr, length, protection(access), MAP_SHARED, file.get(), static_cast<off_t>(offset));
  if (address == MAP_FAILED) throw_errno("cannot map " + path.string());
  memory_ = {static_cast<std::byte*>(address), Unmap{length}};
  if (access == Access::kWrite && !note_pluggable(address, length, path.native()))
    throw std::system_error(ENOMEM, std::generic_category(), "cannot map " + path.string());
  // A hole that cannot be filled raises SIGBUS when it is touched. Asked like this, it is an error instead.
  const int populate = access == Access::kWrite ? MADV_POPULATE_WRITE : MADV_POPULATE_READ;
  if (S_ISREG(file_.st_mode) && ::madvise(address, length, populate) != 0 && errno == EFAULT)
    throw std::system_error(ENOSPC, std::generic_category(), "cannot map " + path.string());
}

void Mapping::Unmap::operator()(std::byte* address) const {
  forget_pluggable(address);
  ::munmap(address, size);
}

bool Mapping::replaced() const {
  const struct stat named = facts_of(path_);
  return named.st_dev != file_.st_dev || named.st_ino != inode() ||
         (S_ISREG(named.st_mode) && static_cast<std::size_t>(named.st_size) < offset_ + size());
}

void Mapping::restore() const { restore(Descriptor{::open(path_.c_str(), open_flags(access_) | O_CLOEXEC)}); }

void Mapping::restore(const Descriptor& file) const {
  if (file.get() < 0 || !is_same_file(facts_of(file), file_)) return;
  if (::mmap(memory_.get(), size(), protection(access_), MAP_SHARED | MAP_FIXED, file.get(),
             static_cast<off_t>(offset_)) == MAP_FAILED)
    throw_errno("cannot map " + path_.string());
}

void give_if_root(const Descriptor& file, uid_t owner) {
  if (::geteuid() != 0 || owner == 0) return;
  [[maybe_unused]] const int given = ::fchown(file.get(), owner, static_cast<gid_t>(-1));
}

bool create_whole(const std::filesystem::path& path, std::string_view head, std::size_t size, mode_t mode,
                  const BeforeLinking& before_linking, Extent used, std::optional<uid_t> owner) {
  if (exists(std::filesystem::symlink_status(path))) return false;
  const Draft draft(path.parent_path());
  const Descriptor& file = draft.file();
  if (file.get() < 0) throw_errno("cannot create " + path.string());
  if (before_linking) before_linking(facts_of(file).st_ino);
  if (owner) give_if_root(file, *owner);
  const auto start = static_cast<off_t>(used.offset);
  errno = size == 0
              ? 0
              : ::posix_fallocate(file.get(), start, static_cast<off_t>(used.size == 0 ? size : used.size));
  const bool linked = errno == 0 && ::fchmod(file.get(), mode) == 0 &&
                      ::pwrite(file.get(), head.data(), head.size(), start) == std::ssize(head) &&
                      ::ftruncate(file.get(), static_cast<off_t>(size)) == 0 && draft.link_as(path);
  if (!linked && errno != EEXIST) throw_errno("cannot create " + path.string());
  return linked;
}

}  // namespace cotime::platform
