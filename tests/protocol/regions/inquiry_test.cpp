#include "protocol/regions/inquiry.h"

#include <gtest/gtest.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>

#include "protocol/regions/regions.h"
#include "support/scratch_folder.h"

namespace cotime::regions {
namespace {

TEST(Inquiry, IsSeldomRepeatedWhileARegionIsHeld) {
  const ScratchFolder folder{"/dev/shm"};
  const auto region = guest_path(folder.path(), "press");
  create_region<transport::GuestRegion>(region);
  const platform::Descriptor holder = open_entry(region, platform::Access::kRead);
  // Each question opens the region. Two like events in a row would be merged.
  const platform::Descriptor watch{::inotify_init1(IN_CLOEXEC)};
  ASSERT_GE(::inotify_add_watch(watch.get(), region.c_str(), IN_OPEN | IN_CLOSE), 0);

  EXPECT_EQ(is_in_use(folder.path(), "press", std::chrono::milliseconds{500}), true);

  unsigned bytes = 0;
  ASSERT_EQ(::ioctl(watch.get(), FIONREAD, &bytes), 0);
  const std::size_t questions = bytes / sizeof(inotify_event) / 2;
  EXPECT_GE(questions, 1);
  EXPECT_LE(questions, 16);
}

}  // namespace
}  // namespace cotime::regions
