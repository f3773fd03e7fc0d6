#include "storage/store/database.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sqlite3.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <mutex>
#include <thread>

#include "common/base/errors.h"
#include "common/platform/descriptor.h"
#include "common/platform/file_facts.h"
#include "common/platform/held_folder.h"
#include "common/platform/mapping.h"
#include "common/platform/whole_file.h"

namespace cotime::store {
namespace {

namespace fs = std::filesystem;

void check(sqlite3* database, int code) {
  if (code == SQLITE_OK || code == SQLITE_ROW || code == SQLITE_DONE) return;
  if (const fs::path file = sqlite3_db_filename(database, "main"); may_only_read(file))
    throw DatabaseError(SQLITE_PERM, file.string() + ": this user may not write it, its log or its folder");
  throw DatabaseError(code,
                      fmt::format("{}: {}", sqlite3_db_filename(database, "main"), sqlite3_errmsg(database)));
}

bool is_held(const fs::path& file) { return file.native().starts_with(platform::kOwnDescriptors); }

int link_rule(const fs::path& file) { return is_held(file) ? O_NOFOLLOW | O_NONBLOCK : 0; }

// SQLite would spell out a held folder's name, and then follow any link on that path. Given the name as it
// is, it opens its files there with O_NOFOLLOW. A null `driver` is the default one.
const char* driver_for(const fs::path& file, const char* driver) {
  if (!is_held(file)) return driver;
  static std::mutex mutex;
  static auto& copies = *new std::map<std::string, sqlite3_vfs>;  // SQLite keeps pointing at them.
  const std::scoped_lock lock{mutex};
  const sqlite3_vfs& original = *sqlite3_vfs_find(driver);
  const auto [place, is_new] = copies.try_emplace(std::string{"held-"} + original.zName, original);
  auto& [name, copy] = *place;
  if (is_new) {
    copy.zName = name.c_str();
    copy.xFullPathname = [](sqlite3_vfs*, const char* given, int room, char* whole) {
      sqlite3_snprintf(room, whole, "%s", given);
      return SQLITE_OK;
    };
    sqlite3_vfs_register(&copy, 0);
  }
  return name.c_str();
}

// Those refuse a lease whenever their server has not granted one.
bool is_remote(const platform::Descriptor& file) {
  struct statfs system{};
  ::fstatfs(file.get(), &system);
  return system.f_type == NFS_SUPER_MAGIC || system.f_type == CIFS_SUPER_MAGIC ||
         system.f_type == SMB2_SUPER_MAGIC;
}

// One that root makes goes to the folder's owner, who could not open it otherwise. Sets errno if it fails.
platform::Descriptor open_lock(const fs::path& path) {
  constexpr int kFlags = O_RDWR | O_CLOEXEC | O_NOFOLLOW;
  platform::Descriptor made{::open(path.c_str(), kFlags | O_CREAT | O_EXCL, 0600)};
  if (made.get() < 0) return platform::Descriptor{errno == EEXIST ? ::open(path.c_str(), kFlags) : -1};
  platform::give_if_root(made, platform::facts_of(fs::absolute(path).parent_path()).st_uid);
  return made;
}

void flush_folder(const fs::path& folder) {
  if (::fsync(platform::Descriptor::open(folder, O_RDONLY | O_DIRECTORY).get()) != 0) {
    throw_errno(folder.string());
  }
}

}  // namespace

bool may_only_read(const fs::path& file) {
  const auto refused = [](const fs::path& path) {
    return ::faccessat(AT_FDCWD, path.c_str(), W_OK, AT_EACCESS) != 0 && errno != ENOENT;
  };
  return refused(file) || refused(Database::log_of(file)) || refused(file.parent_path());
}

// The kernel grants a lease only on a file that nobody has open for writing, and only to its owner.
bool is_being_written(const fs::path& file) {
  const platform::Descriptor opened{
      ::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC | link_rule(file))};
  if (opened.get() < 0) return false;
  ::fcntl(opened.get(), F_SETSIG, SIGURG);  // An open meanwhile would end this process with SIGIO.
  if (::fcntl(opened.get(), F_SETLEASE, F_RDLCK) != 0) {
    const bool refused = errno == EAGAIN;
    // Where the kernel will not say, only another user's empty file is taken for one that is yet to be
    // filled.
    const struct stat facts = platform::facts_of(opened);
    return (refused && !is_remote(opened)) || (facts.st_uid != ::geteuid() && facts.st_size == 0);
  }
  ::fcntl(opened.get(), F_SETLEASE, F_UNLCK);
  return false;
}

