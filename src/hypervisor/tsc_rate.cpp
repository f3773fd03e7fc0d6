#include "hypervisor/tsc_rate.h"

#include <fcntl.h>
#include <linux/kvm.h>
#include <sys/ioctl.h>

#include <fstream>
#include <system_error>

#include "common/base/time.h"
#include "common/platform/descriptor.h"
#include "protocol/records/launch.h"

namespace cotime::vm {
namespace {

using records::StatedRate;

// AMD's multiplier has 32 bits of fraction and Intel's 48, so the coarser covers both. It is 0.23 ppb.
constexpr std::uint64_t kCoarsestStep = StatedRate::kUnscaled >> 32;

// The ratio's whole part has 8 bits on AMD, and KVM refuses one that does not fit.
constexpr std::int64_t kRatioLimit = 256;

// Both ends are rounded down to whole kHz, as KVM does.
bool is_tolerated(std::int64_t khz, std::int64_t host_khz, std::int64_t tolerance_ppm) {
  constexpr std::int64_t kMillion = 1'000'000;
  return khz >= host_khz * (kMillion - tolerance_ppm) / kMillion &&
         khz <= host_khz * (kMillion + tolerance_ppm) / kMillion;
}

}  // namespace

KvmTsc ask_kvm(const Places& places) {
  const auto device = platform::Descriptor::open(places.root / "dev/kvm", O_RDWR);
  const platform::Descriptor machine{::ioctl(device.get(), KVM_CREATE_VM, 0)};
  const platform::Descriptor vcpu{::ioctl(machine.get(), KVM_CREATE_VCPU, 0)};
  KvmTsc kvm{.khz = ::ioctl(vcpu.get(), KVM_GET_TSC_KHZ, 0),
             .can_scale = ::ioctl(device.get(), KVM_CHECK_EXTENSION, KVM_CAP_TSC_CONTROL) > 0};
  // KVM's own arithmetic overflows from a million on.
  if (std::int64_t ppm = 0;
      std::ifstream{places.root / "sys/module/kvm/parameters/tsc_tolerance_ppm"} >> ppm && ppm >= 0 &&
      ppm < 1'000'000)
    kvm.tolerance_ppm = ppm;
  return kvm;
}

TscRate tsc_rate(std::int64_t tsc_hz, const KvmTsc& kvm) {
  const std::int64_t khz = tsc_hz / 1000;  // QEMU drops the rest.
  if (khz <= 0) return {.doubt = "its definition does not fix one TSC frequency that the hook can see"};
  if (kvm.khz <= 0) return {.doubt = "KVM does not tell this host's TSC frequency"};
  if (khz == kvm.khz) return {.ratio = StatedRate::kUnscaled};
  if (!kvm.tolerance_ppm) return {.doubt = "KVM's tsc_tolerance_ppm cannot be read"};
  if (is_tolerated(khz, kvm.khz, *kvm.tolerance_ppm)) return {.ratio = StatedRate::kUnscaled};
  if (!kvm.can_scale || khz >= kRatioLimit * kvm.khz) {
    return {.doubt = "this host cannot scale its TSC to the VM's frequency",
            .catches_up = !kvm.can_scale && khz > kvm.khz};
  }
  const Uint128 quotient = (Uint128{StatedRate::kUnscaled} * static_cast<std::uint64_t>(khz)) /
                           static_cast<std::uint64_t>(kvm.khz);
  return {.ratio = static_cast<std::uint64_t>(quotient), .rounding = kCoarsestStep};
}

TscRate tsc_rate(std::int64_t tsc_hz, const Places& places) try {
  return tsc_rate(tsc_hz, ask_kvm(places));
} catch (const std::system_error& error) {
  return {.doubt = error.what()};
}

}  // namespace cotime::vm
