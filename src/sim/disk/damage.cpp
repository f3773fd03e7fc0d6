// What happens to a state folder from outside.
#include <algorithm>
#include <random>

#include "sim/disk/disk.h"
#include "sim/disk/platter.h"

namespace cotime::sim::disk {
namespace {

namespace fs = std::filesystem;

// Changes the file on the platter itself, so that a power cut does not undo it.
bool overwrite(const fs::path& file, const Bytes& bytes) {
  if (read_file(file) == bytes) return false;
  write_file(file, bytes);
  write_file(flushed_copy(file), bytes);
  return true;
}

}  // namespace

bool lose_power(const fs::path& state, double kept_share, std::uint64_t seed) {
  constexpr std::size_t kSector = 512;
  std::mt19937_64 random{seed};
  bool dropped = false;
  for (const fs::path& file : store_files(state)) {
    const Bytes cached = read_file(file);
    Bytes left = read_file(flushed_copy(file));
    if (!cached || !left) continue;
    for (std::size_t at = 0; at < cached->size(); at += kSector) {
      if (!std::bernoulli_distribution{kept_share}(random)) continue;
      const std::string sector = cached->substr(at, kSector);
      left->resize(std::max(left->size(), at + sector.size()));
      left->replace(at, sector.size(), sector);
    }
    dropped |= overwrite(file, left);
    write_file(flushed_copy(file), left);
  }
  return dropped;
}

bool wipe(const fs::path& state) {
  bool landed = false;
  for (const fs::path& file : store_files(state)) landed |= overwrite(file, std::nullopt);
  return landed;
}

bool truncate(const fs::path& state, std::uint64_t seed) {
  std::mt19937_64 random{seed};
  bool landed = false;
  for (const fs::path& file : store_files(state)) {
    const std::string bytes = read_file(file).value_or("");
    if (!bytes.empty()) landed |= overwrite(file, bytes.substr(0, random() % bytes.size()));
  }
  return landed;
}

bool flip_bit(const fs::path& state, std::uint64_t seed) {
  constexpr std::size_t kRecordBytes = 64;  // SQLite fills a page with records from its end.
  const auto [main, log] = store_files(state);
  std::mt19937_64 random{seed};
  for (const fs::path& file : {log, main}) {
    std::string bytes = read_file(file).value_or("");
    if (bytes.size() < kRecordBytes) continue;
    char& byte = bytes[bytes.size() - 1 - (random() % kRecordBytes)];
    byte = static_cast<char>(byte ^ (1 << (random() % 8)));
    return overwrite(file, bytes);
  }
  return false;
}

bool clone(const fs::path& state, const fs::path& from) {
  bool landed = false;
  for (const fs::path& file : store_files(state))
    landed |= overwrite(file, read_file(from / file.filename()));
  return landed;
}

bool roll_back(const fs::path& state) { return clone(state, backup_of(state)) || wipe(state); }

bool clone_rows(const fs::path& state) {
  const fs::path copy = state / ".clone";
  clone(copy, state);
  try {
    store::Database{copy / store::kStoreFile}.execute(
        "UPDATE calibration SET record = next.record FROM ("
        "  SELECT region, coalesce(lead(record) OVER rows, first_value(record) OVER rows) AS record"
        "  FROM calibration WINDOW rows AS (ORDER BY region)) AS next "
        "WHERE calibration.region = next.region");
  } catch (const store::DatabaseError&) {
    return false;  // It is empty, or damaged already.
  }
  return clone(state, copy);
}

}  // namespace cotime::sim::disk
