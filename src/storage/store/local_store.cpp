#include "storage/store/local_store.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <utility>

#include "common/base/shortfalls.h"
#include "common/platform/held_folder.h"
#include "storage/store/database.h"
#include "storage/store/deposits.h"

namespace cotime::store {
namespace {

namespace fs = std::filesystem;

// Each opening reads the whole log, but emptying it costs three flushes. This lets about ten commits of
// every record pass between checkpoints.
std::uintmax_t max_log_bytes(const Records& records) { return (64 + records.size()) << 10; }

bool holds(const Records& records, const Record& record) {
  const auto found = records.find(record.region);
  return found != records.end() && identical(found->second, record);
}

bool same_displaced(const Displaced& one, const Displaced& other) {
  return std::ranges::equal(one, other, [](const auto& ours, const auto& theirs) {
    return std::ranges::equal(ours.second, theirs.second, identical);
  });
}

// SQLite's integers are signed.
std::string key_of(std::uint64_t region) { return std::to_string(static_cast<std::int64_t>(region)); }

std::string only_value(Database& database, const std::string& query) {
  std::string found;
  database.run(query, {}, [&](std::string_view value, std::string_view /*none*/) { found = value; });
  return found;
}

}  // namespace

void log_change(const SyncResult& before, const SyncResult& after) {
  note_shortfall(Shortfall::kCalibration, after.health == Health::kFine ? 0 : kAlreadyLogged);
  if (after.health != before.health && after.health != Health::kFine)
    spdlog::error("calibration: {}", after.error);
}

std::vector<Record> LocalStore::Contents::all() const {
  std::vector<Record> all;
  for (const auto& [region, held] : displaced) all.insert(all.end(), held.begin(), held.end());
  for (const auto& [region, record] : records) all.push_back(record);
  return all;
}

template <class Work>
void LocalStore::in_folder(Work work) {
  platform::HeldFolder folder{folder_};
  file_ = folder.entry(folder_ / kStoreFile);
  try {
    for (const fs::path& file : {file_, Database::log_of(file_)}) {
      // The second look keeps a file that another store has just made from passing for a link.
      if (folder.plain_file(file).empty() && exists(fs::symlink_status(file)) &&
          folder.plain_file(file).empty())
        throw std::runtime_error(file.string() +
                                 ": it is a link or no plain file, and another user may have put it there");
    }
    work();
  } catch (const DatabaseError& error) {
    throw DatabaseError(error.code(), folder.explain(error.what()));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(folder.explain(error.what()));
  }
}

LocalStore::Contents LocalStore::read(Database::Mode mode) const {
  Contents contents;
  if (!fs::exists(file_) || fs::file_size(file_) == 0) return contents;
  try {
    Database database{file_, mode};
    if (only_value(database, "SELECT count(*) FROM sqlite_schema") == "0") return contents;
    const auto take_current = [&](std::string_view bytes, std::string_view region) {
      const auto record = decode(bytes);
      if (!record || key_of(record->region) != region) {
        contents.damaged = true;
      } else if (parked_.has(*record)) {
        ++contents.parked;
      } else {
        contents.records[record->region] = *record;
      }
    };
    const auto take_displaced = [&](std::string_view bytes, std::string_view row) {
      const auto record = decode(bytes);
      if (!record) {
        contents.damaged = true;
      } else if (parked_.has(*record)) {
        ++contents.parked;
      } else {
        contents.displaced[record->region].push_back(*record);
        contents.displaced_rows.emplace_back(row);
      }
    };
    database.run("SELECT record, region FROM calibration", {}, take_current);
    if (only_value(database, "SELECT count(*) FROM sqlite_schema WHERE name = 'displaced'") != "0")
      database.run("SELECT record, rowid FROM displaced ORDER BY rowid", {}, take_displaced);
    contents.damaged |= only_value(database, "PRAGMA quick_check(1)") != "ok";
  } catch (const DatabaseError& error) {
    if (!error.damaged()) throw;
    contents.damaged = true;
  }
  return contents;
}

// SQLite lays any log over any main file, so a backup that is put beside another's log would go unseen.
// So would part of a log whose own main file has yet to come, which is why the log's bytes are searched too.
std::vector<Record> LocalStore::whole_folder(const Deposits& deposits, const Contents& shown) const {
  std::vector<Record> all = deposits.records;
  std::ranges::copy(read(Database::Mode::kWithoutLog).all(), std::back_inserter(all));
  const auto is_covered = [this](const Record& record) { return parked_.covers(record); };
  std::erase_if(all, is_covered);
  std::ranges::copy(shown.all(), std::back_inserter(all));
  std::vector<Record> unseen = records_among(Database::bytes_of_log(file_));
  std::erase_if(unseen, is_covered);
  std::erase_if(unseen, [seen = Ledger{all}](const Record& record) { return !seen.lacks(record); });
  all.insert(all.begin(), unseen.begin(), unseen.end());
  return all;
}

void LocalStore::write(const Contents& wanted, const Contents& present) const {
  // An earlier run may have died before it flushed the empty file's header, and no commit would flush it.
  if (present.has_no_current_record()) fs::remove(file_);
  Database database{file_};
  // After a failed flush Linux forgets that the pages were dirty, so appending to that log is not safe.
  if (!present.has_no_current_record() &&
      (!settled_ || fs::file_size(Database::log_of(file_)) > max_log_bytes(present.records))) {
    database.checkpoint();
  }
  database.execute(
      "BEGIN; CREATE TABLE IF NOT EXISTS calibration (region INTEGER PRIMARY KEY, record BLOB NOT NULL)");
  for (const auto& [region, record] : wanted.records) {
    if (!holds(present.records, record))
      database.run("REPLACE INTO calibration (region, record) VALUES (" + key_of(region) + ", ?)",
                   encode(record));
  }
  if (!same_displaced(wanted.displaced, present.displaced)) {
    database.execute("CREATE TABLE IF NOT EXISTS displaced (record BLOB NOT NULL)");
    for (const std::string& row : present.displaced_rows)
      database.execute("DELETE FROM displaced WHERE rowid = " + row);
    for (const auto& [region, records] : wanted.displaced) {
      for (const Record& record : records)
        database.run("INSERT INTO displaced (record) VALUES (?)", encode(record));
    }
  }
  database.execute("COMMIT");
}

bool LocalStore::load() {
  try {
    if (loaded_) return true;
    if (fs::is_directory(folder_)) {
      in_folder([this] {
        const Deposits deposits = find_deposits(file_.parent_path());
        // SQLite cannot lay a log over a file that it may not write, but each can be read alone.
        ledger_ = Ledger{whole_folder(deposits, may_only_read(file_) ? Contents{} : read())};
      });
    }
    loaded_ = true;
  } catch (const std::runtime_error&) {
    return false;  // sync() says why.
  }
  return true;
}

// Makes the disk hold `merged`, and reads that back.
void LocalStore::commit(const Ledger& merged, Contents disk, SyncResult& result) const {
  const Contents wanted{.records = merged.current(), .displaced = merged.displaced()};
  const auto rebuild = [&] {
    Database::set_aside(file_);
    disk = {};
    result.rebuilt = true;
  };
  if (disk.damaged) rebuild();
  const auto is_wanted = [&](const Contents& found) {
    return std::ranges::equal(found.all(), wanted.all(), identical);
  };
  if (!wanted.records.empty() && (!settled_ || !is_wanted(disk))) {
    if (disk.has_no_current_record()) disk = {};  // The file is made afresh.
    try {
      write(wanted, disk);
    } catch (const DatabaseError& error) {
      if (!error.damaged() || !parked_.empty()) throw;  // The next sync then has every record at hand.
      rebuild();                                        // Some damage shows only on writing.
      write(wanted, disk);
    }
    const Ledger back{read().all()};
    if (std::ranges::any_of(merged.all(), [&](const Record& record) { return back.lacks(record); }))
      throw std::runtime_error(file_.string() + ": it lost what was just written");
  }
}

// That is a restored copy, or deposits, which another may have taken in and died before its flush.
void LocalStore::flush_what_others_wrote(const Deposits& deposits) {
  const Database::Fingerprint fingerprint = Database::fingerprint(file_);
  if (fingerprint != flushed_ || !deposits.files.empty()) Database::flush_whole(file_);
  flushed_ = fingerprint;
  for (const fs::path& deposit : deposits.files) fs::remove(deposit);
}

void LocalStore::bring_up_to_date(std::span<const Record> fresh, SyncResult& result) {
  if (fresh.empty() && knows_nothing() && !fs::exists(file_) &&
      find_deposits(file_.parent_path()).files.empty()) {
    loaded_ = true;
    return;
  }
  const platform::Descriptor turn =
      Database::take_turn(file_, turned_away_ ? std::chrono::milliseconds{} : Database::kPatience);
  const Deposits deposits = find_deposits(file_.parent_path());
  Contents disk = read();
  std::vector<Record> all = whole_folder(deposits, disk);
  const auto is_parked = [this](const Record& record) { return parked_.has_region(record.region); };
  if (!parked_.empty() && (disk.damaged || disk.parked != parked_.size() ||
                           std::ranges::any_of(all, is_parked) || std::ranges::any_of(fresh, is_parked))) {
    parked_.give_all_to(ledger_);
    disk = read();
    all = whole_folder(deposits, disk);
  }
  const Ledger on_disk{all};
  if (!std::exchange(loaded_, true)) ledger_ = on_disk;
  for (const auto& [region, known] : ledger_.current()) {
    if (on_disk.lacks(known)) result.restored.push_back(region);
  }
  // Where the disk has all of a region's records, it also says whose the region is. Otherwise two agents with
  // one folder would each put back what they had seen.
  const std::vector<Record> known = ledger_.all();
  std::set<std::uint64_t> differing;
  for (const Record& record : known) {
    const Record stored = on_disk.measured_on(record.host, record.region, record.guest);
    if (!identical(stored, record)) differing.insert(record.region);
  }
  std::ranges::copy_if(known, std::back_inserter(all),
                       [&](const Record& record) { return differing.contains(record.region); });
  std::ranges::copy(fresh, std::back_inserter(all));
  Ledger merged{all};
  commit(merged, std::move(disk), result);
  if (!merged.all().empty() || !parked_.empty()) flush_what_others_wrote(deposits);
  ledger_ = std::move(merged);
}

void LocalStore::deposit(std::span<const Record> fresh) {
  const fs::path folder = file_.parent_path();
  parked_.give_all_to(ledger_);
  if (!loaded_) {
    const Deposits deposits = find_deposits(folder);
    const Contents seen = read(Database::Mode::kWithoutLocks);
    if (seen.damaged) throw std::runtime_error(file_.string() + ": another program holds it");
    ledger_ = Ledger{whole_folder(deposits, seen)};
    loaded_ = true;
  }
  // It holds all that this store knows, since nothing can be said of the database now.
  std::vector<Record> all = ledger_.all();
  std::ranges::copy(fresh, std::back_inserter(all));
  Ledger merged{all};
  if (!std::ranges::equal(merged.all(), ledger_.all(), identical) || !fs::is_regular_file(folder / deposit_))
    ::unlink((folder / std::exchange(deposit_, make_deposit(folder, merged.all()).filename())).c_str());
  ledger_ = std::move(merged);
}

void LocalStore::flush(std::span<const Record> fresh, SyncResult& result) try {
  bring_up_to_date(fresh, result);
  turned_away_ = false;
} catch (const DatabaseError& error) {
  if (!error.busy()) throw;
  turned_away_ = true;
  deposit(fresh);
}

void LocalStore::park_unless(const std::function<bool(std::uint64_t)>& is_in_use) {
  if (!settled_) return;
  const bool merged_everything = parked_.empty();
  for (const auto& [region, record] : ledger_.current()) {
    if (!is_in_use(region)) parked_.take_from(ledger_, region);
  }
  // The allocator would keep the room of that merge's copies, which later ones will not need.
  if (merged_everything && !parked_.empty()) ::malloc_trim(0);
}

SyncResult LocalStore::sync(std::span<const Record> fresh) {
  SyncResult result;
  const Freshness before{folder_ / kStoreFile};
  if (!settled_) parked_.give_all_to(ledger_);
  try {
    if (!fresh.empty() || !knows_nothing()) create_durable_folder(folder_);
    if (fresh.empty() && knows_nothing() && !fs::is_directory(folder_)) {
      loaded_ = true;
    } else {
      in_folder([&] { flush(fresh, result); });
    }
  } catch (const std::runtime_error& error) {
    const auto* from_database = dynamic_cast<const DatabaseError*>(&error);
    result.health = from_database != nullptr && from_database->full() ? Health::kFull : Health::kFailing;
    result.error = error.what();
    result.restored.clear();
  }
  settled_ = result.health == Health::kFine && !turned_away_;
  // Whatever has just been written is read once more, by which time the files' times can be trusted.
  freshness_ = settled_ && !before.stale() ? before : Freshness{};
  return result;
}

}  // namespace cotime::store
