// The daemon follows its folder by the names in the kernel's events.
#include "daemon/admission/region_folder.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <thread>

#include "daemon/reference/sleep_hook.h"
#include "protocol/regions/regions.h"
#include "protocol/transport/identity.h"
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

  ScratchFolder scratch_{"/dev/shm"};  // An overlay gives no leases.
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

// The search for a missing name waits for every guest that is joining.
TEST_F(Admission, OnlyAnEventThatNamesItCausesALookForTheNoticeOfASuspend) {
  regions::AllowList(regions_).create<transport::GuestRegion>(region("lathe"));
  std::ofstream(regions::daemon_lock_path(regions_), std::ios::app).put('\1');
  EXPECT_THAT(served(), ElementsAre("press", "lathe"));
  EXPECT_TRUE(folder_.only_guests_changed());
  std::ofstream(regions_ / "other").put('x');
  folder_.refresh();
  EXPECT_FALSE(folder_.notice_may_have_come());
  std::ofstream(suspend_notice(regions_)).put('x');
  folder_.refresh();
  EXPECT_TRUE(folder_.notice_may_have_come());
}

class Departures : public Admission {
 protected:
  Departures() {
    for (std::size_t guest = 0; guest < 2 * UnusedRegions::kFewest; ++guest)
      boot("gone" + std::to_string(guest));
    folder_.refresh();
  }

  // The regions that responders visit at each tick.
  std::vector<std::string> visited() {
    folder_.refresh();
    const auto port_table = folder_.port_table().shared();
    EXPECT_EQ(port_table->members.size(), 2 * UnusedRegions::kFewest + 1) << "all get the alarms";
    std::vector<std::string> names;
    for (const Member& member : port_table->in_use().members) names.push_back(member.name);
    return names;
  }

  // Any command on this machine may have a region for a moment, as it searches for lost ones.
  bool comes_to_visit(const std::vector<std::string>& names) {
    for (int pass = 0; pass < 2000; ++pass) {
      folder_.find_unused(HostTime{std::chrono::hours{1}});
      if (visited() == names) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds{10});
    }
    return false;
  }
};

TEST_F(Departures, CostTheRespondersNoVisitButAPausedGuestKeepsIts) {
  const auto paused =
      regions::map_unchecked<transport::GuestRegion>(region("press"), platform::Access::kRead);
  EXPECT_TRUE(comes_to_visit({"press"}));
  EXPECT_TRUE(folder_.take_change_of_use());
}

TEST_F(Departures, EndWhenARegionIsOpenedByAnyName) {
  fs::create_hard_link(region("press"), scratch_.path() / "alias");
  for (int launch = 0; launch < 2; ++launch) {
    EXPECT_TRUE(comes_to_visit({}));
    static_cast<void>(folder_.take_change_of_use());
    const std::ifstream opened(scratch_.path() / "alias");
    EXPECT_THAT(visited(), testing::Contains("press"));
    EXPECT_TRUE(folder_.take_change_of_use());
  }
}

class Restart : public testing::Test {
 protected:
  // `told_as` is the guest that the last daemon took the region for.
  void boot(const std::string& name, std::uint64_t port, const std::string& told_as = "") const {
    const fs::path path = regions::guest_path(regions_, name);
    regions::create_region<transport::GuestRegion>(path);
    const auto region = regions::map_unchecked<transport::GuestRegion>(path, platform::Access::kWrite);
    region.as<transport::GuestRegion>().host.write(
        {.guest_id = transport::identity_of(told_as.empty() ? name : told_as), .port = port});
  }

  ScratchFolder scratch_;
  fs::path regions_ = scratch_.path() / "regions";
  platform::FaultPoints faults_;
};

TEST_F(Restart, GuestsKeepThePortsThatTheyWereTold) {
  boot("a-copy", 7, "b-kept");
  boot("a-new", 0);
  boot("b-kept", 7);
  boot("c-kept", 1);
  boot("d-taken", 7);
  boot("e-wild", kMaxGuests + 1);
  const RegionFolder folder{regions_, faults_};
  std::vector<int> ports;
  for (const Member& member : folder.port_table().members) ports.push_back(member.port);
  EXPECT_THAT(ports, ElementsAre(2, 3, 7, 1, 4, 5));
}

TEST_F(Restart, OfAFullHostKeepsTheGuestsThatWereServed) {
  boot("a-copy", 1, "press");
  boot("b-refused", 0);
  boot("press", 1);
  boot("welder", 2);
  const RegionFolder folder{regions_, faults_, {}, 2};
  EXPECT_THAT(folder.refused(), ElementsAre("a-copy", "b-refused"));
}

// Each try takes a serial, and looks at every member for a free place.
TEST_F(Restart, OfAFullHostTriesOnlyOneOfTheRefusedInEachPass) {
  for (int guest = 0; guest < 12; ++guest) boot("guest" + std::to_string(guest), 0);
  RegionFolder folder{regions_, faults_, {}, 2};
  const std::uint64_t before = folder.admissions();
  folder.refresh();
  EXPECT_EQ(folder.admissions(), before + 1);
  EXPECT_EQ(folder.refused().size(), 10U);
  fs::remove(regions::guest_path(regions_, "guest0"));
  folder.refresh();
  EXPECT_EQ(folder.refused().size(), 9U);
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
