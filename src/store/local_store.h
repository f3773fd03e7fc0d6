// The records in one state folder: one for each region, and a few that it has displaced. An agent and the
// daemon each have a local store.
//
// The files may be lost, damaged or replaced at any moment, also while the program runs. So nothing stays
// open: each sync reads the disk afresh, adds whatever it lacks, and reads that back.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "store/database.h"
#include "store/deposits.h"
#include "store/freshness.h"
#include "store/ledger.h"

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

  // What was loaded, and what has been flushed since.
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] Records records() const { return ledger_.current(); }

  // Whether another sync could find anything new.
  [[nodiscard]] const Freshness& freshness() const { return freshness_; }

 private:
  struct Contents {
    Records records;
    Displaced displaced;
    bool damaged = false;

    [[nodiscard]] std::vector<Record> all() const;
  };

  template <class Work>
  void in_folder(Work work);
  [[nodiscard]] Contents read(Database::Mode mode = Database::Mode::kWrite) const;
  [[nodiscard]] std::vector<Record> whole_folder(const Deposits& deposits, const Contents& shown) const;
  void write(const Contents& wanted, const Contents& present) const;
  void flush_what_others_wrote(const Deposits& deposits);
  void bring_up_to_date(std::span<const Record> fresh, SyncResult& result);
  void deposit(std::span<const Record> fresh);
  void flush(std::span<const Record> fresh, SyncResult& result);

  std::filesystem::path folder_;
  std::filesystem::path file_;  // The database, while the folder is held.
  Ledger ledger_;
  Freshness freshness_;
  Database::Imprint flushed_{};
  std::filesystem::path deposit_;  // The name of the last that this store made.
  bool turned_away_ = false;       // Another program held the database at the last sync.
  bool loaded_ = false;
  // False at first and after a failure: what can be read may then be only in the kernel's cache.
  bool settled_ = false;
};

}  // namespace cotime::store
