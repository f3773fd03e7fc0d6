#include "protocol/transport/checksummed.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "common/base/handoff.h"

namespace cotime::transport {
namespace {

using Value = std::array<std::uint64_t, 20>;

Value all(std::uint64_t word) {
  Value value;
  value.fill(word);
  return value;
}

TEST(Checksummed, IsEmptyUntilWritten) {
  Checksummed<Value> checksummed{};
  EXPECT_FALSE(checksummed.read());
  checksummed.write(all(0));
  EXPECT_EQ(checksummed.read(), all(0));
}

TEST(Checksummed, RefusesEveryFlippedBit) {
  for (std::size_t bit = 0; bit < sizeof(Value) * 8; ++bit) {
    auto snapshot = Snapshot<Value>::of(all(7));
    snapshot.words.at(bit / 64) ^= std::uint64_t{1} << (bit % 64);
    EXPECT_FALSE(snapshot.value()) << bit;
  }
}

TEST(Checksummed, NeverGivesATornValue) {
  Checksummed<Value> checksummed{};
  const std::jthread writer([&](const std::stop_token& stop) {
    for (std::uint64_t word = 0; !stop.stop_requested(); ++word) checksummed.write(all(word));
  });
  for (int whole = 0; whole < 2000;) {
    if (const auto value = checksummed.read()) {
      ASSERT_EQ(*value, all(value->front()));
      ++whole;
    }
  }
}

TEST(Handoff, FreesAValueOnlyAfterTheTimingThreadHasMovedOn) {
  auto first = std::make_shared<const int>(1);
  const std::weak_ptr<const int> watched = first;
  Handoff<int> handoff(std::move(first));
  EXPECT_EQ(handoff.acquire(), 1);
  handoff.publish(std::make_shared<const int>(2));
  EXPECT_EQ(*handoff.latest(), 2);
  EXPECT_FALSE(watched.expired());
  EXPECT_EQ(handoff.acquire(), 2);
  EXPECT_EQ(*handoff.latest(), 2);
  EXPECT_TRUE(watched.expired());
}

}  // namespace
}  // namespace cotime::transport
