// A SQLite database whose commits are flushed before they return. One connection has it at a time.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>

#include "common/platform/descriptor.h"

struct sqlite3;

namespace cotime::store {

class DatabaseError : public std::runtime_error {
 public:
  DatabaseError(int code, const std::string& what) : std::runtime_error(what), code_(code) {}

  [[nodiscard]] int code() const { return code_; }
  [[nodiscard]] bool full() const;
  [[nodiscard]] bool busy() const;  // Another program holds the database.
  // The file's contents are at fault, so trying again cannot help.
  [[nodiscard]] bool damaged() const;

 private:
  int code_;
};

// Whether anyone has that file open for writing, as far as the kernel tells.
[[nodiscard]] bool is_being_written(const std::filesystem::path& file);

void flush_folder_and_its_name(const std::filesystem::path& folder);  // Whoever made it may not have.

// Unless it exists. A new folder lasts through a power cut only once its parent is flushed, which this does.
void create_durable_folder(const std::filesystem::path& folder);

// Everything here throws DatabaseError, or std::system_error for the folder.
class Database {
 public:
  static constexpr std::chrono::milliseconds kPatience{2000};  // With another connection.

  enum class Mode : std::uint8_t {
    // Creates the file and its folder if they are missing. Closing never waits for the disk, so the newest
    // commits stay in FILE-wal, which is part of the database.
    kWrite,
    // Only reads, and only the main file, as if there were no log.
    kWithoutLog,
    // Only reads, beside whoever holds it. If that is writing, it may look older than it is, or damaged.
    kWithoutLocks,
  };

  explicit Database(const std::filesystem::path& file, Mode mode = Mode::kWrite);

  // Keeps out all others who call this for the same database, for as long as the result is held. It spans
  // connections, and the removal of the files. No other user can hold it. It also waits while a file is
  // open for writing, as in a restore.
  [[nodiscard]] static platform::Descriptor take_turn(const std::filesystem::path& file,
                                                      std::chrono::milliseconds patience);

  void execute(const std::string& statements);

  // Runs one statement, with `blob` for its `?` if it has one. `on_row` gets each row's first two values, as
  // bytes or as text.
  using OnRow = std::function<void(std::string_view, std::string_view)>;
  void run(const std::string& statement, std::string_view blob, const OnRow& on_row = {});

  // Moves the log into the main file, flushes that, and empties the log.
  void checkpoint();

  [[nodiscard]] static std::string bytes_of_log(const std::filesystem::path& file);

  // Renames a closed database to FILE.damaged, in place of any earlier one.
  static void set_aside(const std::filesystem::path& file);

  // Changes when the main file does, or when the log or the folder is replaced. A commit leaves it as it is.
  using Fingerprint = std::array<std::uint64_t, 3>;
  [[nodiscard]] static Fingerprint fingerprint(const std::filesystem::path& file);

  // Flushes a closed database's files and their names. A commit flushes only the log, and `cp` nothing.
  static void flush_whole(const std::filesystem::path& file);

  [[nodiscard]] static std::filesystem::path log_of(std::filesystem::path file) { return file += "-wal"; }

 private:
  void open(const std::filesystem::path& file, const std::string& name, int flags, const char* driver);
  void open_to_read(const std::filesystem::path& file, const std::string& query, const char* driver);

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_;
};

// As on a read-only disk, or after a restore by another user.
[[nodiscard]] bool may_only_read(const std::filesystem::path& file);

}  // namespace cotime::store
