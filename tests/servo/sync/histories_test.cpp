// The whole agent on drawn histories. --gtest_random_seed=N draws others.
#include <gtest/gtest.h>

#include <random>

#include "servo/sync/rig.h"

namespace cotime::sync::rig {
namespace {

using namespace std::chrono_literals;

class Life {
 public:
  Life(std::uint64_t seed, bool dates_all_markers)
      : random_(seed), dates_all_markers_(dates_all_markers), rig_(seed) {
    rig_.world.ppm = static_cast<double>(any(-80, 80));
    rig_.assurances.may_change_epoch = true;
    judge(rig_.run(0.05));
  }

  void step() {
    const double span_s = static_cast<double>(any(1, std::int64_t{1} << any(0, 9))) / 1000;
    switch (any(0, 9)) {
      case 0:
        return judge(rig_.run_without_daemon(span_s));
      case 1:
        rig_.world.advance(seconds(span_s * 20));
        return judge(rig_.run_without_agent(span_s));
      case 2:
        rig_.dates_markers = true;
        return rig_.freeze(span_s * 20, Nanos{any(-1, 1) * (std::int64_t{1} << any(0, 44))});
      case 3:
        rig_.dates_markers = dates_all_markers_;
        return rig_.freeze(span_s);
      case 4:
        return restart_with_other_settings();
      case 5:
        return move_to_another_host();
      default:
        judge(rig_.run(span_s));
    }
  }

  void expect_recovery() {
    for (const Nanos start = rig_.world.uptime(); rig_.reading().status != clock::Status::kSynced;) {
      ASSERT_LT(rig_.world.uptime() - start, 3s);
      judge(rig_.run(0.05));
    }
  }

 private:
  std::int64_t any(std::int64_t least, std::int64_t most) {
    return std::uniform_int_distribution(least, most)(random_);
  }

  void restart_with_other_settings() {
    Settings settings;
    if (any(0, 1) == 0) settings.envelope.step_ppm = 1;
    if (any(0, 3) == 0) settings.envelope.ramp_ppm_per_s = 1;
    if (any(0, 3) == 0) settings.floors.lane.to_host = 100ns;
    rig_.restart_agent(settings);
  }

  void move_to_another_host() {
    const std::uint64_t before = std::exchange(rig_.timescale.id, any(1, 3));
    rig_.world.jump_reference(1h * (static_cast<std::int64_t>(rig_.timescale.id - before)));
    rig_.dates_markers = true;
    rig_.freeze(0.1);
    judge(rig_.run(0.03));
  }

  static void judge(const Tally& tally) {
    EXPECT_EQ(tally.backwards, 0);
    EXPECT_EQ(tally.dishonest, 0);
    EXPECT_EQ(tally.shortened, 0);
  }

  std::mt19937_64 random_;
  bool dates_all_markers_;
  Rig rig_;
};

TEST(Histories, OfMarkersMovesAndRestartsWithOtherSettingsKeepThePromises) {
  constexpr std::uint64_t kCount = 2000;
  const auto first = kCount * static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed));
  for (std::uint64_t seed = first; seed < first + kCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const bool dated = seed % 2 == 0;
    Life life(seed, dated);
    for (int step = 0; step < 30; ++step) life.step();
    life.expect_recovery();
  }
}

}  // namespace
}  // namespace cotime::sync::rig
