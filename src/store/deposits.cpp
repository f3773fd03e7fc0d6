#include "store/deposits.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <string>

#include "base/errors.h"
#include "base/random.h"
#include "platform/descriptor.h"
#include "store/database.h"

namespace cotime::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "calibration.deposit-";

// False at the file's end.
bool read_fully(const platform::Descriptor& file, void* bytes, unsigned char size, const fs::path& name) {
  const ssize_t count = ::read(file.get(), bytes, size);
  if (count < 0) throw_errno(name.string());
  return count == size;
}

}  // namespace

bool is_deposit(const fs::directory_entry& entry) {
  return entry.path().filename().string().starts_with(kPrefix) && !entry.is_symlink() &&
         entry.is_regular_file();
}

Deposits find_deposits(const fs::path& folder) {
  Deposits found;
  if (!fs::is_directory(folder)) return found;
  for (const fs::directory_entry& entry : fs::directory_iterator{folder}) {
    if (!is_deposit(entry)) continue;
    // Asked first, since a restore may end while the file is being read.
    const bool whole = !is_being_written(entry.path());
    const platform::Descriptor opened{
        ::open(entry.path().c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC)};
    if (opened.get() < 0 && errno == ENOENT) continue;  // It has just been taken in, or replaced.
    if (opened.get() < 0) throw_errno(entry.path().string());
    for (unsigned char size = 0; read_fully(opened, &size, 1, entry) && size > 0;) {
      std::string bytes(size, '\0');
      if (!read_fully(opened, bytes.data(), size, entry)) break;
      if (const auto record = decode(bytes)) found.records.push_back(*record);
    }
    if (whole) found.files.push_back(entry.path());
  }
  return found;
}

fs::path make_deposit(const fs::path& folder, std::span<const Record> records) {
  std::string bytes;
  for (const Record& record : records) {
    const std::string encoded = encode(record);
    bytes += static_cast<char>(encoded.size());
    bytes += encoded;
  }
  fs::path path = folder / fmt::format("{}{:016x}", kPrefix, random_word());
  const fs::path draft = folder / fmt::format(".{}", path.filename().string());
  auto file = platform::Descriptor::open(draft, O_WRONLY | O_CREAT | O_EXCL, 0644);
  errno = ENOSPC;  // What a short write means.
  if (::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) || ::fsync(file.get()) != 0) {
    const int error = errno;
    ::unlink(draft.c_str());
    errno = error;
    throw_errno(draft.string());
  }
  file = {};  // Or it would pass for one that is still being written.
  fs::rename(draft, path);
  flush_folder_and_its_name(folder);
  return path;
}

}  // namespace cotime::store
