// A record's date, on its way between releases.
#include <gtest/gtest.h>

#include "storage/store/host_replica.h"
#include "storage/store/samples.h"
#include "support/scratch_folder.h"

namespace cotime::store {
namespace {

TEST(Dates, AnUpgradedDaemonTakesTheDateThatItsPredecessorDropped) {
  const ScratchFolder folder;
  Record record = sample(1, 2);
  record.drafted = {};
  ASSERT_EQ(LocalStore{folder.path()}.sync({&record, 1}).health, Health::kFine);

  record.drafted = Date{1000};
  Mailboxes mailboxes{};
  mailboxes.offer().post({.ticket = 1,
                          .guest = record.guest,
                          .durable_version = record.version,
                          .record = record,
                          .host = record.host});
  const Tenant tenant{.name = "press", .region = record.region, .mailboxes = &mailboxes};
  HostReplica{folder.path()}.serve({&tenant, 1}, std::chrono::steady_clock::now());

  const std::vector<Record> held = everything_in(folder.path());
  ASSERT_EQ(held, std::vector{record});
  EXPECT_EQ(held.front().drafted, record.drafted);
}

}  // namespace
}  // namespace cotime::store
