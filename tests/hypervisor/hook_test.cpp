// What the hook vouches for. No test may start a KVM guest, so these call it as libvirt would.
#include "hypervisor/hook.h"

#include <cpuid.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <future>
#include <span>

#include "common/platform/machine.h"
#include "hypervisor/attachment.h"
#include "hypervisor/launch_record.h"
#include "hypervisor/launcher.h"
#include "hypervisor/own_arguments.h"
#include "hypervisor/qualification.h"
#include "hypervisor/region_files.h"
#include "hypervisor/sample_domain.h"
#include "protocol/transport/identity.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using transport::GuestRegion;

class Hook : public testing::Test {
 protected:
  Hook() { root.write("etc/machine-id", "0123456789abcdef0123456789abcdef\n"); }

  [[nodiscard]] Definition attached(const SampleDomain& domain = {}, bool may_change_epoch = false) const {
    Definition definition(domain.xml());
    attach(definition, {.regions = regions.path(), .may_change_epoch = may_change_epoch, .tsc_hz = 1});
    return definition;
  }

  static Definition with_another_uuid(const Definition& definition) {
    Definition other(definition.xml());
    other.root().child("uuid").text() = "99999999-2222-3333-4444-555555555555";
    return other;
  }

  void run(const char* operation, const Definition& definition, pid_t daemon = ::getpid()) const {
    run_hook(operation, definition, daemon, places);
  }

  static fs::path alias(const Definition& definition) {
    return definition.devices().value_or(Devices{}).region;
  }

  // What the VM's QEMU maps.
  [[nodiscard]] platform::Mapping launch(const Definition& definition) const {
    run("prepare", definition);
    auto mapping =
        regions::map_unchecked<GuestRegion>(fs::canonical(alias(definition)), platform::Access::kRead);
    run("started", definition);
    return mapping;
  }

  // Of a VM of its own, on a host whose KVM gives it that rate.
  [[nodiscard]] platform::Mapping launch_at(const TscRate& rate) {
    const std::string name = fmt::format("vm{}", ++launches);
    const Launcher launcher({.name = name,
                             .uuid = name,
                             .regions = regions.path(),
                             .devices = {.region = regions.path() / ("launch-" + name)}},
                            places);
    regions::create_folder(places.running());
    LaunchRecord record{.ran = true};
    launcher.provide_region(record, {.vouched = true, .rate = rate});
    write_launch(places, name, record);
    return regions::map_unchecked<GuestRegion>(record.region, platform::Access::kRead);
  }

  static records::Launch told(const platform::Mapping& mapping) {
    return mapping.as<GuestRegion>().launch.read().value_or(records::Launch{});
  }
  static records::Signal signal(const platform::Mapping& mapping) {
    return mapping.as<GuestRegion>().host_status.signal();
  }

  const TscRate unscaled{.ratio = records::StatedRate::kUnscaled};
  int launches = 0;
  ScratchFolder regions{"/dev/shm"};
  ScratchFolder root;
  Places places{root.path()};
};

TEST_F(Hook, VouchesForAKvmGuestUntilItsRelease) {
  const Definition press = attached();
  const auto region = launch(press);
  EXPECT_EQ(told(region).pauses_are_marked, 1U);
  EXPECT_EQ(told(region).shared_oscillator, 0U);
  EXPECT_EQ(told(region).may_change_epoch, 0U);
  EXPECT_TRUE(launch_of(press.uuid(), places).value_or(LaunchRecord{}).vouched);

  run("release", Definition(SampleDomain{}.xml()));  // Its devices have been unplugged meanwhile.
  EXPECT_EQ(told(region).pauses_are_marked, 0U);
  EXPECT_FALSE(signal(region).sound());
  EXPECT_TRUE(fs::is_empty(regions.path()));
  EXPECT_TRUE(fs::is_empty(places.running()));
}

