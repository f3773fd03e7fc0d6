#include "store/local_store.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "store/database.h"

namespace cotime::store {
namespace {

namespace fs = std::filesystem;

// Each opening reads the whole log, but emptying it costs three flushes. This lets about ten commits of
// every record pass between checkpoints.
std::uintmax_t max_log_bytes(const Records& records) { return (64 + records.size()) << 10; }

bool holds(const Records& records, const Record& record) {
  const auto found = records.find(record.region);
  return found != records.end() && found->second == record;
}

std::string first_value(Database& database, std::string_view query) {
  Statement statement = database.prepare(query);
  return statement.step() ? statement.bytes(0) : "";
}

}  // namespace

void log_change(const SyncResult& before, const SyncResult& after) {
  if (after.health == before.health) return;
  if (after.health == Health::kFine) {
    spdlog::info("calibration: the disk works again");
  } else {
    spdlog::error("calibration: {}", after.error);
  }
}

LocalStore::Contents LocalStore::read() const {
  Contents contents;
  if (!fs::exists(file_) || fs::file_size(file_) == 0) return contents;
  try {
    Database database{file_};
    if (first_value(database, "SELECT count(*) FROM sqlite_schema") == "0") return contents;
    for (Statement rows = database.prepare("SELECT region, record FROM calibration"); rows.step();) {
      const auto record = decode(rows.bytes(1));
      if (record && record->region == static_cast<std::uint64_t>(rows.integer(0))) {
        contents.records[record->region] = *record;
      } else {
        contents.damaged = true;
      }
    }
    contents.damaged |= first_value(database, "PRAGMA quick_check(1)") != "ok";
  } catch (const DatabaseError& error) {
    if (!error.damaged()) throw;
    contents.damaged = true;
  }
  return contents;
}

void LocalStore::write(const Records& wanted, const Records& present) const {
  // An earlier run may have died before it flushed the empty file's header, and no commit would flush it.
  if (present.empty()) fs::remove(file_);
  Database database{file_};
  // After a failed flush Linux forgets that the pages were dirty, so appending to that log is not safe.
  if (!present.empty() && (!settled_ || fs::file_size(Database::log_of(file_)) > max_log_bytes(present))) {
    database.checkpoint();
  }
  database.execute(
      "BEGIN; CREATE TABLE IF NOT EXISTS calibration (region INTEGER PRIMARY KEY, record BLOB NOT NULL)");
  Statement replace = database.prepare("REPLACE INTO calibration (region, record) VALUES (?, ?)");
  for (const auto& [region, record] : wanted) {
    if (!holds(present, record)) replace.with(static_cast<std::int64_t>(region), Blob{encode(record)}).step();
  }
  database.execute("COMMIT");
}

bool LocalStore::load() {
  try {
    if (!loaded_) records_ = read().records;
    loaded_ = true;
  } catch (const std::runtime_error&) {
    return false;  // sync() says why.
  }
  return true;
}

void LocalStore::bring_up_to_date(std::span<const Record> fresh, SyncResult& result) {
  Contents disk = read();
  if (!std::exchange(loaded_, true)) records_ = disk.records;

  Records wanted = disk.records;
  for (const auto& [region, known] : records_) {
    Record& stored = wanted[region];
    if (stored == known || (stored.guest == known.guest && stored.version > known.version)) continue;
    stored = known;
    result.restored.push_back(region);
  }
  for (const Record& record : fresh) wanted[record.region] = record;

  const auto rebuild = [&] {
    Database::set_aside(file_);
    disk.records.clear();
    result.rebuilt = true;
  };
  if (disk.damaged) rebuild();
  if (!wanted.empty() && (!settled_ || wanted != disk.records)) {
    try {
      write(wanted, disk.records);
    } catch (const DatabaseError& error) {
      if (!error.damaged()) throw;
      rebuild();  // Some damage shows only on writing.
      write(wanted, disk.records);
    }
    const Records back = read().records;
    for (const auto& [region, record] : wanted) {
      if (!holds(back, record)) throw std::runtime_error(file_.string() + ": it lost what was just written");
    }
  }
  records_ = std::move(wanted);
}

SyncResult LocalStore::sync(std::span<const Record> fresh) {
  SyncResult result;
  try {
    bring_up_to_date(fresh, result);
  } catch (const std::runtime_error& error) {
    const auto* from_database = dynamic_cast<const DatabaseError*>(&error);
    result.health = from_database != nullptr && from_database->full() ? Health::kFull : Health::kFailing;
    result.error = error.what();
    result.restored.clear();
  }
  settled_ = result.health == Health::kFine;
  return result;
}

}  // namespace cotime::store