void flush_folder_and_its_name(const fs::path& folder) {
  flush_folder(folder);
  // The folder above may be closed to this user, or on a file system that has nothing to flush.
  const platform::Descriptor above{::open((folder / "..").c_str(), O_RDONLY | O_CLOEXEC)};
  if (above.get() >= 0 && ::fsync(above.get()) != 0 && errno != EINVAL && errno != EROFS)
    throw_errno(folder.parent_path().string());
}

// A second thread must not find the folder there, and use it, before the first has flushed its parent.
void create_durable_folder(const fs::path& folder) {
  static std::mutex mutex;
  const std::scoped_lock lock{mutex};
  platform::create_folders(fs::absolute(folder), flush_folder);
}

bool DatabaseError::full() const { return code_ == SQLITE_FULL; }

bool DatabaseError::busy() const { return code_ == SQLITE_BUSY; }

// A flipped bit can also make the schema another one (ERROR) or the header forbid writing (READONLY).
bool DatabaseError::damaged() const {
  return code_ == SQLITE_CORRUPT || code_ == SQLITE_NOTADB || code_ == SQLITE_ERROR ||
         code_ == SQLITE_READONLY;
}

void Database::open(const fs::path& file, const std::string& name, int flags, const char* driver) {
  sqlite3* opened = nullptr;
  const int code = sqlite3_open_v2(name.c_str(), &opened, flags, driver_for(file, driver));
  handle_.reset(opened);
  if (code != SQLITE_OK) {
    throw DatabaseError(code, fmt::format("{}: {}", file.string(),
                                          std::generic_category().message(sqlite3_system_errno(opened))));
  }
}

void Database::open_to_read(const fs::path& file, const std::string& query, const char* driver) {
  std::string uri = "file:";
  for (const char each : fs::absolute(file).string())
    uri += fmt::format("%{:02x}", static_cast<unsigned char>(each));
  open(file, uri + query, SQLITE_OPEN_READONLY | SQLITE_OPEN_URI, driver);
  sqlite3_db_config(handle_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  execute("PRAGMA locking_mode = EXCLUSIVE; PRAGMA cell_size_check = ON");
}

platform::Descriptor Database::take_turn(const fs::path& file, std::chrono::milliseconds patience) {
  create_durable_folder(fs::absolute(file).parent_path());
  const fs::path path = fs::path{file}.replace_extension(".lock");
  platform::Descriptor lock = open_lock(path);
  const auto deadline = std::chrono::steady_clock::now() + patience;
  const auto wait_for_others = [deadline](const fs::path& held) {
    if (std::chrono::steady_clock::now() >= deadline)
      throw DatabaseError(SQLITE_BUSY, held.string() + ": another program holds it");
    std::this_thread::sleep_for(std::chrono::milliseconds{5});
  };
  while (lock.get() < 0 || ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK && lock.get() >= 0) {
      wait_for_others(path);
      continue;
    }
    const int code = errno == ENOSPC || errno == EDQUOT ? SQLITE_FULL : SQLITE_CANTOPEN;
    throw DatabaseError(code, fmt::format("{}: {}", path.string(), std::generic_category().message(errno)));
  }
  while (is_being_written(file) || is_being_written(log_of(file))) wait_for_others(file);
  return lock;
}

