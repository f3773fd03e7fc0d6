#include "common/platform/whole_file.h"

#include <gtest/gtest.h>

#include "common/platform/file_facts.h"
#include "common/platform/procfs.h"
#include "support/scratch_folder.h"

namespace cotime::platform {
namespace {

std::string start_of_file(const std::filesystem::path& file, std::size_t most = SIZE_MAX) {
  return read_up_to(Descriptor::open(file, O_RDONLY), most, file);
}

TEST(WholeFile, IsReadToItsEndOrToTheLimit) {
  const ScratchFolder folder;
  const std::string text = std::string(10'000, 'a') + "end";
  const auto file = folder.write("file", text);
  EXPECT_EQ(start_of_file(file), text);
  EXPECT_EQ(start_of_file(file, 10'001), text.substr(0, 10'001));
  EXPECT_THROW(start_of_file(folder.path()), std::system_error);
}

TEST(WholeFile, ReplacesALinkAndNotWhatItLeadsTo) {
  const ScratchFolder folder;
  std::filesystem::create_symlink(folder.write("other", "old"), folder / "file");
  replace_file(folder / "file", "new", 0664);
  EXPECT_EQ(start_of_file(folder / "file"), "new");
  EXPECT_EQ(facts_of(folder / "file").st_mode & 0777U, 0664U);
  EXPECT_EQ(start_of_file(folder / "other"), "old");
}

TEST(WholeFile, StaysAsItWasIfItsDraftCannotBeFinished) {
  const ScratchFolder folder;
  const auto file = folder.write("file", "old");
  EXPECT_THROW(replace_file(file, "new", 0644, [](int /*draft*/) { return false; }), std::system_error);
  EXPECT_EQ(start_of_file(file), "old");
  EXPECT_EQ(entries_of(folder.path()), std::vector{file});
}

}  // namespace
}  // namespace cotime::platform
