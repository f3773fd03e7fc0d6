#include "storage/store/deposits.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "common/base/errors.h"
#include "common/base/random.h"
#include "common/platform/whole_file.h"
#include "storage/store/database.h"

namespace cotime::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "calibration.deposit-";
constexpr std::size_t kMostBytes = 64 << 20;  // A hundred times the records of a full host.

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
    const std::string bytes = platform::read_up_to(opened, kMostBytes, entry.path());
    for (std::string_view rest = bytes; !rest.empty() && rest.front() != 0;) {
      const std::string_view encoded = rest.substr(1, static_cast<unsigned char>(rest.front()));
      if (const auto record = decode(encoded)) found.records.push_back(*record);
      rest.remove_prefix(1 + encoded.size());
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
  platform::replace_file(path, bytes, 0644, [](int draft) { return ::fsync(draft) == 0; });
  flush_folder_and_its_name(folder);
  return path;
}

}  // namespace cotime::store
