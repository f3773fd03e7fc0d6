#include "platform/mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>

#include "base/errors.h"

namespace cotime::platform {

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

Descriptor Descriptor::open(const std::filesystem::path& path, int flags, mode_t mode) {
  const int number = ::open(path.c_str(), flags | O_CLOEXEC, mode);
  if (number < 0) throw_errno("cannot open " + path.string());
  return Descriptor{number};
}

Mapping::Mapping(const std::filesystem::path& path, Access access, std::size_t size) : path_(path) {
  const bool writable = access == Access::kWrite;
  // O_NONBLOCK, so that a pipe given by mistake is refused instead of waited for.
  const auto file = Descriptor::open(path, (writable ? O_RDWR : O_RDONLY) | O_NONBLOCK);
  struct stat facts{};
  if (::fstat(file.get(), &facts) != 0) throw_errno("cannot examine " + path.string());
  const auto file_size = static_cast<std::size_t>(facts.st_size);
  size_ = size == 0 ? file_size : size;
  if (!S_ISCHR(facts.st_mode) && (!S_ISREG(facts.st_mode) || file_size < size_ || size_ == 0)) {
    throw BadInput(path.string() + " is too short, or not a file: it has " + std::to_string(file_size) +
                   " bytes" + (size == 0 ? "" : " and needs " + std::to_string(size)));
  }
  address_ = ::mmap(nullptr, size_, PROT_READ | (writable ? PROT_WRITE : 0), MAP_SHARED, file.get(), 0);
  if (address_ == MAP_FAILED) throw_errno("cannot map " + path.string());
  device_ = facts.st_dev;
  inode_ = facts.st_ino;
}

Mapping::Mapping(Mapping&& other) noexcept { *this = std::move(other); }

Mapping& Mapping::operator=(Mapping&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(address_, other.address_);
  std::swap(size_, other.size_);
  std::swap(device_, other.device_);
  std::swap(inode_, other.inode_);
  return *this;
}

Mapping::~Mapping() {
  if (address_ != nullptr) ::munmap(address_, size_);
}

bool Mapping::replaced() const {
  struct stat facts{};
  return ::stat(path_.c_str(), &facts) != 0 || facts.st_dev != device_ || facts.st_ino != inode_;
}

bool create_whole(const std::filesystem::path& path, std::string_view head, std::size_t size, mode_t mode,
                  const BeforeLinking& before_linking) {
  if (std::filesystem::exists(path)) return false;
  std::string draft = (path.parent_path() / ".new-XXXXXX").string();
  const Descriptor file{::mkostemp(draft.data(), O_CLOEXEC)};
  if (file.get() < 0) throw_errno("cannot create " + path.string());
  if (struct stat facts{}; before_linking && ::fstat(file.get(), &facts) == 0) before_linking(facts.st_ino);
  const bool linked = ::fchmod(file.get(), mode) == 0 &&
                      ::write(file.get(), head.data(), head.size()) == static_cast<ssize_t>(head.size()) &&
                      ::ftruncate(file.get(), static_cast<off_t>(size)) == 0 &&
                      ::link(draft.c_str(), path.c_str()) == 0;
  const int cause = errno;
  ::unlink(draft.c_str());
  errno = cause;
  if (!linked && cause != EEXIST) throw_errno("cannot create " + path.string());
  return linked;
}

}  // namespace cotime::platform
