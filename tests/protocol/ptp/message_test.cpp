#include "protocol/ptp/message.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <vector>

namespace cotime::ptp {
namespace {

const Message kDelayResp{.type = MessageType::kDelayResp,
                         .correction = Correction::of(Nanos{1000}),
                         .source = {0x0102030405060708, 9},
                         .sequence_id = 0xABCD,
                         .timestamp = host_time(4'294'967'297'000'000'258),
                         .requesting = {0x1112131415161718, 0x191A}};

TEST(Message, MatchesBytesWorkedOutFromTheFieldTable) {
  const std::vector<std::uint8_t> expected{
      0x09, 0x02, 0x00, 54,   0,    0,    0x04, 0x00,              // Type, version, length, domain, flags.
      0,    0,    0,    0,    0x03, 0xE8, 0,    0,                 // 1 us of correction.
      0,    0,    0,    0,                                         //
      1,    2,    3,    4,    5,    6,    7,    8,    0,    9,     // Source.
      0xAB, 0xCD, 3,    0x7F,                                      // Sequence id, control, interval.
      0,    1,    0,    0,    0,    1,    0,    0,    1,    2,     // 2^32 + 1 seconds and 258 ns.
      0x11, 0x12, 0x13, 0x14, 0x15, 0x16, 0x17, 0x18, 0x19, 0x1A,  // Requester.
      0,    0};
  EXPECT_THAT(encode(kDelayResp, 0).bytes, testing::ElementsAreArray(expected));
}

TEST(Message, SurvivesTheWire) {
  EXPECT_TRUE(
      rc::check([](std::int64_t correction, std::uint64_t clock, std::uint16_t port, std::uint16_t id) {
        const auto type = *rc::gen::element(MessageType::kSync, MessageType::kDelayReq,
                                            MessageType::kFollowUp, MessageType::kDelayResp);
        const Message message{type,
                              {correction},
                              {clock, port},
                              id,
                              host_time(*rc::gen::inRange<std::int64_t>(0, 4'600'000'000'000'000'000)),
                              type == MessageType::kDelayResp ? PortIdentity{~clock, id} : PortIdentity{}};
        const Packet packet = encode(message, 0);
        RC_ASSERT(decode(std::span(packet.bytes).first(wire_size(type))) == message);
      }));
}

TEST(Message, IsRefusedWhenCutShortOrOutOfRange) {
  const Packet whole = encode(kDelayResp, 0);
  for (std::size_t size = 0; size < wire_size(MessageType::kDelayResp); ++size) {
    EXPECT_FALSE(decode(std::span(whole.bytes).first(size))) << size;
  }
  // An Announce, version 1, a short length, seconds past 62 bits of nanoseconds, nanoseconds past a second.
  for (const auto& [offset, value] : {std::pair{0, 0x0B}, {1, 1}, {3, 44}, {34, 1}, {40, 0x3C}}) {
    Packet packet = whole;
    packet.bytes.at(offset) = static_cast<std::uint8_t>(value);
    EXPECT_FALSE(decode(packet.bytes)) << offset;
  }
}

TEST(Correction, NeverOverstates) {
  EXPECT_EQ(Correction{0x8000}.floor(), Nanos{0});
  EXPECT_EQ(Correction{-0x8000}.floor(), Nanos{-1});
  EXPECT_EQ(Correction::of(std::chrono::seconds{30}).floor(), std::chrono::seconds{30});
  EXPECT_LT(Correction::of(std::chrono::hours{100}).floor(), std::chrono::hours{40});
}

}  // namespace
}  // namespace cotime::ptp
