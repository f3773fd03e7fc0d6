#include "protocol/ptp/exchange.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "protocol/ptp/responder.h"

namespace cotime::ptp {
namespace {

constexpr Association kAssociation{{77, 3}, 500};
constexpr std::uint64_t kNonce = 0xFEED;

struct Answer {
  std::uint16_t sync_id = 1;
  std::int64_t served = 5000;
  std::uint64_t timescale = kAssociation.timescale;
  bool streamed = false;
};

// Sync, Follow_Up and Delay_Resp. The request entered at 1000, and the Sync left 300 after it was served.
std::array<Packet, 3> replies_to(const Exchange& exchange, const Answer& answer = {}) {
  const Packet request = exchange.request();
  const HostTime served = host_time(answer.served);
  const Message sync = sync_for({answer.timescale, 3}, answer.sync_id, served, answer.streamed);
  return {encode(sync, request.nonce), encode(follow_up_for(sync, served + Nanos{300}), request.nonce),
          encode(delay_resp_for(decode(request.bytes).value_or(Message{}), answer.timescale, host_time(1000),
                                served),
                 request.nonce)};
}

TEST(Exchange, GivesTheSameSampleInEveryOrder) {
  std::array order{0, 1, 2};
  for (bool more = true; more; more = std::ranges::next_permutation(order).found) {
    Exchange exchange(kAssociation, Path::kLane, 9, kNonce);
    exchange.sent_at(raw_time(10));
    const auto replies = replies_to(exchange);
    for (const int index : order) {
      EXPECT_FALSE(exchange.complete());
      EXPECT_FALSE(exchange.accept(replies.at(index), raw_time(20 + index)));
    }
    ASSERT_TRUE(exchange.complete());
    const Sample sample = exchange.sample();
    EXPECT_EQ(std::tuple(ns(sample.t1), ns(sample.t2), ns(sample.t3), ns(sample.t4)),
              std::tuple(5000, 20, 10, 5000));
    EXPECT_EQ(sample.residence_to_host, Nanos{4000});
    EXPECT_EQ(sample.residence_to_guest, Nanos{300});
  }
}

TEST(Exchange, IgnoresRepliesHeldBackForAWholeWrapOfTheSequenceId) {
  const auto held = replies_to(Exchange(kAssociation, Path::kRing, 9, kNonce));
  Exchange later(kAssociation, Path::kRing, static_cast<std::uint16_t>(9 + 65536), kNonce + 1);
  for (const Packet& reply : held) EXPECT_EQ(later.accept(reply, {}), Discard::kStale);
  EXPECT_FALSE(later.has_sync());
}

TEST(Exchange, NeverJoinsASyncToTheFollowUpOfAReplayedRequest) {
  for (const Answer& replay : {Answer{.sync_id = 2}, Answer{.sync_id = 1, .served = 9000}}) {
    for (const bool sync_first : {true, false}) {
      Exchange exchange(kAssociation, Path::kRing, 9, kNonce);
      const Packet sync = replies_to(exchange)[0];
      const auto second = replies_to(exchange, replay);
      EXPECT_FALSE(exchange.accept(second[2], {}));
      EXPECT_FALSE(exchange.accept(sync_first ? sync : second[1], {}));
      EXPECT_EQ(exchange.accept(sync_first ? second[1] : sync, {}), Discard::kUnpaired);
      EXPECT_FALSE(exchange.complete());
    }
  }
}

TEST(Exchange, NamesWhyItRefuses) {
  Exchange exchange(kAssociation, Path::kRing, 9, kNonce);
  EXPECT_EQ(exchange.accept(replies_to(exchange, {.timescale = 501})[0], {}), Discard::kWrongHost);
  EXPECT_EQ(exchange.accept(exchange.request(), {}), Discard::kMalformed);
  EXPECT_EQ(exchange.accept(Packet{.nonce = kNonce}, {}), Discard::kMalformed);
  EXPECT_FALSE(exchange.accept(replies_to(exchange)[0], {}));
  EXPECT_EQ(exchange.accept(replies_to(exchange)[0], {}), Discard::kStale);
}

TEST(Exchange, CountsARefreshedStampOnItsSendersClockAndKeepsTheQuickestLook) {
  Exchange exchange(kAssociation, Path::kLane, 9, kNonce, true);
  exchange.sent_at(raw_time(10));
  const Message request = decode(exchange.request().bytes).value_or(Message{});
  const Packet response =
      encode(delay_resp_for(request, kAssociation.timescale, {host_time(1500), Nanos{700}}), kNonce);
  EXPECT_EQ(Exchange(kAssociation, Path::kLane, 9, kNonce).accept(response, {}), Discard::kMalformed);
  const auto replies = replies_to(exchange, {.streamed = true});
  for (const Packet& reply : {replies[0], replies[1], response})
    EXPECT_FALSE(exchange.accept(reply, raw_time(6000)));
  exchange.saw_sync_again({raw_time(6200), Nanos{400}});
  exchange.saw_sync_again({raw_time(6400), Nanos{500}});
  const Sample sample = exchange.sample();
  EXPECT_EQ(std::tuple(ns(sample.t3), ns(sample.t4 - sample.residence_to_host)), std::tuple(710, 1500));
  EXPECT_EQ(std::tuple(ns(sample.t1 + sample.residence_to_guest), ns(sample.t2)), std::tuple(5700, 6200));
}

TEST(Exchange, TakesNoRefreshedStampFromAHostThatDoesNotStream) {
  Exchange exchange(kAssociation, Path::kLane, 9, kNonce, true);
  for (const Packet& reply : replies_to(exchange)) EXPECT_FALSE(exchange.accept(reply, raw_time(6000)));
  exchange.saw_sync_again({raw_time(6200), Nanos{400}});
  const Sample sample = exchange.sample();
  EXPECT_EQ(std::tuple(ns(sample.t1 + sample.residence_to_guest), ns(sample.t2)), std::tuple(5300, 6000));
}

TEST(Responder, LeavesOutACorrectionThatANeighbourPutInTheRequest) {
  const Message forged{.type = MessageType::kDelayReq, .correction = Correction::of(Nanos{50'000})};
  EXPECT_EQ(delay_resp_for(forged, 1, host_time(100), host_time(130)).correction.floor(), Nanos{30});
}

}  // namespace
}  // namespace cotime::ptp
