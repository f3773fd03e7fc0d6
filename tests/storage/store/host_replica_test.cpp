#include "storage/store/host_replica.h"

#include <gmock/gmock.h>
#include <malloc.h>
#include <sqlite3.h>

#include <array>
#include <cmath>
#include <functional>
#include <vector>

#include "storage/store/samples.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace cotime::store {
namespace {

namespace disk = sim::disk;

struct HostReplicaTest : testing::Test {
  static constexpr std::uint64_t kGuests = 1024;

  HostReplicaTest() {
    for (std::uint64_t i = 0; i < kGuests; ++i) tenants.push_back({"guest", i, &mailboxes[i]});
    disk::install([this](disk::Operation operation, const auto&) {
      flushes += static_cast<int>(operation == disk::Operation::kFlush);
      return faults;
    });
  }
  ~HostReplicaTest() override { set_faults({}); }

  void offer(std::uint64_t region, const Record& record) {
    mailboxes[region].offer().post(
        {.ticket = ++ticket, .guest = record.guest, .record = record, .host = record.host});
  }
  Receipt receipt(std::uint64_t region) { return mailboxes[region].receipt().read().value_or(Receipt{}); }
  void serve() { replica.serve(tenants, now += std::chrono::milliseconds{50}); }

  ScratchFolder folder{"/dev/shm"};
  std::vector<Mailboxes> mailboxes{kGuests};
  std::vector<Tenant> tenants;
  HostReplica replica{folder.path()};
  HostReplica::Time now;
  disk::Faults faults;
  std::uint64_t ticket = 0;
  int flushes = 0;
};

TEST_F(HostReplicaTest, AllGuestsShareTheFlushes) {
  for (std::uint64_t version = 1; version <= 3; ++version) {
    flushes = 0;
    for (std::uint64_t i = 0; i < kGuests; ++i) offer(i, sample(i, version));
    serve();
    EXPECT_LE(flushes, 4);
    disk::lose_power(folder.path());
    const Records stored = stored_in(folder.path());
    for (std::uint64_t i = 0; i < kGuests; ++i) {
      ASSERT_EQ(receipt(i).health, Health::kFine);
      ASSERT_EQ(receipt(i).record, sample(i, version));
      ASSERT_EQ(stored.at(i), sample(i, version));
    }
  }
}

// Guests come, save a record and leave. With predecessors, every second region has two in turn.
struct DepartedGuests : HostReplicaTest {
  static constexpr std::uint64_t kAtOnce = 64;

  static Record predecessor(std::uint64_t region) { return {.version = 1, .guest = 7, .region = region}; }

  void serve_only(std::uint64_t first, std::uint64_t count) {
    replica.serve(std::span(tenants).subspan(first, count), now += 2 * kCheckPeriod);
  }

  void come_and_go(std::uint64_t first, std::uint64_t end, bool with_predecessors = true) {
    for (; first < end; first += kAtOnce) {
      for (std::uint64_t i = first; with_predecessors && i < first + kAtOnce; i += 2)
        offer(i, predecessor(i));
      serve_only(first, kAtOnce);
      for (std::uint64_t i = first; i < first + kAtOnce; ++i) offer(i, sample(i, 2));
      serve_only(first, kAtOnce);
    }
    serve_only(0, 0);
  }

  void expect_stored(std::uint64_t regions) const {
    const Ledger stored{everything_in(folder.path())};
    for (std::uint64_t i = 0; i < regions; ++i) {
      ASSERT_EQ(stored.newest(i, sample(i, 2).guest), sample(i, 2));
      ASSERT_EQ(stored.newest(i, 7), i % 2 == 0 ? predecessor(i) : Record{});
    }
  }

