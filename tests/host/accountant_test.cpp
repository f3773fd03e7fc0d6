// Guests of release 0.5.0 keep their order across a marker by this account.
#include "host/accountant.h"

#include <gtest/gtest.h>

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

struct Accounts : testing::Test {
  records::Account note(Nanos counter, Nanos time, bool moved = false, std::uint64_t timescale = 1) {
    return accountant.note(timescale, {RawTime{counter}, HostTime{time}, RawTime{counter}}, moved);
  }

  Accountant accountant{false, false};
};

TEST_F(Accounts, HaveWhatTheReferenceLostToTheCounter) {
  note(10s, 10s);
  EXPECT_EQ(note(12s, 12s).lost_after(HostTime{11s}), 0ns);
  EXPECT_EQ(note(15s, 13s).lost_after(HostTime{11s}), 2s);
}

TEST_F(Accounts, BeginAgainWhenTheGuestsCountersMayHaveMoved) {
  note(10s, 10s);
  EXPECT_FALSE(note(14s, 14s, true).lost_after(HostTime{13s}));
  EXPECT_FALSE(note(1s, 16s).lost_after(HostTime{15s}));
  EXPECT_FALSE(note(3s, 18s, false, 2).lost_after(HostTime{17s}));
  EXPECT_FALSE(note(5s, -1ns, false, 2).lost_after(HostTime{19s}));
  EXPECT_FALSE(note(7s, 22s, false, 2).lost_after(HostTime{19s}));
}

}  // namespace
}  // namespace cotime::host
