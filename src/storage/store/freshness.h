// Whether a database or its deposits may have changed since they were read, judged without opening them.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <vector>

namespace cotime::store {

class Freshness {
 public:
  // Two changes this close together may leave a file with the same time.
  static constexpr std::chrono::milliseconds kTimestampGrain{20};

  Freshness() = default;  // Always stale.

  // Take it just before reading the database.
  explicit Freshness(std::filesystem::path database);

  // Reads no file. Rot on the disk changes no size or date, so anything is stale after some minutes.
  [[nodiscard]] bool stale() const;

 private:
  struct FileState {
    std::uint64_t inode = 0;
    std::int64_t size = 0;
    std::chrono::system_clock::time_point modified;

    friend bool operator==(const FileState&, const FileState&) = default;
  };
  using Files = std::vector<FileState>;

  [[nodiscard]] static FileState state_of(const std::filesystem::path& file);
  [[nodiscard]] Files stat_files() const;

  std::filesystem::path database_;
  Files files_;
  std::chrono::steady_clock::time_point expires_;
};

}  // namespace cotime::store
