// Finding a VM's devices, on file trees made for the purpose.
#include "agent/devices.h"

#include <gmock/gmock.h>
#include <sys/inotify.h>
#include <unistd.h>

#include "common/platform/descriptor.h"
#include "common/platform/machine.h"
#include "protocol/transport/device.h"
#include "support/scratch_folder.h"

namespace cotime {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;
using transport::GuestRegion;
using transport::kPrivateDeviceSize;
using transport::kRingDeviceSize;
using transport::RingRegion;

class Devices : public testing::Test {
 protected:
  fs::path plug(const std::string& slot, std::uint64_t magic, std::size_t size, const char* id = "0x1110\n") {
    const std::string device = "sys/bus/pci/devices/" + slot;
    scratch.write(device + "/vendor", "0x1af4\n");
    scratch.write(device + "/device", id);
    scratch.write(device + "/enable", "0\n");
    fs::path memory =
        scratch.write(device + "/resource2", {reinterpret_cast<const char*>(&magic), sizeof magic});
    fs::resize_file(memory, size);
    return memory;
  }

  static fs::perms mode(const fs::path& file) { return fs::status(file).permissions(); }

  fs::path plug_dax(const std::string& name, std::string_view uuid) {
    plug("pmem-" + name, 0, 4096, "0x105b\n");
    scratch.write("sys/devices/" + name + "/uuid", uuid);
    fs::create_directories(scratch / "sys/devices" / name / name);
    fs::create_directories(scratch / "sys/bus/dax/devices");
    fs::create_symlink(scratch / "sys/devices" / name / name, scratch / "sys/bus/dax/devices" / name);
    const std::uint64_t magic = GuestRegion::kMagic;
    fs::path node = scratch.write("dev/" + name, {reinterpret_cast<const char*>(&magic), sizeof magic});
    fs::resize_file(node, 4096);
    return node;
  }

  void expect_refusal(const testing::Matcher<std::string>& message) {
    EXPECT_THAT([this] { return guest::claim_devices(scratch.path()); },
                ThrowsMessage<std::runtime_error>(message));
  }

