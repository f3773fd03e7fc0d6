#include <gmock/gmock.h>

#include "storage/store/mailboxes.h"
#include "storage/store/samples.h"

namespace cotime::store {
namespace {

// Where 0.8.0 looks. Never change these.
struct Layout {
  transport::Checksummed<std::array<std::uint64_t, 9>> start_of_offer;
  transport::Checksummed<std::array<std::uint64_t, 10>> start_of_receipt;
  transport::Checksummed<std::array<std::uint64_t, 20>> offer;
  transport::Checksummed<std::array<std::uint64_t, 20>> receipt;
};

constexpr Record kDated{1, 2, 3, 4, {5, 6}, Date{7}};

TEST(Mailboxes, TheLastReleaseFindsEachValueWhereItLooks) {
  Mailboxes mailboxes{};
  const auto& layout = reinterpret_cast<Layout&>(mailboxes);
  mailboxes.offer().post({.ticket = 8, .guest = 2, .record = kDated, .host = 9});
  mailboxes.receipt().post({.ticket = 7, .guest = 2, .record = kDated, .measured_here = sample(3, 1)});
  EXPECT_EQ(layout.offer.read().value()[0], 8U);
  EXPECT_EQ(layout.receipt.read().value()[0], 7U);
  EXPECT_EQ(mailboxes.offer().read().value().record.drafted, Date{7});
  EXPECT_EQ(mailboxes.receipt().read().value().measured_here, sample(3, 1));
}

TEST(Record, ADateMovesNoOtherField) {
  Record dated = sample(1, 1);
  dated.drafted = kLastDate;
  EXPECT_EQ(encode(dated).substr(16), encode(sample(1, 1)).substr(16));
  EXPECT_EQ(decode(encode(dated)).value().drafted, kLastDate);
}

}  // namespace
}  // namespace cotime::store
