// The daemon's server and the agent's exchanger, over real regions, on one thread: the server runs at the
// fault point after each commit. So these tests need no timing luck.
#include "daemon/serve/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>
#include <fstream>
#include <functional>
#include <map>
#include <random>
#include <thread>

#include "agent/exchanger.h"
#include "common/base/errors.h"
#include "daemon/admission/region_folder.h"
#include "protocol/regions/regions.h"
#include "support/scratch_folder.h"

namespace cotime {
namespace {

using platform::Point;
using testing::HasSubstr;
using testing::ThrowsMessage;
using transport::EventPacket;

struct Hooks : platform::FaultPoints {
  void at(Point point, Path /*path*/, std::uint16_t /*port*/) override {
    at_each(point);
    if (point == Point::kAfterCommit) after_commit();
    if (point == Point::kTrafficServed) traffic_served();
    if (point == stall_at && stalled) std::exchange(stalled, {})();
  }
  bool reference_fails() override { return failing; }
  bool ring_occupied() override { return occupied; }

  std::function<void(Point)> at_each = [](Point) {};
  std::function<void()> after_commit;
  std::function<void()> traffic_served = [] {};
  Point stall_at = Point::kRoundBegin;
  std::function<void()> stalled;  // Runs once, there.
  bool occupied = false;
  bool failing = false;
};

class Served : public testing::Test {
 protected:
  Served() {
    hooks_.after_commit = [this] { work(); };
    restart_daemon();
  }

  void restart_daemon() {
    folder_.reset();
    folder_ = std::make_unique<host::RegionFolder>(regions_, hooks_);
    taken_ = std::make_unique<host::RequestClaims>();
    server_ = std::make_unique<host::Server>(reference_, standing_, hooks_, *taken_, 0);
    server_->adopt(folder_->port_table());
  }

  void work() {
    for (int step = 0; step < 100; ++step) server_->work(reference_.now());
  }

  [[nodiscard]] ptp::Association association() const {
    const host::Member& member = folder_->port_table().members.at(0);
    return {{member.guest_id, member.port}, reference_.timescale()};
  }

  bool exchange(Path path) {
    return exchanger_.run(link_, association(), {path, Nanos{1000}}, random_(), record_).sample != nullptr;
  }

  void send_traffic() { link_.ring().slot(link_.ring().claim()).write(EventPacket{random_(), {0x0F}}); }

  ScratchFolder scratch_;
  std::filesystem::path regions_ = scratch_.path() / "regions";
  Hooks hooks_;
  host::Reference reference_{"raw"};
  host::ReferenceStanding standing_;
  guest::Link link_ = guest::Link::in_folder(regions_, "press");
  std::unique_ptr<host::RegionFolder> folder_;
  std::unique_ptr<host::RequestClaims> taken_;
  std::unique_ptr<host::Server> server_;
  platform::Counter counter_{std::uint64_t{1} << platform::kTickShift};
  ptp::DiscardCounts discards_{};
  guest::Exchanger exchanger_{counter_, hooks_, discards_};
  guest::ExchangeRecord record_;
  std::mt19937_64 random_{std::random_device{}()};
};

TEST_F(Served, StampsLieBetweenSendingAndReceivingOnBothPaths) {
  for (const Path path : kPaths) {
    const HostTime before = reference_.now();
    ASSERT_TRUE(exchange(path));
    const ptp::Sample& sample = record_.sample;
    EXPECT_GE(sample.t4 - sample.residence_to_host, before);
    EXPECT_LE(sample.t1 + sample.residence_to_guest, reference_.now());
    EXPECT_LT(sample.t3, sample.t2);
  }
  EXPECT_EQ(discards_, ptp::DiscardCounts{});
}

TEST_F(Served, AResponderLeavesAloneWhatAnotherHasAnswered) {
  host::Server second(reference_, standing_, hooks_, *taken_, 1);
  second.adopt(folder_->port_table());
  for (const Path path : kPaths) ASSERT_TRUE(exchange(path));
  second.work(reference_.now());
  EXPECT_EQ(second.report().requests.ring + second.report().requests.lane, 0U);
}

// Its replies then land among those of the responder that took over.
TEST_F(Served, AResponderThatStallsAnywhereInAnExchangeGivesNoFalseSample) {
  host::Server second(reference_, standing_, hooks_, *taken_, 1);
  second.adopt(folder_->port_table());
  for (const Path path : kPaths) {
    for (auto point = static_cast<int>(Point::kBeforeArrivalStamp);
         point <= static_cast<int>(Point::kAfterSyncCommit); ++point) {
      hooks_.stall_at = static_cast<Point>(point);
      hooks_.stalled = [&] { second.work(reference_.now()); };
      const HostTime before = reference_.now();
      ASSERT_TRUE(exchange(path));
      EXPECT_FALSE(hooks_.stalled);
      EXPECT_GE(record_.sample.t4 - record_.sample.residence_to_host, before);
      EXPECT_EQ(ptp::decode(record_.sync.bytes).value_or(ptp::Message{}).sequence_id % host::kResponders, 0U);
    }
  }
}

// Each side is held up once its message has gone, so the refreshed stamps are far better than the first. The
// server runs when the guest has written one.
class Streamed : public Served {
 protected:
  struct Moment {
    HostTime before;
    RawTime counter;
    HostTime after;
  };