  ScratchFolder scratch;
};

TEST_F(Devices, OnlyThePrivateRegionAndVmclockAreOpenedToReaders) {
  const auto region = plug("01", GuestRegion::kMagic, kPrivateDeviceSize);
  const auto foreign = plug("02", 7, kRingDeviceSize);
  const auto ring = plug("03", RingRegion::kMagic, kRingDeviceSize);
  plug("04", GuestRegion::kMagic, kPrivateDeviceSize, "0x1000\n");
  const auto vmclock = scratch.write("dev/vmclock0", "");

  const guest::DevicePaths devices = guest::claim_devices(scratch.path());
  EXPECT_EQ(devices.ring, ring);
  EXPECT_EQ(devices.region, region);
  EXPECT_EQ(devices.vmclock, vmclock);
  EXPECT_EQ(platform::first_word_of(region.parent_path() / "enable"), "1");
  EXPECT_EQ(mode(region), fs::perms{0644});
  EXPECT_EQ(mode(vmclock), fs::perms{0644});
  EXPECT_EQ(mode(ring), fs::perms{0600});
  EXPECT_EQ(mode(foreign), fs::perms{0600});
}

TEST_F(Devices, ARingIsTakenOnlyOnceItHasItsHeader) {
  const auto region = plug("02", GuestRegion::kMagic, kPrivateDeviceSize);
  guest::DevicePaths devices;
  for (const std::uint64_t magic : {std::uint64_t{0}, GuestRegion::kMagic}) {
    plug("01", magic, kRingDeviceSize);
    devices = guest::claim_devices(scratch.path());
    EXPECT_EQ(devices.ring, "");
    EXPECT_EQ(devices.region, region);
    EXPECT_FALSE(guest::devices_changed(devices, scratch.path()));
  }
  const auto ring = plug("01", RingRegion::kMagic, kRingDeviceSize);
  EXPECT_TRUE(guest::devices_changed(devices, scratch.path()));
  EXPECT_EQ(guest::claim_devices(scratch.path()).ring, ring);
}

TEST_F(Devices, ADaxDeviceIsKnownByItsNamespace) {
  const auto foreign = plug_dax("dax0.0", "00000000-0000-0000-0000-000000000001");
  expect_refusal(HasSubstr("device_dax"));
  const auto region = plug_dax("dax1.0", transport::kNamespaceUuid);
  const guest::DevicePaths devices = guest::await_devices(scratch.path());
  EXPECT_EQ(devices.region, region);
  EXPECT_EQ(devices.ring, "");
  EXPECT_EQ(mode(region), fs::perms{0644});
  EXPECT_EQ(mode(foreign), fs::perms{0600});
}

// mount-region runs again only before the next start.
TEST_F(Devices, AStartDoesNotWaitForAPmemDeviceThatIsAPlainDisk) {
  plug("0000:00:05.0", 0, 4096, "0x105b\n");
  fs::create_directories(scratch / "sys/block");
  fs::create_symlink("../devices/pci0000:00/0000:00:05.0/virtio2/ndbus0/region0/namespace0.0/block/pmem0",
                     scratch / "sys/block/pmem0");
  const auto began = std::chrono::steady_clock::now();
  EXPECT_THROW(static_cast<void>(guest::await_devices(scratch.path())), std::runtime_error);
  EXPECT_LT(std::chrono::steady_clock::now() - began, std::chrono::seconds{5});
}

// Linux crashes if the descriptor that is mapped was opened before the driver let go of the device's lock.
TEST_F(Devices, ADaxDeviceIsOpenedAfreshOnceItsLockHasBeenTaken) {
  const auto node = plug_dax("dax0.0", transport::kNamespaceUuid);
  const auto setting = scratch.write("sys/devices/dax0.0/dax0.0/power/control", "auto\n");
  const platform::Descriptor watch{::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
  const int opened = ::inotify_add_watch(watch.get(), node.c_str(), IN_OPEN);
  const int locked = ::inotify_add_watch(watch.get(), setting.c_str(), IN_CLOSE_WRITE);
  ASSERT_TRUE(opened >= 0 && locked >= 0);

  EXPECT_EQ(guest::claim_devices(scratch.path()).region, node);
  std::vector<int> order;
  for (inotify_event event{}; ::read(watch.get(), &event, sizeof event) > 0;) order.push_back(event.wd);
  EXPECT_THAT(order, testing::ElementsAre(opened, locked, opened));
  EXPECT_EQ(platform::first_word_of(setting), "auto");
}

TEST_F(Devices, AKernelWithoutDaxHasAFileOnceItIsMounted) {
  plug("01", 0, 4096, "0x105b\n");
  scratch.write("dev/cotime-region", "");
  expect_refusal(HasSubstr("journalctl -u cotime-region"));
  const std::uint64_t magic = GuestRegion::kMagic;
  const auto file = scratch.write("dev/cotime-region", {reinterpret_cast<const char*>(&magic), sizeof magic});
  fs::resize_file(file, sizeof(GuestRegion));
  EXPECT_EQ(guest::claim_devices(scratch.path()).region, file);
}

TEST_F(Devices, AMissingOrDoubledRegionIsNamed) {
  expect_refusal(HasSubstr("cotime attach"));
  plug("01", RingRegion::kMagic, kRingDeviceSize);
  plug("02", 0, kPrivateDeviceSize);
  expect_refusal(StartsWith("no device of this VM holds a cotime region"));
  plug("03", GuestRegion::kMagic, kPrivateDeviceSize);
  plug("04", GuestRegion::kMagic, kPrivateDeviceSize);
  expect_refusal(StartsWith("2 devices"));
}

}  // namespace
}  // namespace cotime
