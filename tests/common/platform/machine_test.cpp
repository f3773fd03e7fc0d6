// What the programs learn from /etc, /proc and /sys, on file trees made for the purpose.
#include "common/platform/machine.h"

#include <gmock/gmock.h>

#include "common/platform/stable_counter.h"
#include "support/scratch_folder.h"

namespace cotime {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

class Machine : public testing::Test {
 protected:
  void offer_clock_sources(std::string_view names) {
    scratch.write("devices/system/clocksource/clocksource0/available_clocksource", names);
  }

  ScratchFolder scratch;
};

TEST_F(Machine, IsNamedByItsMachineId) {
  scratch.write("etc/machine-id", "0123456789abcdef0123456789abcdef\n");
  EXPECT_EQ(platform::machine_id(scratch.path()), "0123456789abcdef0123456789abcdef");
}

TEST_F(Machine, WithoutAnIdIsNamedByItsHostName) {
  EXPECT_THAT(platform::machine_id(scratch.path()), StartsWith("hostname:"));
  for (const char* content : {"", "\n", "uninitialized\n"}) {
    scratch.write("etc/machine-id", content);
    EXPECT_THAT(platform::machine_id(scratch.path()), StartsWith("hostname:"));
  }
}

TEST_F(Machine, NeedsABootId) {
  EXPECT_EQ(platform::boot_id().size(), 36U);
  EXPECT_THAT([&] { return platform::boot_id(scratch.path()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("/proc")));
}

TEST_F(Machine, CounterIsAcceptedWhileTheKernelOffersIt) {
  for (const char* sources :
       {"tsc hpet \n", "kvm-clock tsc acpi_pm \n", "tsc-early hpet \n", "tsc refined-jiffies jiffies \n"}) {
    offer_clock_sources(sources);
    EXPECT_NO_THROW(platform::require_stable_counter(scratch.path())) << sources;
  }
}

TEST_F(Machine, CounterIsRefusedOnceTheKernelWithdrawsIt) {
  offer_clock_sources("hyperv_clocksource_tsc_page acpi_pm \n");
  EXPECT_THAT([&] { platform::require_stable_counter(scratch.path()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("invtsc")));
}

TEST_F(Machine, CounterIsRefusedThoughAKernelWithAPeriodicTickStillListsIt) {
  for (const char* sources :
       {"refined-jiffies jiffies tsc \n", "hpet jiffies tsc-early \n", "jiffies tsc \n"}) {
    offer_clock_sources(sources);
    EXPECT_THROW(platform::require_stable_counter(scratch.path()), std::runtime_error) << sources;
  }
}

}  // namespace
}  // namespace cotime
