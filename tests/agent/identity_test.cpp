#include "agent/identity.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/platform/machine.h"
#include "support/scratch_folder.h"

namespace cotime::guest {
namespace {

TEST(DefaultIdentity, IsTheMachineIdWhateverTheStateFolderSays) {
  const ScratchFolder root;
  std::filesystem::create_directory(root / "etc");
  std::ofstream{root / "etc/machine-id"} << "0123\n";
  std::ofstream{root / "identity"} << "hostname:(none)\n";
  EXPECT_EQ(default_identity(root.path(), root.path()), "0123");
}

TEST(DefaultIdentity, OfAnImageWithNoMachineIdOutlastsItsHostName) {
  const ScratchFolder root;
  std::ofstream{root / "identity"} << "hostname:an earlier one\n";
  EXPECT_EQ(default_identity(root.path(), root.path()), "hostname:an earlier one");
}

// That is the name under which an earlier release stored the calibration.
TEST(DefaultIdentity, OfSuchAnImageBeginsAsItsHostNameAndIsKept) {
  const ScratchFolder root;
  const std::string name = platform::machine_id(root.path());
  EXPECT_EQ(default_identity(root / "state", root.path()), name);
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds{60};
  for (; platform::first_word_of(root / "state/identity") != name; std::this_thread::yield())
    ASSERT_LT(std::chrono::steady_clock::now(), end);
}

}  // namespace
}  // namespace cotime::guest
