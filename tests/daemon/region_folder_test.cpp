// The daemon follows its folder by the names in the kernel's events.
#include "daemon/admission/region_folder.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "protocol/regions/regions.h"
#include "support/scratch_folder.h"

namespace cotime::host {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class Admission : public testing::Test {
 protected:
  Admission() {
    spdlog::set_level(spdlog::level::off);
    boot("press");
    folder_.refresh();
  }

  [[nodiscard]] fs::path region(const std::string& name) const { return regions::guest_path(regions_, name); }
  void boot(const std::string& name) const { regions::create_region<transport::GuestRegion>(region(name)); }

  std::vector<std::string> served() {
    folder_.refresh();
    std::vector<std::string> names;
    for (const Member& member : folder_.port_table().members) names.push_back(member.name);
    return names;
  }

  ScratchFolder scratch_;
  fs::path regions_ = scratch_.path() / "regions";
  platform::FaultPoints faults_;
  RegionFolder folder_{regions_, faults_};
};

TEST_F(Admission, AGuestThatIsRenamedLeavesAndJoins) {
  fs::rename(region("press"), region("lathe"));
  EXPECT_THAT(served(), ElementsAre("lathe"));
}

TEST_F(Admission, AGuestThatCameAndWentBetweenTwoLooksIsNeitherServedNorRefused) {
  boot("lathe");
  fs::remove(region("lathe"));
  EXPECT_THAT(served(), ElementsAre("press"));
  EXPECT_THAT(folder_.refused(), IsEmpty());
}

TEST(Restart, GuestsKeepThePortsThatTheyWereTold) {
  const ScratchFolder scratch;
  const fs::path regions = scratch.path() / "regions";
  regions::create_folder(regions);
  const auto boot = [&](const std::string& name, std::uint64_t told) {
    const fs::path path = regions::guest_path(regions, name);
    regions::create_region<transport::GuestRegion>(path);
    const auto region = regions::map_unchecked<transport::GuestRegion>(path, platform::Access::kWrite);
    region.as<transport::GuestRegion>().host.write({.port = told});
  };
  boot("a-new", 0);
  boot("b-kept", 7);
  boot("c-kept", 1);
  boot("d-taken", 7);
  boot("e-wild", kMaxGuests + 1);
  platform::FaultPoints faults;
  const RegionFolder folder{regions, faults};
  std::vector<int> ports;
  for (const Member& member : folder.port_table().members) ports.push_back(member.port);
  EXPECT_THAT(ports, ElementsAre(2, 7, 1, 3, 4));
}

TEST_F(Admission, ARegionThatWasReplacedIsAdmittedAnew) {
  const std::uint64_t before = folder_.port_table().members.at(0).serial;
  fs::remove(region("press"));
  boot("press");
  ASSERT_THAT(served(), ElementsAre("press"));
  EXPECT_NE(folder_.port_table().members.at(0).serial, before);
}

TEST_F(Admission, ARegionThatWasCutShortIsRefusedUntilItIsGone) {
  fs::resize_file(region("press"), transport::kRegionSize / 1024);
  EXPECT_THAT(served(), IsEmpty());
  EXPECT_THAT(folder_.refused(), ElementsAre("press"));
  fs::remove(region("press"));
  EXPECT_THAT(served(), IsEmpty());
  EXPECT_THAT(folder_.refused(), IsEmpty());
}

TEST_F(Admission, GuestsWhoseEventsTheKernelDroppedAreStillFollowed) {
  int most_events = 0;
  std::ifstream("/proc/sys/fs/inotify/max_queued_events") >> most_events;
  std::ofstream(regions_ / "a").put('x');
  for (int events = 0; events <= most_events; events += 4) {
    fs::rename(regions_ / "a", regions_ / "b");
    fs::rename(regions_ / "b", regions_ / "a");
  }
  fs::remove(region("press"));
  boot("lathe");
  EXPECT_THAT(served(), ElementsAre("lathe"));
}

}  // namespace
}  // namespace cotime::host
