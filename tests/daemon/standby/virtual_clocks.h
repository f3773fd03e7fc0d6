// A host's clocks in virtual time. While they exist, they answer the product's reads and end its sleeps.
#pragma once

#include <ctime>
#include <filesystem>
#include <functional>
#include <optional>
#include <utility>

#include "common/platform/counter.h"
#include "common/platform/fault_points.h"
#include "common/platform/mapping.h"

namespace cotime::stepped {

class VirtualClocks : public platform::FaultPoints, private platform::SystemClock {
 public:
  // It makes a counter file there. A system clock that `wobbles` needs a new segment at every look.
  VirtualClocks(const std::filesystem::path& counter_file, bool wobbles);
  ~VirtualClocks() override;

  // These take no time. The other two give what the clock would read with no fault, and when the fault came.
  [[nodiscard]] Nanos now() const { return now_; }
  [[nodiscard]] HostTime read(clockid_t clock) const;
  [[nodiscard]] HostTime unharmed(clockid_t clock, Nanos at) const;
  [[nodiscard]] const std::optional<Nanos>& harmed_at() const { return harmed_at_; }

  void go_to(Nanos time);
  // The faults of the system clock, and so of the reference `tai`. A history has one at most.
  void step(Nanos by);
  void bend(double ppm);

  // The next check of the reference finds it unreadable.
  void fail_once() { fails_ = true; }

  bool reference_fails() override { return std::exchange(fails_, false); }
  const SystemClock& system_clock() override { return *this; }

  std::function<void()> at_each_read = [] {};

 private:
  [[nodiscard]] Discipline discipline() const override;

  platform::Mapping counter_;
  bool wobbles_;
  Nanos now_ = std::chrono::hours{1};
  std::optional<Nanos> harmed_at_;
  Nanos step_{};
  double bend_ppm_ = 0;
  bool fails_ = false;
};

}  // namespace cotime::stepped
