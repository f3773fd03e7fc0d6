// The layer under SQLite. It opens files with SQLite's own driver, and replaces four of their methods.
#include <sqlite3.h>

#include <algorithm>
#include <mutex>
#include <new>
#include <thread>

#include "common/platform/file_facts.h"
#include "sim/disk/disk.h"
#include "sim/disk/platter.h"

namespace cotime::sim::disk {
namespace {

namespace fs = std::filesystem;

struct Layer {
  sqlite3_vfs* real = sqlite3_vfs_find(nullptr);
  sqlite3_vfs vfs = *real;
  std::mutex mutex;
  Schedule schedule;
};

// Never destroyed, since SQLite keeps pointing at it.
Layer& layer() {
  static auto* const instance = new Layer;
  return *instance;
}

// It follows the real driver's own data in each open file.
struct Extra {
  sqlite3_io_methods methods;
  const sqlite3_io_methods* real;
  const char* name;
};

Extra& extra_of(sqlite3_file* file) {
  return *reinterpret_cast<Extra*>(reinterpret_cast<char*>(file) + layer().real->szOsFile);
}

// The store may name a file by way of a folder that it holds.
fs::path plain_name(const fs::path& file) {
  if (!file.native().starts_with(platform::kOwnDescriptors)) return file;
  std::error_code gone;
  return fs::canonical(file.parent_path(), gone) / file.filename();
}

Faults faults_for(Operation operation, sqlite3_file* file) {
  std::unique_lock lock{layer().mutex};
  const Schedule schedule = layer().schedule;
  lock.unlock();
  return schedule(operation, plain_name(extra_of(file).name));
}

int on_read(sqlite3_file* file, void* data, int size, sqlite3_int64 offset) {
  if (faults_for(Operation::kRead, file).error) return SQLITE_IOERR_READ;
  return extra_of(file).real->xRead(file, data, size, offset);
}

int on_write(sqlite3_file* file, const void* data, int size, sqlite3_int64 offset) {
  const Faults faults = faults_for(Operation::kWrite, file);
  if (faults.error) return SQLITE_IOERR_WRITE;
  if (faults.full) return SQLITE_FULL;
  return extra_of(file).real->xWrite(file, data, size, offset);
}

int on_truncate(sqlite3_file* file, sqlite3_int64 size) {
  if (faults_for(Operation::kTruncate, file).error) return SQLITE_IOERR_TRUNCATE;
  return extra_of(file).real->xTruncate(file, size);
}

void back_up_once(const fs::path& state) {
  constexpr std::size_t kLogHeaderBytes = 32;
  const auto files = store_files(state);
  const auto backups = store_files(backup_of(state));
  if (fs::exists(backups.back())) return;
  if (read_file(flushed_copy(files.back())).value_or("").size() <= kLogHeaderBytes) return;
  for (std::size_t i = 0; i < files.size(); ++i) write_file(backups[i], read_file(files[i]));
}

int on_flush(sqlite3_file* file, int flags) try {
  const Faults faults = faults_for(Operation::kFlush, file);
  if (faults.slow) std::this_thread::sleep_for(kSlowFlush);
  if (faults.error) return SQLITE_IOERR_FSYNC;
  const int code = extra_of(file).real->xSync(file, flags);
  if (code != SQLITE_OK) return code;
  const fs::path path = extra_of(file).name;
  write_file(flushed_copy(path), read_file(path));
  back_up_once(path.parent_path());
  return SQLITE_OK;
} catch (const std::exception&) {
  return SQLITE_IOERR_FSYNC;
}

int on_open(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags, int* opened_as) try {
  sqlite3_vfs* real = layer().real;
  file->pMethods = nullptr;
  const fs::path path = name != nullptr ? name : "";
  if (std::ranges::count(store_files(path.parent_path()), path) == 0) {
    return real->xOpen(real, name, file, flags, opened_as);
  }

  if (!fs::exists(path) || !fs::exists(flushed_copy(path))) {
    write_file(flushed_copy(path), read_file(path).value_or(""));
  }
  const int code = real->xOpen(real, name, file, flags, opened_as);
  if (code != SQLITE_OK) return code;
  Extra& extra =
      *new (&extra_of(file)) Extra{.methods = *file->pMethods, .real = file->pMethods, .name = name};
  extra.methods.xRead = on_read;
  extra.methods.xWrite = on_write;
  extra.methods.xTruncate = on_truncate;
  extra.methods.xSync = on_flush;
  file->pMethods = &extra.methods;
  return SQLITE_OK;
} catch (const std::exception&) {
  return SQLITE_CANTOPEN;
}

}  // namespace

void install(Schedule schedule) {
  Layer& self = layer();
  const std::scoped_lock lock{self.mutex};
  if (!self.schedule) {
    self.vfs.zName = "cotime-sim";
    self.vfs.szOsFile += sizeof(Extra);
    self.vfs.xOpen = on_open;
    sqlite3_vfs_register(&self.vfs, 1);
  }
  self.schedule = std::move(schedule);
}

}  // namespace cotime::sim::disk