// It has come from another host, whose daemon, launch and guest have all written in it.
TEST_F(Hook, RenewsALoadedRegionToAFreshOneWithANewMarker) {
  const auto fresh = launch(attached());
  const fs::path path = regions.path() / "guest-loaded";
  make_region(path, regions::Carrier::kNvdimm);
  const auto mapping = regions::map_region<GuestRegion>(path, platform::Access::kWrite);
  auto& region = mapping.as<GuestRegion>();
  const std::span bytes{reinterpret_cast<char*>(&region), sizeof region};
  std::ranges::fill(bytes.subspan(offsetof(transport::RegionHeader, home_folder)), '\x5a');
  region.launch.write({.pauses_are_marked = 1, .shared_oscillator = 1, .may_change_epoch = 0});
  const records::Signal loaded{records::Signal::kFresh | records::Signal::kHeld | 7};
  region.host_status.signal_word = loaded.word;

  renew_region(regions::open_entry(path, platform::Access::kWrite), path, {.may_change_epoch = true}, places);
  EXPECT_TRUE(signal(mapping).sound());
  EXPECT_THAT(signal(mapping).marker(), testing::Not(testing::AnyOf(0U, loaded.marker())));
  EXPECT_EQ(region.host_status.timescale, 0U);
  EXPECT_EQ(region.host_status.marker, 1U);
  EXPECT_EQ(told(mapping).pauses_are_marked, 0U);
  EXPECT_EQ(told(mapping).shared_oscillator, 0U);
  EXPECT_EQ(told(mapping).may_change_epoch, 1U);
  EXPECT_EQ(region.header.home_folder, regions::identity_of_folder(regions.path()));
  const std::size_t rest = offsetof(GuestRegion, host);
  EXPECT_EQ(std::memcmp(&bytes[rest], &fresh.as<GuestRegion>().host, sizeof region - rest), 0);
}

// The stored pass names the CPU that earned it, so this machine's is put in that one's place.
TEST_F(Hook, HonoursThePassThatAnEarlierReleaseStored) {
  constexpr std::string_view kItsCpu = "a10f11";
  std::ifstream stored{FIXTURES "/qualified-by-0.3.0"};
  std::string pass{std::istreambuf_iterator<char>{stored}, {}};
  unsigned cpu = 0;
  unsigned unused = 0;
  __get_cpuid(1, &cpu, &unused, &unused, &unused);
  root.write("var/lib/cotime-vms/qualified",
             pass.replace(pass.find(kItsCpu), kItsCpu.size(), fmt::format("{:x}", cpu)));
  EXPECT_EQ(told(launch(attached())).shared_oscillator, 1U);
  const auto region = launch_at(unscaled);
  EXPECT_EQ(told(region).rate.ratio, 0U) << "no earlier release has checked a rate";
  record_pass(places, unscaled);
  EXPECT_EQ(told(region).rate.ratio, unscaled.ratio);
}

TEST_F(Hook, StatesOnlyTheKindsOfRateThatThisHostsPassHasSeenHold) {
  const TscRate scaled{.ratio = unscaled.ratio / 2, .rounding = 7};
  const auto plain = launch_at(unscaled);
  const auto slow = launch_at(scaled);
  const auto ratios = [&] { return std::pair{told(plain).rate.ratio, told(slow).rate.ratio}; };
  EXPECT_THAT(ratios(), testing::Pair(0U, 0U));
  record_pass(places, unscaled);
  EXPECT_THAT(ratios(), testing::Pair(unscaled.ratio, 0U));
  EXPECT_THAT(why_unstated(scaled, places), testing::HasSubstr("TSC is scaled"));
  record_pass(places, scaled);
  record_pass(places);
  EXPECT_THAT(ratios(), testing::Pair(unscaled.ratio, scaled.ratio));
  const records::StatedRate whole{scaled.ratio, 7, transport::identity_of(platform::boot_id())};
  EXPECT_EQ(told(slow).rate, whole);
  EXPECT_EQ(told(launch_at(scaled)).rate, whole);

  revoke_rates(places);
  EXPECT_THAT(ratios(), testing::Pair(0U, 0U));
  EXPECT_EQ(told(plain).shared_oscillator, 1U);
  record_pass(places, unscaled);
  root.write("etc/machine-id", "ffffffffffffffffffffffffffffffff\n");
  record_pass(places);
  EXPECT_THAT(ratios(), testing::Pair(0U, 0U));
}

