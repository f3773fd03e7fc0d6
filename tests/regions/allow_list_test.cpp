#include "regions/allow_list.h"

#include <gtest/gtest.h>

#include "regions/predecessors.h"
#include "regions/regions.h"
#include "support/scratch_folder.h"

namespace cotime::regions {
namespace {

using transport::GuestRegion;

class AllowListTest : public testing::Test {
 protected:
  platform::Mapping serve() {
    auto file = map_unchecked<GuestRegion>(region, platform::Access::kWrite);
    record.accept<GuestRegion>(file);
    return file;
  }

  ScratchFolder folder{"/dev/shm"};
  std::filesystem::path region = guest_path(folder.path(), "press");
  AllowList record{folder.path(), AllowList::Keeper::kDaemon};
};

TEST_F(AllowListTest, OnlyARegionThatNoAgentMadeMayBeAVms) {
  record.note_complete();
  record.create<GuestRegion>(region);
  remove(serve().path());
  EXPECT_TRUE(has_lost_a_region(folder.path()));
  EXPECT_FALSE(has_lost_a_vm(folder.path()));
  create_region<GuestRegion>(region);
  remove(serve().path());
  EXPECT_TRUE(has_lost_a_vm(folder.path()));
}

TEST_F(AllowListTest, ARegionThatCameFreeClearsItsGuestThoughTheRecordBeganLate) {
  record.create<GuestRegion>(region);
  const platform::Mapping file = serve();
  EXPECT_FALSE(ListedFiles{folder.path()}.has_lost_none_of(region));
  record.clear_guest(file);
  EXPECT_TRUE(ListedFiles{folder.path()}.has_lost_none_of(region));
  record.note_loss(file, false);
  EXPECT_FALSE(ListedFiles{folder.path()}.has_lost_none_of(region));
}

}  // namespace
}  // namespace cotime::regions
