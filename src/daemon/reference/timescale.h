// The id of the timescale that the daemon serves, which its guests know as their epoch.
//
// Times compare only under one id. So it lasts as long as the boot and the choice of reference do, unless the
// reference steps far, and each new one is drawn at random. The record of it is kept in the folder of regions
// and in the state folder, since either may be deleted while the other stays.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "common/base/time.h"
#include "common/platform/detached.h"
#include "common/platform/mapping.h"
#include "daemon/options.h"
#include "daemon/reference/reference.h"

namespace cotime::host {

struct TimescaleRecord {
  std::uint64_t boot = 0;    // Of this host, with its time namespace.
  std::uint64_t choice = 0;  // Of reference.
  std::uint64_t id = 0;
  // A reading of a reference that can be set, between two of a clock that cannot. Otherwise all 0.
  Nanos before{};
  HostTime reference{};
  Nanos after{};
};

// Whether times that were served under `earlier` compare with those at `present`.
[[nodiscard]] bool continues(const TimescaleRecord& earlier, const TimescaleRecord& present,
                             double steering_limit_ppm);

// Follows the samples of a reference. Steps back that come within a second of each other count as one,
// because a guest allows for them only once.
class Continuity {
 public:
  Continuity(const TimescaleRecord& first, double steering_limit_ppm)
      : base_(first), last_(first), steering_limit_ppm_(steering_limit_ppm) {}

  // False if the timescale has ended. `present` then begins the next.
  [[nodiscard]] bool goes_on_at(const TimescaleRecord& present);

  [[nodiscard]] const TimescaleRecord& last() const { return last_; }
  // The last sample that was not in a run of steps back.
  [[nodiscard]] const TimescaleRecord& base() const { return base_; }

 private:
  TimescaleRecord base_;
  TimescaleRecord last_;
  Nanos steady_from_{};
  double steering_limit_ppm_;
};

class TimescaleKeeper {
 public:
  // Construct it only while owning the folder of regions. It gives the reference's news what the last daemon
  // left.
  TimescaleKeeper(const Options& options, Reference& reference, std::uint64_t host_id);

  [[nodiscard]] std::uint64_t id() const { return record_.id; }
  // The last daemon's timescale, if that was on `tai` and only a change of settings has ended it. Otherwise
  // 0.
  [[nodiscard]] std::uint64_t left_unstepped() const { return left_unstepped_; }

  // Looks at the reference, and mends the record. True if a new timescale has begun.
  bool update();

 private:
  [[nodiscard]] TimescaleRecord sampled(TimescaleRecord record) const;
  void keep();

  const Options& options_;
  const Reference& reference_;
  TimescaleRecord record_;
  Continuity continuity_;
  std::uint64_t left_unstepped_ = 0;
  std::optional<platform::Mapping> in_folder_;
  platform::DiskCopy<std::uint64_t> on_disk_;
};

}  // namespace cotime::host