TEST_F(Hook, KnowsAFrequencyOnlyIfTheDefinitionAloneFixesIt) {
  const std::string timer = "<timer name='tsc' frequency='2095078000'/>";
  const auto hz_of = [](const SampleDomain& domain) { return certain_tsc_hz(Definition(domain.xml())); };
  EXPECT_EQ(hz_of({.clock = timer}), 2'095'078'000);
  EXPECT_EQ(hz_of({}), 0);
  EXPECT_EQ(hz_of({.clock = timer + "<timer name='tsc' frequency='3000000000'/>"}), 0);
  EXPECT_EQ(hz_of({.clock = timer, .arguments = {"-cpu", "host,+invtsc,tsc_freq=2G"}}), 0);
}

TEST_F(Hook, GivesAnEmulatedGuestOnlyItsConsent) {
  record_pass(places);
  const auto region = launch(attached({.type = "qemu"}, true));
  record_pass(places);
  EXPECT_EQ(told(region).pauses_are_marked, 0U);
  EXPECT_EQ(told(region).shared_oscillator, 0U);
  EXPECT_EQ(told(region).may_change_epoch, 1U);
}

TEST_F(Hook, VouchesForNoGuestOfAHostThatHasWithdrawnItsTsc) {
  record_pass(places);
  root.write("sys/devices/system/clocksource/clocksource0/available_clocksource", "hpet acpi_pm \n");
  const auto region = launch(attached());
  EXPECT_EQ(told(region).pauses_are_marked, 0U);
  EXPECT_EQ(told(region).shared_oscillator, 0U);
  EXPECT_THAT(launch_of(attached().uuid(), places).value_or(LaunchRecord{}).trouble,
              testing::HasSubstr("withdrawn"));
}

TEST_F(Hook, VouchesForNoGuestWhoseOwnArgumentsUndoItsTsc) {
  record_pass(places);
  for (const auto& arguments : arguments_that_undo_the_tsc()) {
    Definition press = attached();
    for (const std::string& argument : arguments)
      press.append(press.find("qemu:commandline"), {fmt::format("<qemu:arg value='{}'/>", argument)});
    const auto region = launch(press);
    EXPECT_EQ(told(region).pauses_are_marked, 0U) << arguments.back();
    EXPECT_EQ(told(region).shared_oscillator, 0U);
    EXPECT_THAT(launch_of(press.uuid(), places).value_or(LaunchRecord{}).trouble,
                testing::HasSubstr("own argument"));
  }
}

TEST_F(Hook, VouchesForNoGuestWhoseTscWasEditedAway) {
  for (const char* added : {"cpu/feature", "clock/timer"}) {
    Definition press = attached();
    press.remove(press.find(added));
    EXPECT_EQ(told(launch(press)).pauses_are_marked, 0U) << added;
  }
}

TEST_F(Hook, VouchesForAGuestWhoseOwnArgumentsKeepItsTsc) {
  for (const auto& arguments : std::vector<std::vector<std::string>>{
           {"-cpu", "Penryn", "-cpu", "host,+invtsc,tsc_freq=2G"},
           {"-cpu", "host,invtsc=on,tsc-frequency=2000000000"},
           {"-accel", "kvm,kernel-irqchip=on", "-machine", "smm=off", "-global", "ICH9-LPC.disable_s3=1"}})
    EXPECT_EQ(told(launch(attached({.arguments = arguments}))).pauses_are_marked, 1U) << arguments.back();
}

TEST_F(Hook, MarksEachLaunchAfreshAndVoidsOneWhoseEndItMissed) {
  const auto first = launch(attached());
  const auto second = launch(attached({.name = "renamed"}));
  EXPECT_NE(signal(second).marker(), 0U);
  EXPECT_NE(signal(second).marker(), signal(first).marker());
  EXPECT_FALSE(signal(first).sound());
  EXPECT_THAT(regions::guest_names(regions.path()), testing::ElementsAre("renamed"));
}

TEST_F(Hook, APassCountsAtOnceAndOnThisHostOnly) {
  const auto running = launch(attached());
  record_pass(places);
  EXPECT_EQ(told(running).shared_oscillator, 1U);
  revoke_pass(places);
  EXPECT_EQ(told(running).shared_oscillator, 0U);
  record_pass(places);
  EXPECT_EQ(told(launch(attached())).shared_oscillator, 1U);
  root.write("etc/machine-id", "ffffffffffffffffffffffffffffffff\n");
  EXPECT_EQ(told(launch(attached())).shared_oscillator, 0U);
}

TEST_F(Hook, ARestoreOfAVmThatIsRunningLeavesItsRegionAlone) {
  const auto region = launch(attached());
  const records::Signal before = signal(region);
  run("restore", attached());
  EXPECT_EQ(signal(region), before);
  EXPECT_EQ(std::distance(fs::directory_iterator(regions.path()), {}), 1);
}

TEST_F(Hook, ARegionEndsWithAVmWhoseStartItDidNotSee) {
  const Definition press = attached();
  make_region(regions::guest_path(regions.path(), press.uuid()), regions::Carrier::kPmem);
  run("release", press);
  EXPECT_TRUE(fs::is_empty(regions.path()));
}

TEST_F(Hook, AnotherRegionThatHasTakenTheNameOutlastsTheVm) {
  const auto region = launch(attached());
  fs::remove(regions / "guest-press");
  make_region(regions / "guest-press", regions::Carrier::kIvshmem);
  EXPECT_TRUE(launch_of(attached().uuid(), places).value_or(LaunchRecord{}).has_lost_region());
  run("release", attached());
  EXPECT_TRUE(fs::exists(regions / "guest-press"));
}

TEST_F(Hook, ARecordWithoutAnInodeStillEndsItsRegion) {
  const auto region = launch(attached());
  root.write("run/cotime-vms/" + attached().uuid() + ".json",
             fmt::format(R"({{"region":"{}","alias":"","guest":"press","vouched":true,"trouble":""}})",
                         (regions / "guest-press").string()));
  run("release", attached());
  EXPECT_TRUE(fs::is_empty(regions.path()));
}

TEST_F(Hook, WithoutAFolderItRefusesOnlyALoad) {
  const Definition press = attached();
  fs::remove(regions.path());
  std::ofstream{regions.path()} << "in the way";
  EXPECT_THROW(run("restore", press), std::runtime_error);
  EXPECT_THROW(run("migrate", press), std::runtime_error);
  EXPECT_FALSE(signal(launch(press)).present());
  EXPECT_THAT(launch_of(press.uuid(), places).value_or(LaunchRecord{}).trouble,
              testing::HasSubstr("Not a directory"));
}

TEST_F(Hook, ALoadIsRefusedIfItsRegionCanNoLongerBeMade) {
  const Definition press = attached();
  for (const char* load : {"restore", "migrate"}) {
    fs::remove(regions.path());
    run(load, press);
    fs::remove(regions.path());
    std::ofstream{regions.path()} << "in the way";
    EXPECT_THAT([&] { run("prepare", press); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("not resumed")));
    EXPECT_TRUE(fs::is_empty(places.running()));
  }
  EXPECT_FALSE(signal(launch(press)).present());  // A start still goes ahead.
}

TEST_F(Hook, ALoadThatLibvirtGaveUpKeepsNoVmFromStarting) {
  for (const bool renamed : {true, false}) {
    fs::remove(regions.path());
    run("restore", attached());
    const fs::path note = places.running() / (attached().uuid() + ".resumes");
    if (!renamed) fs::last_write_time(note, fs::last_write_time(note) - 1h);
    fs::remove(regions.path());
    std::ofstream{regions.path()} << "in the way";
    EXPECT_FALSE(signal(launch(attached({.name = renamed ? "lathe" : "press"}))).present());
  }
}

TEST_F(Hook, ABlankPmemDeviceIsDescribedAsARegionIs) {
  const Definition press = attached();
  const auto description = [&] {
    run("prepare", press);
    std::string head(regions::kPmemRegionOffset, '\0');
    std::ifstream{alias(press)}.read(head.data(), std::ssize(head));
    run("release", press);
    return head;
  };
  const std::string of_a_region = description();
  fs::remove(regions.path());
  std::ofstream{regions.path()} << "in the way";
  EXPECT_TRUE(description() == of_a_region);
}

TEST_F(Hook, OnlyAConsentThatHasHadNoAnswerReachesTheNextLaunch) {
  const Definition press = attached();
  constexpr transport::HostConsent kConsent{1, 2, 3};
  for (const bool answered : {false, true}) {
    const auto running = launch(press);
    const auto mapping = regions::map_region<GuestRegion>(regions / "guest-press", platform::Access::kWrite);
    mapping.as<GuestRegion>().report.write({});
    mapping.as<GuestRegion>().host_status.consented_timescale = answered ? 0 : 1;
    regions.write("consent-guest-press", {reinterpret_cast<const char*>(&kConsent), sizeof kConsent});
    run("release", press);
    EXPECT_NE(launch(press).as<GuestRegion>().consent.read().has_value(), answered);
  }
}

TEST_F(Hook, AConsentThatWasLeftForALaunchOutlastsItsLoadOnAnNvdimm) {
  constexpr transport::HostConsent kConsent{1, 2, 3};
  regions.write("unused-consent-guest-loaded", {reinterpret_cast<const char*>(&kConsent), sizeof kConsent});
  const fs::path path = regions.path() / "guest-loaded";
  make_region(path, regions::Carrier::kNvdimm);
  const auto mapping = regions::map_region<GuestRegion>(path, platform::Access::kRead);
  ASSERT_TRUE(mapping.as<GuestRegion>().consent.read().has_value());
  renew_region(regions::open_entry(path, platform::Access::kWrite), path, {}, places);
  known_bug("nvdimm-load-loses-a-consent", mapping.as<GuestRegion>().consent.read().has_value());
}

TEST_F(Hook, AnAnsweredConsentEndsThoughItsRegionIsDeletedWithNoDaemon) {
  constexpr transport::HostConsent kConsent{1, 2, 3};
  const auto running = launch(attached());
  regions::map_region<GuestRegion>(regions / "guest-press", platform::Access::kWrite)
      .as<GuestRegion>()
      .report.write({});
  regions.write("consent-guest-press", {reinterpret_cast<const char*>(&kConsent), sizeof kConsent});
  fs::remove(regions / "guest-press");
  run("release", attached());
  EXPECT_FALSE(launch(attached()).as<GuestRegion>().consent.read());
}

TEST_F(Hook, VmsWhoseNamesAndUuidsLookAlikeKeepTheirOwnRegions) {
  const auto first = launch(attached({.name = "Presse Süd"}));
  Definition other = attached({.name = "Presse Söd"});
  other.root().child("uuid").text() = (other.uuid().substr(0, 35) + "f").c_str();
  const auto second = launch(other);
  EXPECT_TRUE(signal(first).sound());
  EXPECT_TRUE(signal(second).sound());
  EXPECT_EQ(regions::guest_names(regions.path()).size(), 2U);
}

// libvirt draws a new UUID each time that it creates a VM from a file with none.
TEST_F(Hook, ATransientVmIsTheSameGuestAtEachStart) {
  const auto guests_at_a_start = [this](const Definition& definition) {
    run("prepare", definition);
    auto names = regions::guest_names(regions.path());
    run("release", definition);
    EXPECT_EQ(names.size(), 1U);
    return names;
  };
  const auto keeps_its_guest = [&](const char* name) {
    const Definition first = attached({.name = name});
    return guests_at_a_start(first) == guests_at_a_start(with_another_uuid(first));
  };
  EXPECT_TRUE(keeps_its_guest("press-1"));
  known_bug("transient-vm-changes-its-name", keeps_its_guest("press 1"));
}

TEST_F(Hook, ALaunchThatNeverRanGivesUpItsName) {
  run("prepare", attached(), 0);  // Its libvirtd is dead.
  const auto again = launch(with_another_uuid(attached()));
  EXPECT_THAT(regions::guest_names(regions.path()), testing::ElementsAre("press"));
  EXPECT_FALSE(launch_of(attached().uuid(), places));
}

TEST_F(Hook, AVmThatOutlivesItsLibvirtdKeepsItsRegion) {
  run("prepare", attached(), 0);
  const auto qemus = platform::Descriptor::open(alias(attached()), O_RDWR);
  run("started", attached(), 0);
  const auto other = launch(with_another_uuid(attached()));
  EXPECT_TRUE(platform::is_same_file(platform::facts_of(qemus), platform::facts_of(regions / "guest-press")));
}

TEST_F(Hook, SoDoesOneThatHasClosedItsRegion) {
  run("prepare", attached(), 0);
  run("started", attached(), 0);
  const auto other = launch(with_another_uuid(attached()));
  EXPECT_EQ(regions::guest_names(regions.path()).size(), 2U);
  EXPECT_TRUE(launch_of(attached().uuid(), places));
}

TEST_F(Hook, ADamagedRecordCostsNoOtherVmItsRegion) {
  root.write("run/cotime-vms/other.json", "{");
  EXPECT_TRUE(signal(launch(attached())).sound());
}

TEST_F(Hook, EveryPageOfAPmemDeviceIsReserved) {
  const auto region = launch(attached());
  EXPECT_GE(platform::facts_of(regions / "guest-press").st_blocks * 512, regions::kPmemFileSize);
}

TEST_F(Hook, AnIvshmemDeviceThatIsPluggedInAgainFindsItsRegion) {
  Definition press(SampleDomain{}.xml());
  attach(press, {.carrier = regions::Carrier::kIvshmem, .regions = regions.path(), .tsc_hz = 1});
  const auto region = launch(press);
  const bool is_its_region = platform::facts_of(alias(press)).st_ino == region.inode();
  EXPECT_TRUE(is_its_region || !fs::exists(alias(press))) << "QEMU must make a blank, which gives no bound";
  EXPECT_TRUE(signal(region).sound());
  known_bug("replugged-device-is-blank", is_its_region);
}

TEST_F(Hook, ACloneWaitsUntilItsOriginalHasOpenedTheDevice) {
  const Definition press = attached();
  Definition clone = with_another_uuid(press);
  clone.root().child("name").text() = "clone";
  run("prepare", press);
  auto preparing = std::async(std::launch::async, [&] { run("prepare", clone, 0); });
  EXPECT_EQ(preparing.wait_for(200ms), std::future_status::timeout);
  EXPECT_TRUE(fs::equivalent(alias(press), regions / "guest-press"));
  run("started", press);
  preparing.get();
  EXPECT_TRUE(fs::equivalent(alias(press), regions / "guest-clone"));

  // The clone's libvirtd, with the pid 0, is dead.
  EXPECT_TRUE(signal(launch(press)).sound());
}

}  // namespace
}  // namespace cotime::vm
