#include "tools/qualify/kvm_clock.h"

#include <fcntl.h>

#include <ctime>
#include <fstream>
#include <memory>
#include <string>

#include "common/base/errors.h"
#include "common/base/kernel_clocks.h"
#include "common/platform/descriptor.h"
#include "common/platform/procfs.h"
#include "protocol/records/marking.h"

namespace cotime::qualify {

std::optional<std::filesystem::path> find_kvm_clock(const std::filesystem::path& root) {
  for (const std::filesystem::path& entry : platform::entries_of(root / "sys/class/ptp")) {
    std::string name;
    std::getline(std::ifstream(entry / "clock_name"), name);
    if (name == "KVM virtual PTP") return root / "dev" / entry.filename();
  }
  return std::nullopt;
}

std::function<Nanos()> open_ptp_clock(const std::filesystem::path& device) {
  auto read = [device,
               file = std::make_shared<platform::Descriptor>(platform::Descriptor::open(device, O_RDONLY))] {
    const auto time = try_read_clock(records::clock_of_descriptor(file->get()));
    if (!time) throw_errno("cannot read " + device.string());
    return *time;
  };
  read();
  return read;
}

std::optional<SecondOpinion> compare_clocks(const std::function<std::optional<cotime_reading>()>& utc,
                                            const std::function<Nanos()>& other) {
  constexpr int kTries = 2000;
  std::optional<SecondOpinion> best;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const auto before = utc();
    const Nanos between = other();
    const auto after = utc();
    if (!before || !after || after->time_ns < before->time_ns) continue;
    const Nanos half{(after->time_ns - before->time_ns + 1) / 2};
    if (!best || half < best->resolution)
      best = {between - Nanos{before->time_ns} - half, half,
              Nanos{std::max(before->error_ns, after->error_ns)}};
  }
  return best;
}

}  // namespace cotime::qualify
