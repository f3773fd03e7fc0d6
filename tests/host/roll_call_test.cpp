#include "host/roll_call.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/scratch_folder.h"

namespace cotime::host {
namespace {

TEST(RollCall, OutlastsADaemonThatIsKilledBeforeItsFirstLook) {
  const ScratchFolder folder;
  const std::filesystem::path regions = (folder / "timescale").parent_path();
  const auto make_timescale = [&] {
    std::ofstream{regions / "new"} << "timescale";
    std::filesystem::rename(regions / "new", regions / "timescale");
  };
  constexpr Nanos kSeen = std::chrono::seconds{1'000'000};
  make_timescale();
  RollCall(regions).keep({{"press", {{7, true, 1}, kSeen}}}, kSeen);

  for (int start = 0; start < 2; ++start) {
    RollCall(regions).clear_if_overtaken();
    make_timescale();
  }
  const RollCall::Guests guests = RollCall(regions).recall();
  ASSERT_TRUE(guests.contains("press"));
  EXPECT_EQ(guests.at("press").utc, kSeen);
}

}  // namespace
}  // namespace cotime::host
