#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <sys/fsuid.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <map>
#include <thread>

#include "protocol/transport/identity.h"
#include "sim/disk/platter.h"
#include "storage/store/database.h"
#include "storage/store/samples.h"
#include "support/scratch_folder.h"

namespace cotime::store {
namespace {

namespace disk = sim::disk;
namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

RC_GTEST_PROP(Record, SurvivesEncodingButNoFlippedBitOrCut, (std::uint32_t region, std::uint16_t version)) {
  const Record record = sample(region % 1000, version + 1U);
  const std::string bytes = encode(record);
  RC_ASSERT(decode(bytes) == record);
  for (std::size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    std::string flipped = bytes;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << (bit % 8)));
    RC_ASSERT(!decode(flipped));
    RC_ASSERT(!decode(bytes.substr(0, bit / 8)));
  }
}

TEST(Record, ImpossibleValuesAreRefused) {
  for (const Calibration& values :
       {Calibration{.frequency_ppb = std::nan("")}, Calibration{.frequency_ppb = -HUGE_VAL},
        Calibration{.asymmetry_ns = INT64_MIN}}) {
    EXPECT_FALSE(decode(encode({.version = 1, .calibration = values})));
  }
  EXPECT_FALSE(decode(encode({.version = UINT64_MAX})));
}

struct LocalStoreTest : testing::Test {
  LocalStoreTest() { set_faults({}); }
  ~LocalStoreTest() override { set_faults({}); }

  ScratchFolder folder{"/dev/shm"};  // The simulated disk decides what is flushed, and real flushes are slow.
  fs::path state = folder / "deep/state";
  LocalStore local{state};
};

// Never regenerate these files: they stand for what is already on users' disks.
TEST_F(LocalStoreTest, OpensFormatOne) {
  disk::clone(state, FIXTURES "/format-1");
  const Record in_main{.version = 7,
                       .guest = transport::identity_of("0123456789abcdef0123456789abcdef"),
                       .region = 0xFEDC'BA98'7654'3210,
                       .host = 0x0102'0304'0506'0708,
                       .calibration = {.frequency_ppb = -41234.5, .asymmetry_ns = -52}};
  const Record in_log = sample(5, 3);
  const SyncResult result = local.sync();
  EXPECT_EQ(result.health, Health::kFine);
  EXPECT_FALSE(result.rebuilt);
  EXPECT_THAT(local.records(), ElementsAre(Pair(5, in_log), Pair(in_main.region, in_main)));
}

// fixtures/README.md says how each release's own programs wrote these.
TEST_F(LocalStoreTest, OpensWhatEarlierReleasesStored) {
  const auto saved = [](std::string_view guest, std::uint64_t version, double frequency_ppb,
                        std::int64_t drafted = 0, std::int64_t follows = 0) {
    return Record{.version = version,
                  .guest = transport::identity_of(guest),
                  .region = transport::identity_of("press"),
                  .host = transport::identity_of("hall"),
                  .calibration = {.frequency_ppb = frequency_ppb},
                  .drafted = Date{drafted},
                  .follows = Date{follows}};
  };
  const std::vector by_0_2{saved("first", 1, 122.53906377878681), saved("second", 1, 121.23372478310714)};
  const std::vector by_0_3{saved("first", 2, 48.579425766533234), saved("second", 3, 48.227989604000925)};
  const std::vector by_0_4{saved("first", 2, 54.36445549784321), saved("second", 3, 51.23695038832604)};
  const std::vector by_0_5{saved("first", 1799557042434, 65.33886205385357, 1799557042434952),
                           saved("second", 1799557042716, 69.95787922016754, 1799557042716182)};
  const std::map<std::string, std::vector<Record>> stored{
      {"0.2.0/guest", by_0_2},
      {"0.2.0/host", by_0_2},
      {"0.3.0/guest", by_0_3},
      {"0.3.0/host", by_0_3},
      {"0.4.0/guest", by_0_4},
      {"0.4.0/host", by_0_4},
      {"0.5.0/guest", by_0_5},
      {"0.5.0/host", by_0_5},
      {"0.5.0/tentative",
       {saved("first", 1799557043600, 30.268706113287752, 1799557043684918, 1799557043599017)}},
      {"0.5.0/deposit", {saved("first", 1799557046498, 40.34924662347162, 1799557046622445)}}};
  for (const auto& [name, records] : stored) {
    SCOPED_TRACE(name);
    fs::remove_all(state);
    fs::create_directories(state);
    fs::copy(fs::path{FIXTURES} / name, state);
    const SyncResult result = LocalStore{state}.sync();
    EXPECT_EQ(result.error, "");
    EXPECT_FALSE(result.rebuilt);
    EXPECT_TRUE(std::ranges::equal(everything_in(state), records, identical));
  }
}

TEST_F(LocalStoreTest, WritesNothingWhileNothingChanges) {
  local.sync();
  EXPECT_FALSE(fs::exists(state));
  put(local, sample(1, 1));
  int changes = 0;
  disk::install([&](disk::Operation operation, const auto&) {
    changes += static_cast<int>(operation != disk::Operation::kRead);
    return disk::Faults{};
  });
  EXPECT_EQ(put(local, sample(1, 1)).health, Health::kFine);
  EXPECT_EQ(changes, 0);
}