  static std::size_t heap_in_use() { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; }
};

TEST_F(DepartedGuests, TakeNoMemory) {
  come_and_go(0, kGuests / 2, false);
  const std::size_t before = heap_in_use();
  if (before == 0) GTEST_SKIP() << "a sanitizer keeps the heap";
  come_and_go(kGuests / 2, kGuests, false);
  EXPECT_LT(heap_in_use(), before + kGuests / 2 * 100);  // The manual's limit.
  known_bug("kills-and-departures-leave-litter", heap_in_use() < before + kGuests / 2 * sizeof(Record) / 2);
}

TEST_F(DepartedGuests, AreNotCopiedByAFlush) {
  if (heap_in_use() == 0) GTEST_SKIP() << "a sanitizer keeps the heap";
  // SQLite's own cache of pages is bounded, and is left out.
  const auto in_use_at_a_flush = [&](std::uint64_t version) {
    std::size_t most = 0;
    disk::install([&](auto, const auto&) {
      most = std::max(most, heap_in_use() - static_cast<std::size_t>(sqlite3_memory_used()));
      return disk::Faults{};
    });
    offer(0, sample(0, version));
    serve_only(0, 1);
    set_faults({});
    return most;
  };
  come_and_go(0, kGuests / 2, false);
  const std::size_t before = in_use_at_a_flush(3);
  come_and_go(kGuests / 2, kGuests, false);
  EXPECT_LT(in_use_at_a_flush(4), before + kGuests / 2 * 100);
}

TEST_F(DepartedGuests, KeepTheirRecordsThroughLaterFlushesAndGetThemBack) {
  come_and_go(0, 3 * kAtOnce);
  disk::lose_power(folder.path());
  expect_stored(3 * kAtOnce);
  offer(4, {.guest = 7});
  offer(5, sample(5, 1));
  serve_only(4, 2);
  EXPECT_EQ(receipt(4).record, predecessor(4));
  EXPECT_EQ(receipt(5).record, sample(5, 2));
  expect_stored(3 * kAtOnce);
}

TEST_F(DepartedGuests, HaveTheirRecordsWrittenAgainWhenTheDiskLosesThem) {
  const std::filesystem::path file = folder.path() / kStoreFile;
  const auto run = [&](const std::string& statement) { Database{file}.execute(statement); };
  const std::array<std::function<void()>, 5> losses{
      [&] { std::filesystem::remove_all(folder.path()); }, [&] { std::filesystem::resize_file(file, 100); },
      [&] { run("DELETE FROM calibration WHERE region = 9"); }, [&] { run("DELETE FROM displaced"); },
      [&] { run("UPDATE calibration SET record = x'00' WHERE region = 3"); }};
  come_and_go(0, kAtOnce);
  for (const auto& lose : losses) {
    // A repaired record stays at hand until its guest has been told, so each loss needs a new daemon.
    replica = HostReplica{folder.path()};
    serve_only(0, 0);
    lose();
    serve_only(0, 0);
    EXPECT_EQ(replica.last_result().health, Health::kFine);
    expect_stored(kAtOnce);
  }
}

TEST_F(DepartedGuests, GetANewerRecordThatARestoreBrings) {
  come_and_go(0, kAtOnce);
  const Record newer = sample(1, 9);
  static_cast<void>(make_deposit(folder.path(), {&newer, 1}));
  serve_only(0, 0);
  EXPECT_EQ(stored_in(folder.path()).at(1), newer);
  serve_only(1, 1);
  EXPECT_EQ(receipt(1).record, newer);
}

TEST_F(HostReplicaTest, AFailedFlushIsNotReceipted) {
  faults.full = true;
  offer(1, sample(1, 1));
  serve();
  EXPECT_EQ(receipt(1), (Receipt{.ticket = ticket, .guest = sample(1, 1).guest, .health = Health::kFull}));
  faults.full = false;
  now += kCheckPeriod;
  serve();
  EXPECT_EQ(receipt(1).record, sample(1, 1));
}

TEST_F(HostReplicaTest, VersionsOnlyRise) {
  offer(1, sample(1, 5));
  serve();
  Record rival = sample(1, 5);
  rival.calibration.asymmetry_ns = 9;
  for (const Record& record : {sample(1, 4), rival}) {
    offer(1, record);
    serve();
    EXPECT_EQ(receipt(1).ticket, ticket);
    EXPECT_EQ(receipt(1).record, sample(1, 5));
  }
}

TEST_F(HostReplicaTest, ANewcomerToARegionSeesNothingOfItsPredecessor) {
  offer(1, sample(1, 5));
  serve();
  offer(1, {.guest = 42});
  serve();
  EXPECT_EQ(receipt(1), (Receipt{.ticket = ticket, .guest = 42}));
  const Record first{.version = 1, .guest = 42, .region = 1};
  offer(1, first);
  serve();
  EXPECT_EQ(receipt(1).record, first);
}

TEST_F(HostReplicaTest, AGuestCanNeitherReadNorWriteAnothersRecordNorStoreNonsense) {
  offer(1, sample(1, 5));
  Record nonsense = sample(2, 1);
  nonsense.calibration.frequency_ppb = std::nan("");
  for (const Record& record : {sample(1, 6), sample(kGuests + 1, 1), nonsense}) {
    offer(2, record);
    serve();
    EXPECT_EQ(receipt(2).record, Record{});
  }
  EXPECT_EQ(stored_in(folder.path()), (Records{{1, sample(1, 5)}}));
}

TEST_F(HostReplicaTest, AFloodOfSavesIsPacedAndDelaysNobodyElse) {
  constexpr int kPasses = 400;
  int accepted = 0;
  for (int pass = 1; pass <= kPasses; ++pass) {
    Record record = sample(2, 1);
    record.guest = pass;  // Posing as ever new guests earns no more room.
    offer(2, record);
    if (pass % 100 == 0) offer(1, sample(1, pass));
    serve();
    accepted += static_cast<int>(receipt(2).record == record);
    EXPECT_EQ(receipt(1).record.version, pass / 100 * 100);
  }
  EXPECT_LE(accepted, HostReplica::kBurst + kPasses * std::chrono::milliseconds{50} / HostReplica::kSpacing);
  EXPECT_EQ(stored_in(folder.path()).size(), 2);
  LocalStore reopened{folder.path()};
  reopened.load();
  EXPECT_EQ(reopened.ledger().displaced().at(2).size(), kMostDisplaced);
}

TEST_F(HostReplicaTest, RestoresTheCopiesOfGuestsThatAreOff) {
  offer(1, sample(1, 5));
  serve();
  tenants.clear();
  disk::wipe(folder.path());
  now += kCheckPeriod;
  serve();
  EXPECT_EQ(stored_in(folder.path()), (Records{{1, sample(1, 5)}}));
}

}  // namespace
}  // namespace cotime::store
