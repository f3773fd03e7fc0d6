// One guest's oscillator and paths in virtual time, with the truth that its clock is judged by.
#pragma once

#include <cstdint>
#include <functional>
#include <random>

#include "common/base/time.h"
#include "protocol/ptp/sample.h"

namespace cotime::sync::rig {

[[nodiscard]] constexpr Nanos seconds(double count) { return Nanos{static_cast<std::int64_t>(count * 1e9)}; }

class World {
 public:
  // Nanoseconds for one message, drawn at the world's present time.
  using Delay = std::function<double(World&, Path)>;

  explicit World(std::uint64_t seed) : random_(seed) {}

  // The counter's frequency error is ppm + wander(elapsed()) + a random walk.
  double ppm = 50;
  double walk_ppb = 1;  // Per root second.
  std::function<double(double)> wander = [](double) { return 0.0; };

  Delay to_host = [](World& world, Path) { return 300 + world.exponential(100); };
  Delay to_guest = to_host;

  // This share of exchanges freezes for 2 to 8 ms, in one direction or the other.
  double stall_share = 0;

  void advance(Nanos span);
  [[nodiscard]] ptp::Sample exchange(Path path);

  void jump_counter(Nanos jump) { raw_ += jump; }
  void jump_reference(Nanos jump) { reference_ += jump; }

  [[nodiscard]] RawTime raw() const { return raw_; }
  [[nodiscard]] HostTime reference() const { return reference_; }
  [[nodiscard]] double present_ppm() const { return ppm + varying_ppm_; }
  [[nodiscard]] Nanos uptime() const { return uptime_; }
  [[nodiscard]] double elapsed() const { return static_cast<double>(uptime_.count()) * 1e-9; }

  [[nodiscard]] double uniform(double low, double high);
  [[nodiscard]] double exponential(double mean);
  [[nodiscard]] double normal(double deviation);
  [[nodiscard]] bool chance(double share) { return uniform(0, 1) < share; }

 private:
  void tick(Nanos span);

  std::mt19937_64 random_;
  Nanos uptime_{};
  HostTime reference_ = host_time(1'800'000'000'000'000'000);  // Far beyond a double's nanoseconds.
  RawTime raw_ = raw_time(77'000'000'000'000);
  double raw_fraction_ = 0;
  double walked_ppm_ = 0;
  double varying_ppm_ = 0;
};

}  // namespace cotime::sync::rig