TEST_F(LocalStoreTest, NeedsNoReadingUntilItsFilesChange) {
  put(local, sample(1, 1));
  EXPECT_TRUE(local.freshness().stale())
      << "a change in the same tick of the file system's clock would not show";
  std::this_thread::sleep_for(2 * Freshness::kTimestampGrain);
  local.sync();
  EXPECT_FALSE(local.freshness().stale());
  ASSERT_TRUE(disk::flip_bit(state, 1));
  EXPECT_TRUE(local.freshness().stale());
}

TEST_F(LocalStoreTest, IsStaleOnceADepositComesOrGrows) {
  const auto rest = [this] {
    for (int i = 0; i < 2; ++i) {
      std::this_thread::sleep_for(2 * Freshness::kTimestampGrain);
      local.sync();
    }
    EXPECT_FALSE(local.freshness().stale());
  };
  put(local, sample(1, 1));
  rest();
  std::ofstream deposit{state / "calibration.deposit-0123456789abcdef"};
  EXPECT_TRUE(local.freshness().stale());
  rest();
  const std::string bytes = encode(sample(1, 2));
  deposit << static_cast<char>(bytes.size()) << bytes << std::flush;
  EXPECT_TRUE(local.freshness().stale());
  rest();
  EXPECT_EQ(stored_in(state).at(1), sample(1, 2));
}

