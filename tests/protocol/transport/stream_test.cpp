#include "protocol/transport/stream.h"

#include <gtest/gtest.h>

#include <random>

namespace cotime::transport {
namespace {

TEST(Stream, KeepsItsLastCorrectionIfTheNextDoesNotFit) {
  Stream stream{};
  for (const Nanos correction : {Nanos{0}, Nanos{1}, Stream::kLongest}) {
    EXPECT_TRUE(stream.write(77, correction));
    EXPECT_FALSE(stream.write(77, Nanos{-1}));
    EXPECT_FALSE(stream.write(77, Stream::kLongest + Nanos{1}));
    EXPECT_EQ(stream.read(77), correction);
  }
}

// Damage to the word and a change of the checksum come to the same.
TEST(Stream, GivesNothingForAnotherMessageOrAfterDamageToAnyTwoAdjacentBytes) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Stream stream{};
  const std::uint64_t checksum = random();
  EXPECT_FALSE(stream.read(checksum));
  stream.write(checksum, Nanos{700});
  for (std::uint64_t bits = 1; bits <= 0xFFFF; ++bits) {
    ASSERT_FALSE(stream.read(random()));
    for (int shift = 0; shift <= 48; shift += 8) ASSERT_FALSE(stream.read(checksum ^ (bits << shift)));
  }
}

}  // namespace
}  // namespace cotime::transport
