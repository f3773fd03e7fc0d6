#include <gtest/gtest.h>

#include <fstream>

#include "common/platform/counter.h"
#include "common/platform/scheduling.h"
#include "support/scratch_folder.h"
#include "tools/qualify/cpu_agreement.h"
#include "tools/qualify/kvm_clock.h"

namespace cotime::qualify {
namespace {

using namespace std::chrono_literals;

TEST(CpuAgreement, ProvesACounterThatIsOffOnOneCpuAndNoOther) {
  const std::vector<int> cpus = platform::inherited_cores();
  if (cpus.size() < 2) GTEST_SKIP() << "it takes two CPUs";
  const platform::Counter counter(platform::nominal_tick_scale());
  for (const Nanos skew : {0ms, 100ms, -100ms}) {
    const auto read = [&](int cpu) { return counter.now() + (cpu == cpus[1] ? skew : 0ns); };
    const CounterDifference difference =
        compare_counters(cpus[0], cpus[1], read, 2s).value_or(CounterDifference{1h, 1h});
    EXPECT_LE(difference.least, skew);
    EXPECT_GE(difference.most, skew);
    EXPECT_EQ(difference.may_be_zero(), skew == 0ns);
  }
}

TEST(KvmClock, IsToldFromOtherPtpClocksByItsName) {
  const ScratchFolder root;
  EXPECT_EQ(find_kvm_clock(root.path()), std::nullopt);
  for (const auto& [device, name] : {std::pair{"ptp0", "enp1s0"}, std::pair{"ptp1", "KVM virtual PTP"}}) {
    std::filesystem::create_directories(root / "sys/class/ptp" / device);
    std::ofstream(root / "sys/class/ptp" / device / "clock_name") << name << '\n';
  }
  EXPECT_EQ(find_kvm_clock(root.path()), root / "dev/ptp1");
  std::ofstream(root / "plain") << "no clock";
  EXPECT_THROW(static_cast<void>(open_ptp_clock(root / "plain")), std::system_error);
}

TEST(KvmClock, IsComparedInTheNarrowestBracket) {
  std::int64_t now = 0;
  int reads = 0;
  const auto utc = [&] { return std::optional{cotime_reading{.time_ns = now, .error_ns = 700}}; };
  const auto other = [&] {
    const std::int64_t half = ++reads == 5 ? 300 : 5000;
    now += 2 * half;
    return Nanos{now - half + 4000};
  };
  const SecondOpinion comparison = compare_clocks(utc, other).value_or(SecondOpinion{});
  EXPECT_EQ(comparison.offset, 4000ns);
  EXPECT_EQ(comparison.resolution, 300ns);
  EXPECT_EQ(comparison.bound, 700ns);
}

}  // namespace
}  // namespace cotime::qualify