TEST_F(LocalStoreTest, StaysSmall) {
  for (int version = 1; version <= 200; ++version) put(local, sample(1, version));
  for (const fs::path& file : disk::store_files(state)) EXPECT_LT(fs::file_size(file), 70'000U);
  disk::lose_power(state);
  EXPECT_EQ(stored_in(state).at(1), sample(1, 200));
}

TEST_F(LocalStoreTest, AFailureAtAnyStepIsReportedAndOutlived) {
  for (const disk::Faults faults : {disk::Faults{.full = true}, disk::Faults{.error = true}}) {
    int failures = 0;
    for (int step = 0, left = -1; left < 0; ++step) {
      disk::wipe(state);
      LocalStore first{state};
      put(first, sample(1, 1));
      LocalStore second{state};
      second.load();
      left = step;
      disk::install([&](disk::Operation operation, const auto&) {
        return disk::lands(faults, operation) && left-- <= 0 ? faults : disk::Faults{};
      });
      const SyncResult result = put(second, sample(1, 2));
      set_faults({});
      EXPECT_EQ(result.health, left >= 0     ? Health::kFine
                               : faults.full ? Health::kFull
                                             : Health::kFailing)
          << step;
      EXPECT_EQ(second.records().at(1).version, left >= 0 ? 2 : 1) << step;
      EXPECT_TRUE(stored_in(state).contains(1)) << "a passing fault cost the stored record, at step " << step;
      failures += static_cast<int>(left < 0);

      EXPECT_EQ(put(second, sample(1, 2)).health, Health::kFine);
      disk::lose_power(state);
      EXPECT_EQ(stored_in(state).at(1), sample(1, 2)) << step;
    }
    EXPECT_GT(failures, 3);
  }
}

TEST_F(LocalStoreTest, SaysWhyItsFolderIsUnusable) {
  disk::write_file(state, "a file");
  const SyncResult result = put(local, sample(1, 1));
  EXPECT_EQ(result.health, Health::kFailing);
  EXPECT_THAT(result.error, HasSubstr(state.string()));
  EXPECT_THAT(local.records(), IsEmpty());
}

TEST_F(LocalStoreTest, StoresThatShareAFolderKeepEachOthersRecords) {
  constexpr std::uint64_t kGuests = 4;
  for (int attempt = 0; attempt < 50 && !HasFailure(); ++attempt) {
    const fs::path shared = folder / std::to_string(attempt);
    {
      std::vector<std::jthread> agents;
      for (std::uint64_t region = 1; region <= kGuests; ++region) {
        agents.emplace_back([&, region] {
          LocalStore own{shared};
          Record moved = sample(region, 2);
          ++moved.host;
          for (const Record& record : {sample(region, 1), moved}) EXPECT_EQ(put(own, record).error, "");
        });
      }
    }
    EXPECT_EQ(everything_in(shared).size(), 2 * kGuests);
  }
}

TEST_F(LocalStoreTest, SavesGoOnWhileAnotherHoldsTheDatabase) {
  put(local, sample(1, 1));
  {
    const platform::Descriptor turn = Database::take_turn(state / kStoreFile, {});
    Database held{state / kStoreFile};
    held.execute("BEGIN; DELETE FROM calibration");
    LocalStore newcomer{state};
    EXPECT_EQ(put(newcomer, sample(2, 1)).error, "");
    EXPECT_EQ(put(newcomer, sample(2, 2)).error, "");
    EXPECT_THAT(newcomer.records(), ElementsAre(Pair(1, sample(1, 1)), Pair(2, sample(2, 2))));
    EXPECT_EQ(find_deposits(state).files.size(), 1);
  }
  EXPECT_THAT(everything_in(state), ElementsAre(sample(1, 1), sample(2, 2)));
  EXPECT_EQ(local.sync().error, "");
  EXPECT_THAT(find_deposits(state).files, IsEmpty());
  EXPECT_THAT(everything_in(state), ElementsAre(sample(1, 1), sample(2, 2)));
}

TEST_F(LocalStoreTest, ADepositThatCannotBeOpenedIsNotTakenForNone) {
  fs::create_directories(state);
  fs::permissions(make_deposit(state, std::array{sample(1, 1)}), fs::perms::none);
  fs::permissions(folder / ".", fs::perms::owner_all | fs::perms::others_exec);
  const auto user = static_cast<uid_t>(::setfsuid(::geteuid() == 0 ? 64001 : ::geteuid()));
  const bool loaded = local.load();
  ::setfsuid(user);
  EXPECT_FALSE(loaded);
}

TEST_F(LocalStoreTest, ABackupWhoseLogComesFirstIsMerged) {
  constexpr int kRegions = 40;  // They fill several pages.
  LocalStore other{folder / "backup"};
  for (int region = 1; region <= kRegions; ++region) put(other, sample(region, 1));
  Database{folder / "backup" / kStoreFile}.checkpoint();
  put(other, sample(kRegions, 2));
  put(local, sample(kRegions + 1, 1));

  const auto [main, log] = disk::store_files(state);
  for (const fs::path& file : {log, main}) {
    disk::write_file(file, disk::read_file(folder / "backup" / file.filename()));
    EXPECT_EQ(put(local, sample(kRegions + 1, file == log ? 2 : 3)).error, "");
  }
  disk::lose_power(state);
  Records found = stored_in(state);
  EXPECT_EQ(found.size(), kRegions + 1);
  EXPECT_EQ(found[kRegions], sample(kRegions, 2));
}

TEST_F(LocalStoreTest, ABackupThatIsPutBesideAnotherLogIsMerged) {
  LocalStore other{folder / "backup"};
  put(other, sample(1, 7));
  put(other, sample(2, 1));
  Database{folder / "backup" / kStoreFile}.checkpoint();
  put(local, sample(1, 1));
  put(local, sample(3, 1));

  disk::write_file(state / kStoreFile, disk::read_file(folder / "backup" / kStoreFile));
  EXPECT_EQ(local.sync().error, "");
  disk::lose_power(state);
  EXPECT_THAT(stored_in(state),
              ElementsAre(Pair(1, sample(1, 7)), Pair(2, sample(2, 1)), Pair(3, sample(3, 1))));
}

// Both files hold records: versions 1 and 2 are in the main file, and 3 is in the log.
struct DamagedLocalStore : LocalStoreTest {
  DamagedLocalStore() {
    put(local, sample(1, 1));
    put(local, sample(2, 2));
    LocalStore next{state};
    put(next, sample(1, 3));
    disk::clone(whole, state);
  }

  // Whatever opens is a record that was once saved, and the local store takes saves again.
  void expect_no_wrong_record(const fs::path& file, const std::string& bytes) const {
    disk::clone(state, whole);
    disk::write_file(state / file.filename(), bytes);
    LocalStore reopened{state};
    ASSERT_TRUE(reopened.load());
    for (const auto& [region, record] : reopened.records()) {
      ASSERT_THAT(record, testing::AnyOf(sample(1, 1), sample(2, 2), sample(1, 3)));
      ASSERT_EQ(record.region, region);
    }
    const SyncResult result = put(reopened, sample(1, 4));
    ASSERT_EQ(result.health, Health::kFine) << result.error;
  }

  fs::path whole = folder / "whole";
};

TEST_F(DamagedLocalStore, NoFlippedBitGivesAWrongRecordOrStopsSaving) {
  for (const fs::path& file : disk::store_files(whole)) {
    const std::string bytes = disk::read_file(file).value();
    for (std::size_t bit = 0; bit < bytes.size() * 8; bit += stride(17)) {
      // Past the header, most bytes are unused zeros. One bit of each stands for the others.
      if (bit / 8 > 128 && bytes[bit / 8] == 0 && bit % 9 != 0) continue;
      std::string flipped = bytes;
      flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << (bit % 8)));
      ASSERT_NO_FATAL_FAILURE(expect_no_wrong_record(file, flipped)) << file << " bit " << bit;
    }
  }
}

TEST_F(DamagedLocalStore, NoTruncationGivesAWrongRecordOrStopsSaving) {
  for (const fs::path& file : disk::store_files(whole)) {
    const std::string bytes = disk::read_file(file).value();
    for (std::size_t size = 0; size < bytes.size(); size += stride(13)) {
      ASSERT_NO_FATAL_FAILURE(expect_no_wrong_record(file, bytes.substr(0, size))) << file << " at " << size;
    }
  }
}

}  // namespace
}  // namespace cotime::store