Database::Database(const fs::path& file, Mode mode) : handle_(nullptr, sqlite3_close_v2) {
  if (mode == Mode::kWithoutLog) open_to_read(file, "?immutable=1", nullptr);
  if (mode == Mode::kWithoutLocks) open_to_read(file, "", "unix-none");
  if (mode != Mode::kWrite) return;
  const fs::path path = fs::absolute(file);
  create_durable_folder(path.parent_path());
  open(path, path.string(), SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, nullptr);
  sqlite3* const opened = handle_.get();
  sqlite3_busy_timeout(opened, static_cast<int>(kPatience.count()));
  sqlite3_db_config(opened, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);

  // An exclusive connection maps no index file, whose truncation would kill the process with SIGBUS.
  execute("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL; PRAGMA cell_size_check = ON");
  // An empty file has nothing for a rollback journal to protect, and one costs two more flushes.
  if (fs::file_size(path) == 0) execute("PRAGMA page_size = 1024; PRAGMA journal_mode = OFF");
  // A backup may be in another mode, and changing that is a write.
  if (!may_only_read(path)) execute("PRAGMA journal_mode = WAL");
}

void Database::execute(const std::string& statements) {
  check(handle_.get(), sqlite3_exec(handle_.get(), statements.c_str(), nullptr, nullptr, nullptr));
}

void Database::run(const std::string& statement, std::string_view blob, const OnRow& on_row) {
  sqlite3_stmt* prepared = nullptr;
  check(handle_.get(), sqlite3_prepare_v2(handle_.get(), statement.c_str(), -1, &prepared, nullptr));
  const std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> owner(prepared, sqlite3_finalize);
  if (!blob.empty())
    check(handle_.get(), sqlite3_bind_blob64(prepared, 1, blob.data(), blob.size(), SQLITE_STATIC));
  const auto value = [prepared](int column) {
    const auto* const data = static_cast<const char*>(sqlite3_column_blob(prepared, column));
    return std::string_view{data, static_cast<std::size_t>(sqlite3_column_bytes(prepared, column))};
  };
  int code = 0;
  while ((code = sqlite3_step(prepared)) == SQLITE_ROW)
    on_row(value(0), sqlite3_column_count(prepared) > 1 ? value(1) : "");
  check(handle_.get(), code);
}

void Database::checkpoint() {
  check(handle_.get(),
        sqlite3_wal_checkpoint_v2(handle_.get(), nullptr, SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr));
}

Database::Fingerprint Database::fingerprint(const fs::path& file) {
  using platform::facts_of;
  return {platform::imprint_of(facts_of(file)), facts_of(log_of(file)).st_ino,
          facts_of(fs::absolute(file).parent_path()).st_ino};
}

void Database::flush_whole(const fs::path& file) {
  for (const fs::path& each : {file, log_of(file)}) {
    if (fs::exists(each) && ::fsync(platform::Descriptor::open(each, O_RDONLY | link_rule(each)).get()) != 0)
      throw_errno(each.string());
  }
  flush_folder_and_its_name(fs::absolute(file).parent_path());
}

std::string Database::bytes_of_log(const fs::path& file) {
  constexpr std::size_t kMostBytes = 16 << 20;  // Logs are emptied long before.
  const fs::path path = log_of(file);
  const platform::Descriptor log{::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC | link_rule(path))};
  if (log.get() < 0 && errno == ENOENT) return {};
  if (log.get() < 0) throw_errno(path.string());
  return platform::read_up_to(log, kMostBytes, path);
}

void Database::set_aside(const fs::path& file) {
  const fs::path aside = fs::path{file} += ".damaged";
  fs::remove(log_of(aside));
  // The log goes first, so that a new database never meets it.
  if (fs::exists(log_of(file))) fs::rename(log_of(file), log_of(aside));
  if (fs::exists(file)) fs::rename(file, aside);
  flush_folder(fs::absolute(file).parent_path());
}

}  // namespace cotime::store
