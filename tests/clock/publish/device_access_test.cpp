// The region may be uncached, where each access costs about a microsecond and a locked one stops every core.
#include <gtest/gtest.h>

#include "clock/page/reader.h"
#include "clock/page/rig.h"
#include "support/access_trap.h"

namespace cotime::clock {
namespace {

struct DeviceAccess : testing::Test {
  void SetUp() override {
#ifdef __SANITIZE_THREAD__
    GTEST_SKIP() << "the sanitizer makes the accesses itself";
#endif
    rig.set();
    static_cast<void>(reader.now());  // A handle's first time takes a careful read.
  }

  template <class Call>
  int loads_in(Call call) {
    const auto* const translations = reinterpret_cast<const std::byte*>(&reader.files().translations());
    auto* const region = const_cast<std::byte*>(translations - transport::kTranslationPageOffset);
    const AccessTrap trap({{region, 8192}}, PROT_READ);
    static_cast<void>(call());
    EXPECT_EQ(trap.counts().stores + trap.counts().locked, 0);
    return trap.counts().loads;
  }

  Rig rig;
  Reader reader{rig.page};
};

TEST_F(DeviceAccess, AReadOrAStampMakesOne) {
  EXPECT_EQ(loads_in([&] { return reader.now(); }), 1);
  EXPECT_EQ(loads_in([&] { return reader.stamp(); }), 1);
  rig.steer(1ms, times(1.5));
  EXPECT_EQ(loads_in([&] { return reader.now(); }), 1) << "in a slew";
}

// A careful read makes more, so this shows that reads stay on the shortcut.
TEST_F(DeviceAccess, SoItStaysForAnHourWithoutTheAgent) {
  rig.writer.reset();
  for (const Nanos silence : {Nanos{1s}, Nanos{30s}, Nanos{1h}}) {
    rig.advance(silence);
    EXPECT_EQ(loads_in([&] { return reader.now(); }), 4) << "it looks at the region's claim too";
    rig.advance(19ms);  // Until just before its next look.
    EXPECT_EQ(loads_in([&] { return reader.now(); }), 1);
    EXPECT_EQ(loads_in([&] { return reader.stamp(); }), 1);
  }
}

}  // namespace
}  // namespace cotime::clock
