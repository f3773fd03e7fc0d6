// The records in one state folder: one for each region, and a few that it has displaced. An agent and the
// daemon each have a local store.
//
// The files may be lost, damaged or replaced at any moment, also while the program runs. So nothing stays
// open: each sync reads the disk afresh, adds whatever it lacks, and reads that back.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/store/database.h"
#include "storage/store/deposits.h"
#include "storage/store/freshness.h"
#include "storage/store/ledger.h"
#include "storage/store/parked_records.h"

namespace cotime::store {

constexpr std::string_view kStoreFile = "calibration.db";

// How often to ask whether a store is stale, to notice damage while the other copy is still whole.
constexpr std::chrono::seconds kCheckPeriod{1};

enum class Health : std::uint64_t { kFine, kFull, kFailing };

struct SyncResult {
  Health health = Health::kFine;
  std::string error;                    // Unless it is fine.
  bool rebuilt = false;                 // The files were damaged, and have been set aside.
  std::vector<std::uint64_t> restored;  // Regions whose records the disk had lost.
};

// Says when the disk starts to fail, and when it works again.
void log_change(const SyncResult& before, const SyncResult& after);

class LocalStore {
 public:
  explicit LocalStore(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Reads the disk, unless that has been done. It never waits for a flush. False if it is unreadable.
  bool load();
  [[nodiscard]] bool loaded() const { return loaded_; }

  // If the result is fine, the merge of the disk, the ledger and `fresh` is flushed, in one commit.
  SyncResult sync(std::span<const Record> fresh = {});

  // Takes out of the ledger each region that is not in use, provided that the disk has its records. A sync
  // puts them back if the disk has lost any, or has news of them.
  void park_unless(const std::function<bool(std::uint64_t region)>& is_in_use);
  void unpark(std::uint64_t region) { parked_.give_to(ledger_, region); }

  // What was loaded, and what has been flushed since, less what is parked.
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] Records records() const { return ledger_.current(); }

  // Whether another sync could find anything new.
  [[nodiscard]] const Freshness& freshness() const { return freshness_; }

 private:
  struct Contents {
    Records records;
    Displaced displaced;
    bool damaged = false;
    std::vector<std::string> displaced_rows;  // SQLite's ids for them.
    std::size_t parked = 0;                   // The rows that are left out, since they equal parked records.

    [[nodiscard]] bool has_no_current_record() const { return records.empty() && parked == 0; }
    [[nodiscard]] std::vector<Record> all() const;
  };

  template <class Work>
  void in_folder(Work work);
  [[nodiscard]] Contents read(Database::Mode mode = Database::Mode::kWrite) const;
  [[nodiscard]] std::vector<Record> whole_folder(const Deposits& deposits, const Contents& shown) const;
  void write(const Contents& wanted, const Contents& present) const;
  void commit(const Ledger& merged, Contents disk, SyncResult& result) const;
  [[nodiscard]] bool knows_nothing() const { return parked_.empty() && ledger_.all().empty(); }
  void flush_what_others_wrote(const Deposits& deposits);
  void bring_up_to_date(std::span<const Record> fresh, SyncResult& result);
  void deposit(std::span<const Record> fresh);
  void flush(std::span<const Record> fresh, SyncResult& result);

  std::filesystem::path folder_;
  std::filesystem::path file_;  // The database, while the folder is held.
  Ledger ledger_;
  ParkedRecords parked_;  // No region is in both.
  Freshness freshness_;
  Database::Fingerprint flushed_{};
  std::filesystem::path deposit_;  // The name of the last that this store made.
  bool turned_away_ = false;       // Another program held the database at the last sync.
  bool loaded_ = false;
  // False at first and after a failure: what can be read may then be only in the kernel's cache.
  bool settled_ = false;
};

}  // namespace cotime::store
