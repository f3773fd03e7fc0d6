#include "platform/mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>

#include "base/errors.h"

namespace cotime::platform {

Mapping::Mapping(const std::filesystem::path& path, Access access, std::size_t size, std::size_t offset)
    : path_(path), offset_(offset), protection_(PROT_READ | (access == Access::kWrite ? PROT_WRITE : 0)) {
  const bool writable = access == Access::kWrite;
  // O_NONBLOCK, so that a pipe given by mistake is refused instead of waited for.
  const auto file = Descriptor::open(path, (writable ? O_RDWR : O_RDONLY) | O_NONBLOCK);
  struct stat facts{};
  if (::fstat(file.get(), &facts) != 0) throw_errno("cannot examine " + path.string());
  const auto file_size = static_cast<std::size_t>(facts.st_size);
  size_ = size == 0 ? file_size : size;
  if (!S_ISCHR(facts.st_mode) && (!S_ISREG(facts.st_mode) || file_size < offset + size_ || size_ == 0)) {
    throw BadInput(path.string() + " is too short, or not a file: it has " + std::to_string(file_size) +
                   " bytes" + (size == 0 ? "" : " and needs " + std::to_string(offset + size)));
  }
  address_ = ::mmap(nullptr, size_, protection_, MAP_SHARED, file.get(), static_cast<off_t>(offset));
  if (address_ == MAP_FAILED) throw_errno("cannot map " + path.string());
  // A hole that cannot be filled raises SIGBUS when it is touched. Asked like this, it is an error instead.
  if (S_ISREG(facts.st_mode) &&
      ::madvise(address_, size_, writable ? MADV_POPULATE_WRITE : MADV_POPULATE_READ) != 0 &&
      errno == EFAULT) {
    ::munmap(address_, size_);
    throw std::system_error(ENOSPC, std::generic_category(), "cannot map " + path.string());
  }
  device_ = facts.st_dev;
  inode_ = facts.st_ino;
}

Mapping::Mapping(Mapping&& other) noexcept { *this = std::move(other); }

Mapping& Mapping::operator=(Mapping&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(address_, other.address_);
  std::swap(size_, other.size_);
  std::swap(offset_, other.offset_);
  std::swap(protection_, other.protection_);
  std::swap(device_, other.device_);
  std::swap(inode_, other.inode_);
  return *this;
}

Mapping::~Mapping() {
  if (address_ != nullptr) ::munmap(address_, size_);
}

bool Mapping::replaced() const {
  struct stat facts{};
  return ::stat(path_.c_str(), &facts) != 0 || facts.st_dev != device_ || facts.st_ino != inode_ ||
         (S_ISREG(facts.st_mode) && static_cast<std::size_t>(facts.st_size) < offset_ + size_);
}

void Mapping::restore() const {
  const Descriptor file{
      ::open(path_.c_str(), O_CLOEXEC | ((protection_ & PROT_WRITE) != 0 ? O_RDWR : O_RDONLY))};
  if (struct stat facts{}; file.get() < 0 || ::fstat(file.get(), &facts) != 0 || facts.st_ino != inode_)
    return;
  if (::mmap(address_, size_, protection_, MAP_SHARED | MAP_FIXED, file.get(), static_cast<off_t>(offset_)) ==
      MAP_FAILED)
    throw_errno("cannot map " + path_.string());
}

bool create_whole(const std::filesystem::path& path, std::string_view head, std::size_t size, mode_t mode,
                  const BeforeLinking& before_linking, Extent used) {
  if (std::filesystem::exists(path)) return false;
  std::string draft = (path.parent_path() / ".new-XXXXXX").string();
  const Descriptor file{::mkostemp(draft.data(), O_CLOEXEC)};
  if (file.get() < 0) throw_errno("cannot create " + path.string());
  if (struct stat facts{}; before_linking && ::fstat(file.get(), &facts) == 0) before_linking(facts.st_ino);
  const auto start = static_cast<off_t>(used.offset);
  errno = size == 0
              ? 0
              : ::posix_fallocate(file.get(), start, static_cast<off_t>(used.size == 0 ? size : used.size));
  const bool linked = errno == 0 && ::fchmod(file.get(), mode) == 0 &&
                      ::pwrite(file.get(), head.data(), head.size(), start) == std::ssize(head) &&
                      ::ftruncate(file.get(), static_cast<off_t>(size)) == 0 &&
                      ::link(draft.c_str(), path.c_str()) == 0;
  const int cause = errno;
  ::unlink(draft.c_str());
  errno = cause;
  if (!linked && cause != EEXIST) throw_errno("cannot create " + path.string());
  return linked;
}

}  // namespace cotime::platform
