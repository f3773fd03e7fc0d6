#include "agent/capture.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <thread>

namespace cotime::guest {
namespace {

// Each exchange has its own number for a time.
class Capture : public testing::Test {
 protected:
  void exchange(int count) {
    for (ExchangeRecord record; count > 0; --count) {
      record.sample.t4 = host_time(made_++);
      tap_.offer(record);
    }
  }

  void begin() { next_ = tap_.fetch(nlohmann::json::object(), 1).at("next"); }

  void catch_up() {
    nlohmann::json reply;
    while (reply.is_null() || next_ < reply.at("end")) {
      reply = tap_.fetch({{"from", next_}}, 1);
      for (const nlohmann::json& each : reply.at("exchanges")) {
        EXPECT_GE(each.at("asked_ns"), next_);
        next_ = each.at("asked_ns").get<std::int64_t>() + 1;
        ++got_;
      }
      EXPECT_GE(reply.at("next"), next_);
      next_ = reply.at("next");
      missed_ += reply.at("missed").get<std::int64_t>();
    }
  }

  ExchangeTap tap_;
  std::int64_t made_ = 0;
  std::int64_t next_ = 0;
  std::int64_t got_ = 0;
  std::int64_t missed_ = 0;
};

TEST_F(Capture, GetsEveryExchangeAfterItsFirstCall) {
  exchange(10);
  begin();
  for (int call = 0; call < 3; ++call) {
    exchange(2048);
    catch_up();
  }
  EXPECT_EQ(got_, 3 * 2048);
  EXPECT_EQ(missed_, 0);
}

TEST_F(Capture, CountsWhatALateCallerMissed) {
  begin();
  exchange(6000);
  catch_up();
  exchange(1);
  catch_up();
  EXPECT_GT(missed_, 0);
  EXPECT_EQ(got_ + missed_, made_);
}

TEST_F(Capture, GivesEachOnceOrCountsItWhileExchangesGoOn) {
  begin();
  std::atomic<bool> done = false;
  std::jthread timing([&] {
    exchange(50'000);
    done = true;
  });
  while (!done) catch_up();
  timing.join();
  catch_up();
  exchange(1);
  catch_up();
  EXPECT_EQ(got_ + missed_, made_);
}

}  // namespace
}  // namespace cotime::guest