  Streamed() {
    hooks_.after_commit = [] {};
    hooks_.at_each = [this](Point point) {
      const int pass = ++passes_[point];
      if (point == Point::kAfterCommit || point == Point::kAfterSyncCommit) {
        for (const HostTime until = reference_.now() + kHeld; reference_.now() < until;) _mm_pause();
      }
      upset_(point, pass);
      moments_.push_back({reference_.now(), counter_.now(), reference_.now()});
      if (point == Point::kAfterSendStamp && pass == 3) server_->work(reference_.now());
    };
  }

  // A preemption ends a stream, so this tries until `reached` holds. Every try must be sound.
  void stream_until(const std::function<bool(const ptp::Sample*)>& reached) {
    for (int tries = 0; tries < 10'000; ++tries) {
      std::this_thread::sleep_for(std::chrono::microseconds{100});
      passes_.clear();
      moments_.clear();
      const ptp::Sample* const sample =
          streamer_.run(link_, association(), {Path::kLane, Nanos{1000}, true, true}, random_(), record_)
              .sample;
      for (const Moment& moment : sample != nullptr ? moments_ : std::vector<Moment>{}) {
        ASSERT_TRUE(moment.counter >= sample->t3 || moment.before <= sample->t4 - sample->residence_to_host);
        ASSERT_TRUE(moment.counter <= sample->t2 || moment.after >= sample->t1 + sample->residence_to_guest);
      }
      if (reached(sample)) return;
    }
    FAIL() << "no stream got that far";
  }

  static Nanos correction_of(const Packet& packet) {
    return ptp::decode(packet.bytes).value_or(ptp::Message{}).correction.floor();
  }

