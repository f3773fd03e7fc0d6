// What the programs learn from /etc, /proc and /sys, on file trees made for the purpose.
#include "platform/machine.h"

#include <gmock/gmock.h>

#include <fstream>

#include "guest/devices.h"
#include "platform/stable_counter.h"
#include "support/scratch_folder.h"
#include "transport/device.h"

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

class Machine : public testing::Test {
 protected:
  fs::path write(const std::string& name, std::string_view content) {
    fs::path file = scratch / name;
    fs::create_directories(file.parent_path());
    std::ofstream{file} << content;
    fs::permissions(file, fs::perms{0600});
    return file;
  }

  void offer_clock_sources(std::string_view names) {
    write("devices/system/clocksource/clocksource0/available_clocksource", names);
  }

  fs::path plug(const std::string& slot, std::uint64_t magic, std::size_t size, const char* id = "0x1110\n") {
    const std::string device = "sys/bus/pci/devices/" + slot;
    write(device + "/vendor", "0x1af4\n");
    write(device + "/device", id);
    write(device + "/enable", "0\n");
    fs::path memory = write(device + "/resource2", {reinterpret_cast<const char*>(&magic), sizeof magic});
    fs::resize_file(memory, size);
    return memory;
  }

  static fs::perms mode(const fs::path& file) { return fs::status(file).permissions(); }

  ScratchFolder scratch;
};

TEST_F(Machine, IsNamedByItsMachineId) {
  write("etc/machine-id", "0123456789abcdef0123456789abcdef\n");
  EXPECT_EQ(platform::machine_id(scratch.path()), "0123456789abcdef0123456789abcdef");
}

TEST_F(Machine, WithoutAnIdIsNamedByItsHostName) {
  EXPECT_THAT(platform::machine_id(scratch.path()), StartsWith("hostname:"));
  for (const char* content : {"", "\n", "uninitialized\n"}) {
    write("etc/machine-id", content);
    EXPECT_THAT(platform::machine_id(scratch.path()), StartsWith("hostname:"));
  }
}

TEST_F(Machine, NeedsABootId) {
  EXPECT_EQ(platform::boot_id().size(), 36U);
  EXPECT_THAT([&] { return platform::boot_id(scratch.path()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("/proc")));
}

TEST_F(Machine, CounterIsAcceptedWhileTheKernelOffersIt) {
  for (const char* sources : {"tsc hpet \n", "kvm-clock tsc acpi_pm \n", "tsc-early hpet \n"}) {
    offer_clock_sources(sources);
    EXPECT_NO_THROW(platform::require_stable_counter(scratch.path())) << sources;
  }
}

TEST_F(Machine, CounterIsRefusedOnceTheKernelWithdrawsIt) {
  offer_clock_sources("hyperv_clocksource_tsc_page acpi_pm \n");
  EXPECT_THAT([&] { platform::require_stable_counter(scratch.path()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("invtsc")));
}

TEST_F(Machine, OnlyThePrivateRegionAndVmclockAreOpenedToReaders) {
  const auto region = plug("01", GuestRegion::kMagic, kPrivateDeviceSize);
  const auto foreign = plug("02", 7, kRingDeviceSize);
  const auto ring = plug("03", RingRegion::kMagic, kRingDeviceSize);
  plug("04", GuestRegion::kMagic, kPrivateDeviceSize, "0x1000\n");
  const auto vmclock = write("dev/vmclock0", "");

  const guest::Devices devices = guest::claim_devices(scratch.path());
  EXPECT_EQ(devices.ring, ring);
  EXPECT_EQ(devices.region, region);
  EXPECT_EQ(devices.vmclock, vmclock);
  EXPECT_EQ(platform::first_word_of(region.parent_path() / "enable"), "1");
  EXPECT_EQ(mode(region), fs::perms{0644});
  EXPECT_EQ(mode(vmclock), fs::perms{0644});
  EXPECT_EQ(mode(ring), fs::perms{0600});
  EXPECT_EQ(mode(foreign), fs::perms{0600});
}

TEST_F(Machine, NoMagicInTheRingConfusesTheAgent) {
  for (const std::uint64_t magic : {std::uint64_t{0}, GuestRegion::kMagic}) {
    const auto ring = plug("01", magic, kRingDeviceSize);
    const auto region = plug("02", GuestRegion::kMagic, kPrivateDeviceSize);
    const guest::Devices devices = guest::claim_devices(scratch.path());
    EXPECT_EQ(devices.ring, ring);
    EXPECT_EQ(devices.region, region);
    EXPECT_TRUE(devices.vmclock.empty());
  }
}

TEST_F(Machine, MissingOrDoubledDevicesAreNamed) {
  const auto claim = [&] { return guest::claim_devices(scratch.path()); };
  EXPECT_THAT(claim, ThrowsMessage<std::runtime_error>(HasSubstr("cotime provision")));
  plug("01", RingRegion::kMagic, kRingDeviceSize);
  EXPECT_THAT(claim, ThrowsMessage<std::runtime_error>(HasSubstr("private region")));
  plug("02", GuestRegion::kMagic, kPrivateDeviceSize);
  plug("03", GuestRegion::kMagic, kPrivateDeviceSize);
  EXPECT_THAT(claim, ThrowsMessage<std::runtime_error>(StartsWith("2 of this VM's 3")));
}

}  // namespace
}  // namespace cotime
