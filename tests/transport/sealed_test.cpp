#include "transport/sealed.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/handoff.h"

namespace cotime::transport {
namespace {

using Value = std::array<std::uint64_t, 20>;

Value all(std::uint64_t word) {
  Value value;
  value.fill(word);
  return value;
}

TEST(Sealed, IsEmptyUntilWritten) {
  Sealed<Value> sealed{};
  EXPECT_FALSE(sealed.read());
  sealed.write(all(0));
  EXPECT_EQ(sealed.read(), all(0));
}

TEST(Sealed, RefusesEveryFlippedBit) {
  for (std::size_t bit = 0; bit < sizeof(Value) * 8; ++bit) {
    auto image = Image<Value>::of(all(7));
    image.words.at(bit / 64) ^= std::uint64_t{1} << (bit % 64);
    EXPECT_FALSE(image.value()) << bit;
  }
}

TEST(Sealed, NeverGivesATornValue) {
  Sealed<Value> sealed{};
  const std::jthread writer([&](const std::stop_token& stop) {
    for (std::uint64_t word = 0; !stop.stop_requested(); ++word) sealed.write(all(word));
  });
  for (int whole = 0; whole < 2000;) {
    if (const auto value = sealed.read()) {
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
