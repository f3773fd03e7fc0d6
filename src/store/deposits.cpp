#include "store/deposits.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <string>

#include "base/errors.h"
#include "base/random.h"
#include "platform/descriptor.h"
#include "store/database.h"

namespace cotime::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "calibration.deposit-";

}  // namespace

Deposits find_deposits(const fs::path& folder) {
  Deposits found;
  if (!fs::is_directory(folder)) return found;
  for (const fs::directory_entry& entry : fs::directory_iterator{folder}) {
    if (!entry.path().filename().string().starts_with(kPrefix) || !entry.is_regular_file()) continue;
    std::ifstream file{entry.path(), std::ios::binary};
    if (!file) continue;
    for (int size = 0; (size = file.get()) > 0;) {
      std::string bytes(static_cast<std::size_t>(size), '\0');
      file.read(bytes.data(), size);
      if (const auto record = decode(bytes)) found.records.push_back(*record);
    }
    if (!file.bad()) found.files.push_back(entry.path());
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
  const auto file = platform::Descriptor::open(draft, O_WRONLY | O_CREAT | O_EXCL, 0644);
  errno = ENOSPC;  // What a short write means.
  if (::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) || ::fsync(file.get()) != 0) {
    const int error = errno;
    ::unlink(draft.c_str());
    errno = error;
    throw_errno(draft.string());
  }
  fs::rename(draft, path);
  flush_folder(folder);
  return path;
}

}  // namespace cotime::store
