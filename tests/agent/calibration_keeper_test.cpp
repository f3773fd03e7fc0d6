// How often the keeper wakes the agent. tests/storage/store has what it keeps.
#include "agent/calibration_keeper.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/control/control.h"
#include "protocol/regions/regions.h"
#include "support/scratch_folder.h"

namespace cotime::guest {
namespace {

using namespace std::chrono_literals;

class KeepersPolls : public testing::Test {
 protected:
  KeepersPolls() {
    const auto file = scratch_.path() / "region";
    regions::create_region<transport::GuestRegion>(file);
    region_ = std::make_shared<platform::Mapping>(file, platform::Access::kWrite);
    keeper_ = start_calibration_keeper(context_);
  }

  ScratchFolder scratch_;
  std::shared_ptr<platform::Mapping> region_;
  Options options_{.state = scratch_.path() / "state"};
  control::Commands commands_;
  ServiceContext context_{.options = options_,
                          .commands = commands_,
                          .region = [this] { return region_; },
                          .report = [] { return records::GuestReport{}; },
                          .adopt = [](const Calibration&) {}};
  std::unique_ptr<Service> keeper_;
};

TEST_F(KeepersPolls, AreNoneUntilTheGuestIsAdmitted) {
  keeper_->tick();
  EXPECT_EQ(keeper_->period(), kIdlePeriod);
}

TEST_F(KeepersPolls, ThinOutWhileTheDaemonsCopyIsAwaited) {
  region_->as<transport::GuestRegion>().host.write({.host_id = 7, .guest_id = 1, .serial = 1});
  keeper_->tick();
  std::this_thread::sleep_for(200ms);
  EXPECT_GE(keeper_->period(), 200ms);
}

}  // namespace
}  // namespace cotime::guest
