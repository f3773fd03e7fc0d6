#include "common/platform/mapping.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"

namespace cotime {
namespace {

TEST(CreateWhole, LeavesNothingInTheFolderForAKillToStrand) {
  const ScratchFolder folder{"/dev/shm"};
  bool was_empty = false;
  EXPECT_TRUE(platform::create_whole(folder.path() / "file", "head", 4096, 0600,
                                     [&](ino_t) { was_empty = is_empty(folder.path()); }));
  EXPECT_TRUE(was_empty);
  EXPECT_EQ(file_size(folder.path() / "file"), 4096);
  EXPECT_EQ(hard_link_count(folder.path() / "file"), 1);
}

}  // namespace
}  // namespace cotime
