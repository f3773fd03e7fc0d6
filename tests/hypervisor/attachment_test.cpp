#include "hypervisor/attachment.h"

#include <gmock/gmock.h>

#include "common/base/errors.h"
#include "hypervisor/sample_domain.h"

namespace cotime::vm {
namespace {

using regions::Carrier;
using testing::EndsWith;
using testing::HasSubstr;
using testing::ThrowsMessage;

Attachment usual(Carrier carrier = Carrier::kPmem) {
  return {.carrier = carrier, .regions = "/dev/shm/cotime", .tsc_hz = 2'100'000'000};
}

Definition attached(const SampleDomain& domain, const Attachment& attachment = usual()) {
  Definition definition(domain.xml());
  attach(definition, attachment);
  return Definition(definition.xml());
}

std::string at(const Definition& definition, const char* path) {
  return pugi::xpath_query(path).evaluate_string(definition.root());
}

TEST(Attachment, GivesAKvmGuestAStableTscAndRoomForTheDevice) {
  const Definition definition = attached({});
  EXPECT_EQ(at(definition, "cpu/feature[@name='invtsc']/@policy"), "require");
  EXPECT_EQ(at(definition, "clock/timer[@name='tsc']/@frequency"), "2100000000");
  EXPECT_THAT(definition.arguments(), testing::Contains("slots=0,maxmem=17408M"));
  EXPECT_EQ(at(definition, "count(maxMemory | cpu/numa)"), "0");
  EXPECT_EQ(definition.devices().value_or(Devices{}).region, "/dev/shm/cotime-guest-" + SampleDomain{}.uuid);
  EXPECT_FALSE(definition.may_change_epoch());
}

TEST(Attachment, TakesLittleRoomInAVmThatIsShortOfAddresses) {
  Attachment attachment = usual();
  attachment.trial = [](const std::string& xml) {
    return xml.find("maxmem=2048M") == std::string::npos ? "no" : "";
  };
  EXPECT_THAT(attached({.cpu = "<maxphysaddr mode='emulate' bits='35'/>"}, attachment).arguments(),
              testing::Contains("slots=0,maxmem=2048M"));
}

TEST(Attachment, LeavesAnEmulatedCpuAlone) {
  EXPECT_EQ(at(attached({.type = "qemu"}), "count(cpu/feature | clock/timer)"), "0");
}

TEST(Attachment, KeepsTheFrequencyThatAVmHas) {
  Definition definition = attached({});
  Attachment on_another_host = usual(Carrier::kIvshmem);
  on_another_host.tsc_hz = 3'000'000'000;
  attach(definition, on_another_host);
  EXPECT_EQ(at(definition, "clock/timer/@frequency"), "2100000000");
  EXPECT_THAT(definition.arguments(), testing::ElementsAre("-object", "iothread,id=mine"));
  EXPECT_EQ(at(definition, "count(devices/shmem)"), "2");
}

TEST(Attachment, TakesASlotThatIsFree) {
  const Definition definition =
      attached({.devices = "<rng><address type='pci' bus='0x00' slot='0x19'/></rng>"});
  EXPECT_THAT(definition.arguments().back(), EndsWith(",addr=0x18"));
}

TEST(Attachment, PutsIvshmemOnTheRootBusIfLibvirtWouldMoveOtherDevices) {
  const auto on_root_bus = [](const std::string& devices) {
    return at(attached({.devices = devices}, usual(Carrier::kIvshmem)),
              "count(devices/shmem/address[@bus='0x00'])");
  };
  const auto with_card_on = [](const char* bus) {
    return fmt::format(
        "<controller type='pci' model='pcie-root'/><memballoon model='none'/>"
        "<controller type='pci' index='1' model='pcie-root-port'><address type='pci' bus='0' "
        "slot='1'/></controller>"
        "<controller type='pci' index='2' model='pcie-root-port'><address type='pci' bus='0' "
        "slot='2'/></controller>"
        "<interface><address type='pci' bus='{}' slot='0'/></interface>",
        bus);
  };
  EXPECT_EQ(on_root_bus("<interface/>"), "2");
  EXPECT_EQ(on_root_bus(with_card_on("0x02")), "2");
  EXPECT_EQ(on_root_bus(with_card_on("0x01")), "0");
  EXPECT_EQ(on_root_bus("<interface/><shmem name='cotime-ring'/><shmem name='cotime-guest-old'/>"), "0");
}

TEST(Attachment, IsUndoneExactly) {
  for (const Carrier carrier : {Carrier::kPmem, Carrier::kIvshmem}) {
    for (const SampleDomain& domain : std::vector<SampleDomain>{
             {},
             {.cpu = "<feature policy='require' name='invtsc'/><numa><cell id='0'/></numa>"},
             {.clock = "<timer name='tsc' mode='native'/>"},
             {.clock = "<timer name='tsc' frequency='1'/>", .devices = "<shmem name='looking-glass'/>"}}) {
      Definition definition = attached(domain, usual(carrier));
      EXPECT_TRUE(detach(definition));
      EXPECT_EQ(definition.xml(), Definition(domain.xml()).xml());
      EXPECT_FALSE(detach(definition));
    }
  }
}

TEST(Attachment, ReplacesDevicesThatWereAddedByHand) {
  const Definition definition =
      attached({.devices = "<shmem name='cotime-ring'/><shmem name='cotime-guest-old'/>"});
  EXPECT_EQ(at(definition, "count(devices/*)"), "0");
}

TEST(Attachment, NamesWhatIsInTheWay) {
  const auto refused = [](const SampleDomain& domain, const Attachment& attachment, const char* cause) {
    EXPECT_THAT([&] { return attached(domain, attachment); }, ThrowsMessage<BadInput>(HasSubstr(cause)));
  };
  refused({.cpu = "<feature policy='disable' name='invtsc'/>"}, usual(), "invtsc");
  refused({.devices = "<memory model='dimm'/>"}, usual(), "--carrier ivshmem");
  refused({}, {.regions = "/dev/shm/cotime"}, "--tsc-hz");
  refused({}, {.regions = "/run/cotime"}, "/dev/shm");
  refused({.uuid = "../../../../../../../../../../../etc"}, usual(), "UUID");
}

TEST(Attachment, RefusesArgumentsThatUndoWhatItAdds) {
  for (const Carrier carrier : {Carrier::kPmem, Carrier::kIvshmem}) {
    for (const auto& arguments : arguments_that_undo_the_tsc()) {
      EXPECT_THAT([&] { return attached({.arguments = arguments}, usual(carrier)); },
                  ThrowsMessage<BadInput>(HasSubstr("own argument")))
          << arguments.back();
    }
  }
}

TEST(Attachment, FindsTheHostsFrequency) {
  EXPECT_EQ(
      host_tsc_hz("<capabilities><host><cpu><counter name='tsc' frequency='2593906000' scaling='yes'/></cpu>"
                  "</host></capabilities>"),
      2'593'906'000);
  EXPECT_EQ(host_tsc_hz("<capabilities/>"), 0);
}

}  // namespace
}  // namespace cotime::vm
