// Ends a QEMU guest without the kernel's shutdown of its devices. cotime-region.shutdown says when and why.
//
//   power-off [--reboot]
//
// It does nothing, and exits 2, anywhere but in a QEMU guest whose systemd has ended every program and let go
// of its disks. It exits 1 if the kernel forbids the way, as lockdown does for switching off.
#include <sys/io.h>

#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>
#include <thread>

namespace {

std::filesystem::path target_of(const char* link) {
  std::error_code unreadable;
  return std::filesystem::read_symlink(link, unreadable);
}

// A container has a systemd of its own, whose end is not the machine's.
bool machine_is_shutting_down() {
  constexpr const char* kFirstNamespace = "pid:[4026531836]";  // Linux's PROC_PID_INIT_INO.
  return target_of("/proc/self/ns/pid") == kFirstNamespace &&
         target_of("/proc/1/exe").filename() == "systemd-shutdown";
}

// QEMU's host bridge names Red Hat's subsystem, which no real one does.
bool machine_is_qemu() {
  std::string vendor;
  std::ifstream("/sys/bus/pci/devices/0000:00:00.0/subsystem_vendor") >> vendor;
  return vendor == "0x1af4";
}

// ACPI's register PM1a_CNT, or 0 if the machine has none.
std::uint32_t control_port() {
  constexpr std::streamoff kInFixedTable = 64;
  std::array<char, sizeof(std::uint32_t)> bytes{};
  std::ifstream("/sys/firmware/acpi/tables/FACP").seekg(kInFixedTable).read(bytes.data(), bytes.size());
  return std::bit_cast<std::uint32_t>(bytes);
}

void switch_off() {
  constexpr std::uint16_t kEnterSoftOff = 1U << 13U;  // SLP_EN. QEMU's SLP_TYP for that state is 0.
  const std::uint32_t port = control_port();
  if (port == 0 || ::ioperm(port, sizeof kEnterSoftOff, 1) != 0) return;
  ::outw(kEnterSoftOff, static_cast<std::uint16_t>(port));
  std::this_thread::sleep_for(std::chrono::seconds{2});  // QEMU takes a moment to halt the processor.
}

}  // namespace

int main(int count, char** arguments) {
  const bool reboot = count == 2 && std::string_view{arguments[1]} == "--reboot";
  if ((count != 1 && !reboot) || !machine_is_qemu() || !machine_is_shutting_down()) {
    static_cast<void>(
        std::fputs("cotime: power-off is only for the end of a QEMU guest's shutdown\n", stderr));
    return 2;
  }
  if (reboot) {
    std::ofstream("/proc/sysrq-trigger") << 'b';
  } else {
    switch_off();
  }
  return 1;
}
