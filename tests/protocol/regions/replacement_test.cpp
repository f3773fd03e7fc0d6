#include "protocol/regions/replacement.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include "protocol/regions/notify.h"
#include "protocol/regions/regions.h"
#include "protocol/transport/marking.h"
#include "support/scratch_folder.h"

namespace cotime::regions {
namespace {

namespace fs = std::filesystem;
using platform::Access;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Replacement : public ::testing::TestWithParam<Carrier> {
 protected:
  Replacement() { old_.as<transport::GuestRegion>().launch.write({.pauses_are_marked = 1}); }

  [[nodiscard]] platform::Mapping create() const {
    create_region<transport::GuestRegion>(path_, {}, GetParam());
    return map_region<transport::GuestRegion>(path_, Access::kWrite);
  }

  [[nodiscard]] static bool is_void(const platform::Mapping& mapping) {
    const auto& region = mapping.as<transport::GuestRegion>();
    return region.host_status.alarm != 0 &&
           region.launch.read().value_or(records::Launch{}).pauses_are_marked == 0;
  }

  [[nodiscard]] Sought sought() const {
    return {.folder = folder_.path(), .guests = std::set<std::string>{"press"}};
  }

  // The remark about this process, and what has become of its file.
  [[nodiscard]] static auto names_us(const std::string& fate) {
    return ElementsAre(
        HasSubstr("process " + std::to_string(::getpid()) + " has an earlier file of the region, " + fate));
  }

  ScratchFolder folder_{"/dev/shm"};
  fs::path path_ = guest_path(folder_.path(), "press");
  platform::Mapping old_ = create();
};

TEST_P(Replacement, RemovalVoidsTheRegionFirst) {
  EXPECT_TRUE(remove_region(path_));
  EXPECT_TRUE(is_void(old_));
  EXPECT_FALSE(remove_region(path_));
}

TEST_P(Replacement, TheRegionInUseIsNoPredecessor) {
  EXPECT_THAT(void_predecessors(sought()).remarks, IsEmpty());
  EXPECT_FALSE(is_void(old_));
}

TEST_P(Replacement, ADeletedRegionIsVoidedThroughItsHoldersDescriptor) {
  const auto held = platform::Descriptor::open(path_, O_RDWR);
  fs::remove(path_);
  const platform::Mapping fresh = create();
  EXPECT_THAT(void_predecessors(sought()).remarks, names_us("which is now void"));
  EXPECT_TRUE(is_void(old_));
  EXPECT_FALSE(is_void(fresh));
}

TEST_P(Replacement, AMarkerReachesADeletedRegionWithItsDate) {
  records::HostStatus& status = old_.as<transport::GuestRegion>().host_status;
  status.serve(7, CLOCK_MONOTONIC_RAW);
  const auto held = platform::Descriptor::open(path_, O_RDWR);
  fs::remove(path_);
  EXPECT_THAT(void_predecessors(sought()).remarks, names_us("which is now void"));
  EXPECT_EQ(status.signal().marker(), 0U);
  const auto mark = [](const std::string& /*guest*/, transport::GuestRegion& earlier) {
    return std::string{transport::raise_marker(earlier.host_status).dated ? "" : "undated"};
  };
  EXPECT_THAT(notify_guests({.folder = folder_.path()}, mark).remarks, names_us("which is now void"));
  EXPECT_NE(status.signal().marker(), 0U);
  EXPECT_EQ(status.marked.load().timescale, 7U);
}

TEST_P(Replacement, ADeletedRegionIsVoidedThroughItsAlias) {
  fs::create_hard_link(path_, libvirt_alias(path_).value_or(""));
  fs::remove(path_);
  EXPECT_EQ(void_predecessors(sought()).exit_code, kExitFine);
  EXPECT_TRUE(is_void(old_));
}

// Only root can open a file that is merely mapped.
TEST_P(Replacement, ARegionWithNoNameAndNoDescriptorIsVoidedOrReported) {
  fs::remove(path_);
  const bool reaches = ::access(fs::directory_iterator{"/proc/self/map_files"} -> path().c_str(), R_OK) == 0;
  const Notified told = void_predecessors(sought());
  EXPECT_EQ(is_void(old_), reaches);
  EXPECT_THAT(told.remarks, names_us(reaches ? "which is now void" : "which no marker can reach"));
  EXPECT_EQ(told.exit_code, reaches ? kExitFine : kExitCheckFailed);
}

INSTANTIATE_TEST_SUITE_P(Carriers, Replacement, ::testing::Values(Carrier::kIvshmem, Carrier::kPmem));

}  // namespace
}  // namespace cotime::regions
