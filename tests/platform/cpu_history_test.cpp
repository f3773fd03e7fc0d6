#include "platform/cpu_history.h"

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
