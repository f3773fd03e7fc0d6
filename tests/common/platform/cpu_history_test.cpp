#include "common/platform/cpu_history.h"

#include <gmock/gmock.h>

#include "support/scratch_folder.h"

namespace cotime::platform {
namespace {

TEST(CpuHistory, AWrittenRegisterIsKnownAfterItsModuleIsGone) {
  ScratchFolder root;
  root.write("proc/sys/kernel/tainted", "4\n");
  EXPECT_FALSE(registers_were_written(root.path())) << "the taint has another cause";
  root.write("run/cotime-msr-was-loaded", "");
  EXPECT_TRUE(registers_were_written(root.path()));
  root.write("proc/sys/kernel/tainted", "0\n");
  EXPECT_FALSE(registers_were_written(root.path()));
}

class Tainted : public testing::Test {
 protected:
  void SetUp() override {
    root.write("proc/sys/kernel/tainted", "4\n");
    root.write("proc/cmdline", "quiet clearcpuid=umip ro\n");
    root.write("run/cotime-msr-was-loaded", "");
    allow_writes("off\n");
  }

  void allow_writes(std::string_view setting) {
    root.write("sys/module/msr/parameters/allow_writes", setting);
  }

  ScratchFolder root;
};

TEST_F(Tainted, ByABootOptionIsNoWriteIfTheKernelRefusesThem) {
  EXPECT_FALSE(registers_were_written(root.path()));
  std::filesystem::remove_all(root.path() / "sys/module/msr");
  EXPECT_FALSE(registers_were_written(root.path()));
}

TEST_F(Tainted, ByABootOptionMayHideAWriteThatIsOrWasAllowed) {
  for (const char* setting : {"on\n", "default\n", ""}) {
    allow_writes(setting);
    EXPECT_TRUE(registers_were_written(root.path())) << setting;
  }
  allow_writes("off\n");
  root.write("run/cotime-msr-was-writable", "");
  EXPECT_TRUE(registers_were_written(root.path()));
}

TEST_F(Tainted, WithNoSuchOptionIsAWriteThoughTheKernelRefusesThemByNow) {
  root.write("proc/cmdline", "quiet ro\n");
  EXPECT_TRUE(registers_were_written(root.path()));
}

TEST(CpuHistory, ListsTheCpusThatAreOnline) {
  ScratchFolder root;
  root.write("sys/bus/cpu/devices/cpu0/uevent", "");
  root.write("sys/bus/cpu/devices/cpu1/online", "0\n");
  root.write("sys/bus/cpu/devices/cpu10/online", "1\n");
  root.write("sys/bus/cpu/devices/cpu2/online", "1\n");
  EXPECT_THAT(online_cpus(root.path()), testing::ElementsAre(0, 2, 10));
}

}  // namespace
}  // namespace cotime::platform
