// A host's mock system clock. Its whole course is in a file, which bench/suite/servo.py writes before the
// run. So the daemon that reads this clock and the application that checks it share nothing that changes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <stdexcept>
#include <vector>

namespace cotime::bench {

// Every time that it is given is one of the machine's CLOCK_MONOTONIC_RAW.
class SteeredClock {
 public:
  static constexpr int kTaiOffsetS = 37;

  explicit SteeredClock(const std::filesystem::path& course) {
    std::ifstream file(course);
    file >> start_ns_ >> step_ns_ >> booted_utc_ns_ >> lost_from_ns_ >> lost_until_ns_;
    gains_ns_.assign(std::istream_iterator<std::int64_t>(file), {});
    if (gains_ns_.size() < 2) throw std::runtime_error(course.string() + " holds no course of a clock");
  }

  // A kernel steers CLOCK_MONOTONIC and CLOCK_BOOTTIME with the system clock. The last rate lasts for ever.
  [[nodiscard]] std::int64_t since_boot(std::int64_t raw) const {
    const std::int64_t step =
        std::clamp<std::int64_t>((raw - start_ns_) / step_ns_, 0, std::ssize(gains_ns_) - 2);
    const auto gain = gains_ns_.begin() + step;
    return raw + gain[0] + (gain[1] - gain[0]) * (raw - start_ns_ - step * step_ns_) / step_ns_;
  }
  [[nodiscard]] std::int64_t utc(std::int64_t raw) const { return since_boot(raw) + booted_utc_ns_; }
  [[nodiscard]] std::int64_t tai(std::int64_t raw) const { return utc(raw) + kTaiOffsetS * 1'000'000'000LL; }

  [[nodiscard]] bool has_grandmaster(std::int64_t raw) const {
    return raw < lost_from_ns_ || raw >= lost_until_ns_;
  }

 private:
  std::int64_t start_ns_ = 0;
  std::int64_t step_ns_ = 0;
  std::int64_t booted_utc_ns_ = 0;
  std::int64_t lost_from_ns_ = 0;
  std::int64_t lost_until_ns_ = 0;
  std::vector<std::int64_t> gains_ns_;  // Over the raw clock, at the start of each step.
};

}  // namespace cotime::bench