  static constexpr Nanos kHeld{20'000};
  platform::Counter counter_{platform::nominal_tick_scale()};
  guest::Exchanger streamer_{counter_, hooks_, discards_};
  std::function<void(Point, int)> upset_ = [](Point, int) {};
  std::map<Point, int> passes_;
  std::vector<Moment> moments_;
};

TEST_F(Streamed, BothLegsLoseTheirWaitAndTheirMessagesShowIt) {
  stream_until([&](const ptp::Sample* sample) {
    return sample != nullptr &&
           std::min(correction_of(record_.delay_req), correction_of(record_.sync)) > kHeld / 2;
  });
  EXPECT_EQ(correction_of(record_.delay_resp), correction_of(record_.delay_req));
}

TEST_F(Streamed, AStallAtAnyStampOrLookGivesNoFalseSample) {
  for (const Point stalled : {Point::kAfterSendStamp, Point::kBeforeArrivalStamp, Point::kAfterDepartureStamp,
                              Point::kBeforeReceiveStamp}) {
    const int in_stream = stalled == Point::kAfterSendStamp ? 3 : 2;
    upset_ = [&](Point point, int pass) {
      if (point == stalled && pass == in_stream) std::this_thread::sleep_for(std::chrono::milliseconds{2});
    };
    stream_until(
        [&](const ptp::Sample* sample) { return sample != nullptr && passes_[stalled] >= in_stream; });
  }
}

// As when a responder or an agent that had stalled in an earlier stream writes once more.
TEST_F(Streamed, AStampOfAnotherMessageDoesNotCount) {
  stream_until([](const ptp::Sample* sample) { return sample != nullptr; });
  const guest::ExchangeRecord earlier = record_;
  upset_ = [&](Point, int) {
    link_.region().to_host.write(transport::snapshot_of(earlier.delay_req).checksum, 3 * kHeld);
    link_.region().to_guest.write(transport::snapshot_of(earlier.sync).checksum, 3 * kHeld);
  };
  stream_until([](const ptp::Sample* sample) { return sample != nullptr; });
  EXPECT_EQ(correction_of(record_.delay_req), Nanos{0});
  EXPECT_EQ(correction_of(record_.sync), Nanos{0});
}

TEST_F(Streamed, AnAlarmInMidStreamLeavesTheExchangeUnfinished) {
  host::ReferenceWatch other({}, reference_, hooks_, standing_);
  upset_ = [&](Point point, int pass) {
    if (point != Point::kAfterDepartureStamp || pass != 2) return;
    hooks_.failing = true;
    EXPECT_EQ(other.check().alarm_owed, 1);
  };
  stream_until([&](const ptp::Sample* sample) {
    EXPECT_FALSE(hooks_.failing && sample != nullptr);
    return hooks_.failing;
  });
}

// A neighbour can set the flag in a request on the ring.
TEST_F(Served, TheRingIsNeverStreamed) {
  const ptp::Exchange forged(association(), Path::kRing, 1, random_(), true);
  link_.ring().slot(link_.ring().claim()).write(EventPacket::of(forged.request()));
  work();
  const auto sync = ptp::decode(link_.region().sync.ring.read().value_or(EventPacket{}).bytes);
  EXPECT_TRUE(sync && !sync->streamed);
}

TEST_F(Served, NoExchangeCompletesOnceAnotherResponderHasFoundTheReferenceInTrouble) {
  host::ReferenceWatch other({}, reference_, hooks_, standing_);
  hooks_.stall_at = Point::kBeforeDepartureStamp;
  hooks_.stalled = [&] {
    hooks_.failing = true;
    EXPECT_EQ(other.check().alarm_owed, 1);
  };
  EXPECT_FALSE(exchange(Path::kLane));
}

TEST_F(Served, AResponderThatSleptThroughATroubleRaisesNoAlarmAndVouchesForNothingAtFirst) {
  host::ReferenceWatch awake({}, reference_, hooks_, standing_);
  host::ReferenceWatch asleep({}, reference_, hooks_, standing_);
  ASSERT_TRUE(asleep.check().fine() && asleep.settled());
  hooks_.failing = true;
  standing_.alarm_raised(awake.check());
  hooks_.failing = false;
  reference_.news().polls += 2;
  std::this_thread::sleep_for(host::kHoldDown * 2);
  static_cast<void>(awake.check());
  EXPECT_TRUE(asleep.check().fine());
  EXPECT_FALSE(asleep.settled());
  EXPECT_EQ(standing_.alarms(), 1U);
}

TEST_F(Served, TimeBehindOtherTrafficIsResidence) {
  HostTime seen_by{};
  HostTime freed{};
  hooks_.occupied = true;
  hooks_.after_commit = [&] {
    work();
    seen_by = reference_.now();
    work();
    freed = reference_.now();
    hooks_.occupied = false;
    work();
  };
  for (int message = 0; message < 16; ++message) send_traffic();
  ASSERT_TRUE(exchange(Path::kRing));
  EXPECT_LE(record_.sample.t4 - record_.sample.residence_to_host, seen_by);
  EXPECT_GE(record_.sample.t4, freed);
  EXPECT_EQ(server_->report().traffic, 16U);
}

// Senders wait for the backlog to fall, so one that stayed high would stop them for good.
TEST_F(Served, TheBacklogIsZeroOnceTheRequestsBehindTheLastTrafficAreServed) {
  send_traffic();
  ASSERT_TRUE(exchange(Path::kRing));
  EXPECT_EQ(link_.ring().backlog, 0U);
}

TEST_F(Served, AFloodOfRequestsTakesNoRoomInTheQueue) {
  const auto flooder = guest::Link::in_folder(regions_, "rogue");
  ASSERT_TRUE(folder_->refresh());
  server_->adopt(folder_->port_table());
  const host::Member& rogue = folder_->port_table().members.at(1);
  const HostTime instant = reference_.now();
  hooks_.occupied = true;
  for (int message = 0; message < 5000; ++message) {
    const ptp::Exchange request({{rogue.guest_id, rogue.port}, 0}, Path::kRing, 0, random_());
    flooder.ring().slot(flooder.ring().claim()).write(EventPacket::of(request.request()));
    server_->work(instant);
  }
  EXPECT_EQ(server_->report().overflows, 0U);
  hooks_.occupied = false;
  EXPECT_TRUE(exchange(Path::kRing));
}

TEST_F(Served, AFloodGetsNoMoreFromTwoRespondersThanFromOne) {
  host::Server second(reference_, standing_, hooks_, *taken_, 1);
  second.adopt(folder_->port_table());
  const HostTime instant = reference_.now();
  for (host::Server* responder : {server_.get(), &second}) {
    for (int message = 0; message < 100; ++message) {
      const ptp::Exchange request(association(), Path::kLane, 0, random_());
      link_.region().lane.write(EventPacket::of(request.request()));
      responder->work(instant);
    }
  }
  EXPECT_EQ(server_->report().requests.lane + second.report().requests.lane, 32U);
}

TEST_F(Served, RequestsUnderManyNamesShareOneLimitUnlessTheyWereBooked) {
  for (int guest = 0; guest < 10; ++guest)
    regions::create_region<transport::GuestRegion>(regions::guest_path(regions_, std::to_string(guest)));
  ASSERT_TRUE(folder_->refresh());
  server_->adopt(folder_->port_table());
  const HostTime instant = reference_.now();
  const auto flood = [&] {
    for (int repeat = 0; repeat < 15; ++repeat) {
      for (const host::Member& member : folder_->port_table().members) {
        const ptp::Exchange request({{member.guest_id, member.port}, 0}, Path::kRing, 0, random_());
        link_.ring().slot(link_.ring().claim()).write(EventPacket::of(request.request()));
        server_->work(instant);
      }
    }
    return server_->report().requests.ring;
  };
  EXPECT_EQ(flood(), 32U);
  link_.region().next_round_ns = ns(instant);
  EXPECT_EQ(flood(), 32U + rounds::Burst::kExchanges);
}

TEST_F(Served, ABurstOnALaneIsWatchedInPreferenceToACrowdedRing) {
  const HostTime instant = reference_.now();
  const auto traffic_served_in_one_step = [&] {
    const std::uint64_t before = server_->report().traffic;
    server_->work(instant);
    return server_->report().traffic - before;
  };
  hooks_.traffic_served = [this] { send_traffic(); };
  send_traffic();
  EXPECT_GT(traffic_served_in_one_step(), 1U);
  link_.region().lane.write(EventPacket::of(ptp::Exchange(association(), Path::kLane, 1, 2).request()));
  EXPECT_EQ(traffic_served_in_one_step(), 1U);
  EXPECT_EQ(server_->report().requests.lane, 1U);
}

TEST_F(Served, ClaimedSlotsThatAreNeverFilledBlockNobody) {
  for (const std::uint64_t jammed : {1ULL, 17ULL, 64ULL, 1ULL << 63U}) {
    link_.ring().claim(jammed);
    EXPECT_TRUE(exchange(Path::kRing));
  }
}

TEST_F(Served, AScribbledRingSurvivesADaemonRestart) {
  for (auto& word :
       std::span(reinterpret_cast<std::uint64_t*>(&link_.ring()), sizeof(transport::RingRegion) / 8)) {
    word = random_();
  }
  EXPECT_TRUE(exchange(Path::kLane));
  restart_daemon();
  EXPECT_TRUE(exchange(Path::kRing));
}

TEST_F(Served, AGuestThatScribbledOnItsRegionComesBackWhileTheDaemonIsDown) {
  {
    const auto rogue = guest::Link::in_folder(regions_, "rogue");
    ASSERT_TRUE(folder_->refresh());
    folder_.reset();
    rogue.region().header.magic = random_();
    rogue.ring().header.magic = random_();
  }
  EXPECT_NO_THROW(static_cast<void>(guest::Link::in_folder(regions_, "rogue")));
  restart_daemon();
  EXPECT_EQ(folder_->port_table().members.size(), 2U);
}

TEST_F(Served, RegionsScribbledBeforeAnyDaemonSawThemAreStillAccepted) {
  regions_ = scratch_.path() / "fresh";
  {
    const auto rogue = guest::Link::in_folder(regions_, "rogue");
    rogue.region().header.magic = random_();
    rogue.ring().header.magic = random_();
  }
  EXPECT_NO_THROW(static_cast<void>(guest::Link::in_folder(regions_, "innocent")));
  EXPECT_NO_THROW(static_cast<void>(guest::Link::in_folder(regions_, "rogue")));
  restart_daemon();
  EXPECT_EQ(folder_->port_table().members.size(), 2U);
}

TEST_F(Served, AReplyFromBeforeARestartIsIgnoredAndCounted) {
  hooks_.after_commit = [] {};
  EXPECT_FALSE(exchange(Path::kLane));
  work();
  restart_daemon();
  EXPECT_FALSE(exchange(Path::kLane));
  EXPECT_GT(discards_[static_cast<std::size_t>(ptp::Discard::kStale)], 0U);
}

TEST_F(Served, ALaneCannotSpeakForAnotherGuest) {
  const auto other = guest::Link::in_folder(regions_, "rogue");
  ASSERT_TRUE(folder_->refresh());
  server_->adopt(folder_->port_table());
  other.region().lane.write(EventPacket::of(ptp::Exchange(association(), Path::kLane, 1, 1).request()));
  work();
  EXPECT_EQ(server_->report().rejected, 1U);
  EXPECT_EQ(link_.region().sync.lane.checksum(), 0U);
}

TEST_F(Served, ANewcomerOnAUsedPortGetsNoneOfTheLeaversReplies) {
  const Packet request = ptp::Exchange(association(), Path::kRing, 1, 1).request();
  const host::PortTable before = folder_->port_table();
  std::filesystem::remove(regions::guest_path(regions_, "press"));
  const auto newcomer = guest::Link::in_folder(regions_, "lathe");
  ASSERT_TRUE(folder_->refresh());
  server_->adopt(folder_->port_table());
  ASSERT_EQ(association().guest.port, before.members.at(0).port);
  link_.ring().slot(0).write(EventPacket::of(request));
  work();
  EXPECT_EQ(newcomer.region().sync.ring.checksum(), 0U);
}

TEST_F(Served, ASecondDaemonOrAgentIsRefusedByName) {
  const std::string pid = "pid " + std::to_string(::getpid());
  EXPECT_THAT([&] { host::RegionFolder(regions_, hooks_); },
              ThrowsMessage<std::runtime_error>(HasSubstr(pid)));
  EXPECT_THAT([&] { static_cast<void>(guest::Link::in_folder(regions_, "press")); },
              ThrowsMessage<std::runtime_error>(HasSubstr(pid)));
}

TEST_F(Served, ABadGuestRegionIsLeftOutAndTheRestAreServed) {
  std::ofstream(regions::guest_path(regions_, "short")) << "rubbish";
  const auto future = guest::Link::in_folder(regions_, "future");
  future.region().header.version = transport::kRegionVersion + 1;
  restart_daemon();
  EXPECT_EQ(folder_->port_table().members.size(), 1U);
  EXPECT_TRUE(exchange(Path::kRing));
}

TEST_F(Served, ACopyOfARegionThatWasWrittenOverIsStillTheGuestsRegion) {
  const auto path = regions::guest_path(regions_, "press");
  link_.region().header.magic = 0x5C'12'BB'1E;
  std::filesystem::copy_file(path, scratch_.path() / "copy");
  std::filesystem::rename(scratch_.path() / "copy", path);
  EXPECT_NO_THROW(static_cast<void>(guest::Link::in_folder(regions_, "press")));
}

TEST_F(Served, AForeignRingIsRefused) {
  const auto elsewhere = scratch_.path() / "elsewhere";
  std::filesystem::create_directory(elsewhere);
  std::ofstream(regions::ring_path(elsewhere)) << std::string(transport::kRegionSize, 'x');
  EXPECT_THAT([&] { host::RegionFolder(elsewhere, hooks_); },
              ThrowsMessage<BadInput>(HasSubstr("not a cotime ring")));
  EXPECT_THROW(static_cast<void>(guest::Link::in_folder(elsewhere, "press")), BadInput);
}

}  // namespace
}  // namespace cotime
