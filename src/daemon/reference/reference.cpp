#include "daemon/reference/reference.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "common/base/errors.h"
#include "protocol/records/marking.h"

namespace cotime::host {
namespace {

std::int64_t code_of_device(const std::filesystem::path& device) {
  constexpr std::string_view kPrefix = "/dev/ptp";
  const std::string path = std::filesystem::canonical(device);
  if (!path.starts_with(kPrefix)) return records::HostStatus::kUnknownReference;
  return records::HostStatus::kPtpDevice + std::strtol(path.substr(kPrefix.size()).c_str(), nullptr, 10);
}

Nanos least_read_time(const Reference& reference) {
  constexpr int kTries = 16;
  Nanos least = Nanos::max();
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const Nanos before = read_clock(CLOCK_MONOTONIC_RAW);
    static_cast<void>(reference.now());
    least = std::min(least, read_clock(CLOCK_MONOTONIC_RAW) - before);
  }
  return least;
}

}  // namespace

Reference::Reference(const std::string& choice) {
  if (choice == "monotonic") {
    code_ = clock_ = CLOCK_MONOTONIC;
  } else if (choice == "tai") {
    code_ = clock_ = CLOCK_TAI;
  } else if (choice.starts_with('/') && std::filesystem::is_character_file(choice)) {
    path_ = choice;
    device_ = platform::Descriptor::open(choice, O_RDONLY);
    clock_ = records::clock_of_descriptor(device_.get());
    code_ = code_of_device(choice);
    if (ns(now()) < 0) throw BadInput(fmt::format("the reference {} is not a PTP clock", choice));
    read_time_ = least_read_time(*this);
  } else if (choice != "raw") {
    throw BadInput(fmt::format(
        "the reference {:?} is not raw, monotonic, tai or a PTP device such as /dev/ptp0", choice));
  }
}

void Reference::mend() try {
  if (path_.empty() || ns(now()) >= 0) return;
  // The kernel gives a device its old name again only once nobody has that open.
  ::dup3(platform::Descriptor::open("/", O_PATH).get(), device_.get(), O_CLOEXEC);
  if (!std::filesystem::is_character_file(path_)) return;
  code_ = code_of_device(path_);
  ::dup3(platform::Descriptor::open(path_, O_RDONLY).get(), device_.get(), O_CLOEXEC);
} catch (const std::runtime_error&) {
  return;  // It stays unreadable, which the daemon reports.
}

void log_reference(records::ReferenceState state) {
  using records::ReferenceState;
  switch (state) {
    case ReferenceState::kFine:
      return spdlog::info("the reference is fine again");
    case ReferenceState::kUnreadable:
      return spdlog::error("the reference cannot be read; guests hold over");
    case ReferenceState::kStepped:
      return spdlog::error("the reference stepped; guests hold over");
    case ReferenceState::kOversteered:
      return spdlog::error("the reference broke its steering limit; guests hold over");
    case ReferenceState::kTscWithdrawn:
      return spdlog::error("the kernel has withdrawn the TSC; guests hold over until the host is rebooted");
    case ReferenceState::kSourceChanged:
      return spdlog::warn("the kernel's clock source changed; guests start from fresh evidence");
    case ReferenceState::kSuspended:
      return spdlog::warn("the host is being suspended, or was; guests start from fresh evidence");
  }
}

}  // namespace cotime::host
