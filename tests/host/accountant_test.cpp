// Guests of release 0.5.0 keep their order across a marker by this account.
#include "host/accountant.h"

#include <gtest/gtest.h>

#include <optional>

namespace cotime::host {
namespace {

using namespace std::chrono_literals;

// As an agent of 0.5.0 reads it: the most that the reference has lost since the daemon published that time.
std::optional<Nanos> lost_after(const records::Account& account, HostTime published) {
  constexpr Nanos kLongest{std::int64_t{1} << 58};
  if (account.timescale == 0 || published <= account.since) return std::nullopt;
  Nanos lost{};
  for (const records::Account::Setback& setback : account.setbacks) {
    if (published <= setback.until) lost += std::clamp(setback.length, Nanos::zero(), kLongest);
  }
  return lost;
}

struct Accounts : testing::Test {
  records::Account note(Nanos counter, Nanos time, bool moved = false, std::uint64_t timescale = 1) {
    return accountant.note(timescale, {RawTime{counter}, HostTime{time}, RawTime{counter}}, moved);
  }

  Accountant accountant{false, false};
};

TEST_F(Accounts, HaveWhatTheReferenceLostToTheCounter) {
  note(10s, 10s);
  EXPECT_EQ(lost_after(note(12s, 12s), HostTime{11s}), 0ns);
  EXPECT_EQ(lost_after(note(15s, 13s), HostTime{11s}), 2s);
}

TEST_F(Accounts, BeginAgainWhenTheGuestsCountersMayHaveMoved) {
  note(10s, 10s);
  EXPECT_FALSE(lost_after(note(14s, 14s, true), HostTime{13s}));
  EXPECT_FALSE(lost_after(note(1s, 16s), HostTime{15s}));
  EXPECT_FALSE(lost_after(note(3s, 18s, false, 2), HostTime{17s}));
  EXPECT_FALSE(lost_after(note(5s, -1ns, false, 2), HostTime{19s}));
  EXPECT_FALSE(lost_after(note(7s, 22s, false, 2), HostTime{19s}));
}

}  // namespace
}  // namespace cotime::host
