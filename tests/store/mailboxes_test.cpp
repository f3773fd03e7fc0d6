// An agent and a daemon of which one is of release 0.3.0 or 0.4.0.
#include <gmock/gmock.h>

#include "store/mailboxes.h"
#include "store/samples.h"

namespace cotime::store {
namespace {

// As those releases laid them out. Never change these.
struct OldRecord {
  std::uint64_t version, guest, region, host;
  double frequency_ppb;
  std::int64_t asymmetry_ns;
};
struct OldOffer {
  std::uint64_t ticket, guest, durable_version;
  OldRecord record;
};
struct OldReceipt {
  std::uint64_t ticket, guest, health, repaired_version;
  OldRecord record;
};
struct OldMailboxes {
  transport::Checksummed<OldOffer> offer;
  transport::Checksummed<OldReceipt> receipt;
};

TEST(Mailboxes, AnEarlierReleaseReadsAndWritesTheStartOfEach) {
  Mailboxes mailboxes{};
  auto& old = reinterpret_cast<OldMailboxes&>(mailboxes);
  const Record dated{1, 2, 3, 4, {5, 6}, Date{7}};
  mailboxes.offer().post({.ticket = 8, .guest = 2, .record = dated, .host = 9});
  mailboxes.receipt().post({.ticket = 8, .guest = 2, .record = dated, .measured_here = sample(3, 1)});
  EXPECT_EQ(mailboxes.offer().read().value().record.drafted, Date{7});
  EXPECT_EQ(mailboxes.receipt().read().value().measured_here, sample(3, 1));
  EXPECT_EQ(old.offer.read().value().record.asymmetry_ns, 6);
  EXPECT_EQ(old.receipt.read().value().record.asymmetry_ns, 6);

  old.offer.write({10, 2, 1, {11, 2, 3, 4, 5, 6}});
  old.receipt.write({10, 2, 1, 0, {11, 2, 3, 4, 5, 6}});
  const Record undated{11, 2, 3, 4, {5, 6}};
  EXPECT_EQ(mailboxes.offer().read(), (Offer{10, 2, 1, undated}));
  EXPECT_EQ(mailboxes.receipt().read(), (Receipt{10, 2, Health::kFull, 0, undated}));
  EXPECT_EQ(mailboxes.receipt().read().value().record.drafted, Date{});
}

TEST(Record, ADateMovesNoOtherField) {
  Record dated = sample(1, 1);
  dated.drafted = kLastDate;
  EXPECT_EQ(encode(dated).substr(16), encode(sample(1, 1)).substr(16));
  EXPECT_EQ(decode(encode(dated)).value().drafted, kLastDate);
}

}  // namespace
}  // namespace cotime::store
