#include "store/host_replica.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include <cmath>
#include <vector>

#include "store/samples.h"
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

TEST_F(HostReplicaTest, GuestsThatHaveLeftTakeNoMemory) {
  constexpr std::uint64_t kAtOnce = 64;
  const auto in_use_after = [&](std::uint64_t first, std::uint64_t end) {
    for (; first < end; first += kAtOnce) {
      for (std::uint64_t i = first; i < first + kAtOnce; ++i) offer(i, sample(i, 1));
      replica.serve(std::span(tenants).subspan(first, kAtOnce), now += std::chrono::seconds{1});
    }
    return ::mallinfo2().uordblks + ::mallinfo2().hblkhd;
  };
  const std::size_t before = in_use_after(0, kGuests / 2);
  if (before == 0) GTEST_SKIP() << "a sanitizer keeps the heap";
  known_bug("kills-and-departures-leave-litter",
            in_use_after(kGuests / 2, kGuests) < before + kGuests / 2 * sizeof(Record));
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
