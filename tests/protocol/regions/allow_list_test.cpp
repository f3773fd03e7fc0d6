#include "protocol/regions/allow_list.h"

#include <gtest/gtest.h>

#include <fstream>
#include <vector>

#include "protocol/regions/predecessors.h"
#include "protocol/regions/regions.h"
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

  // As its agent makes it. It takes three entries.
  platform::Mapping launch(std::size_t number) {
    region = guest_path(folder.path(), "g" + std::to_string(number));
    record.create<GuestRegion>(region);
    return serve();
  }

  // All that a program of 0.7.0 reads and writes.
  [[nodiscard]] std::vector<std::uint64_t> first_table() const {
    std::vector<std::uint64_t> words(AllowList::kSize / sizeof(std::uint64_t));
    std::ifstream(daemon_lock_path(folder.path()))
        .read(reinterpret_cast<char*>(words.data()), AllowList::kSize);
    return words;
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

TEST_F(AllowListTest, ItHasRoomForEveryGuestAndALossOfEach) {
  record.note_complete();
  std::vector<ino_t> lost;
  for (std::size_t number = 0; number < transport::kMaxGuests; ++number) launch(number);
  EXPECT_TRUE(ListedFiles{folder.path()}.complete());
  EXPECT_FALSE(lists_a_lost_region(folder.path()));

  for (std::size_t number = 0; number < transport::kMaxGuests; ++number) {
    const platform::Mapping file = launch(number);
    lost.push_back(file.inode());
    remove(file.path());
    record.note_loss(file, false);
    record.forget(file);
    launch(number);
  }
  const ListedFiles listed{folder.path()};
  EXPECT_TRUE(std::ranges::all_of(lost, [&](ino_t inode) { return listed.has(inode); }));
  EXPECT_TRUE(listed.has_lost_one_of(region));
  EXPECT_TRUE(lists_as_lost(region));
  EXPECT_FALSE(lists_as_lost(guest_path(folder.path(), "another")));
  EXPECT_FALSE(has_lost_a_vm(folder.path()));
}

TEST_F(AllowListTest, AnAgentThatKnowsOnlyTheFirstTableSeesItsLossAndHasRoom) {
  record.note_complete();
  for (std::size_t number = 0; number < 3000; ++number) launch(number);
  record.note_loss(launch(2999), true);
  EXPECT_GT(std::ranges::count(first_table(), 0), 4000);
  resize_file(daemon_lock_path(folder.path()), AllowList::kSize);
  EXPECT_TRUE(ListedFiles{folder.path()}.has_lost_one_of(region));
}

TEST_F(AllowListTest, AFullRecordKeepsItsEntriesAndRulesOutNoLoss) {
  record.note_complete();
  std::size_t number = 0;
  for (; number < 20'000 && !record.follows_a_lost_record(); ++number) remove(launch(number).path());
  ASSERT_TRUE(may_have_lost_a_vm(folder.path()));
  EXPECT_FALSE(ListedFiles{folder.path()}.complete());
  const auto full = first_table();
  record.note_loss(launch(number), false);
  EXPECT_EQ(first_table(), full);
  EXPECT_FALSE(ListedFiles{folder.path()}.has_lost_none_of(region));
}

}  // namespace
}  // namespace cotime::regions
