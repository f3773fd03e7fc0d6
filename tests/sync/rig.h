// Drives a Synchronizer through a World as the agent would, and judges the clock against the truth.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sync/synchronizer.h"
#include "sync/world.h"

namespace cotime::sync::rig {

// What the readings of one run showed. Errors are clock less reference, in nanoseconds.
struct Tally {
  // Broken promises.
  int backwards = 0;
  int dishonest = 0;
  int too_slow = 0;  // Below half speed.
  int off_rate = 0;  // Over 500 ppm off while SYNCED.

  int dropouts = 0;
  int readings = 0;
  std::optional<Nanos> synced_after;  // From the run's start to the SYNCED that lasted to its end.
  Nanos within_1us_after{};           // Likewise, to the true error's last return within 1 us.
  Nanos synced_while_wrong{};         // Time spent SYNCED and over 1 us off.
  std::int64_t most_ahead = 0;
  std::int64_t most_behind = 0;
  Nanos widest_bound{};
  std::vector<std::int64_t> synced_errors;  // Their sizes.

  [[nodiscard]] int broken() const { return backwards + dishonest + too_slow + off_rate; }
  [[nodiscard]] std::int64_t worst() const { return std::max(most_ahead, most_behind); }
};

// The value below which this share of them lie; 0 if there are none.
[[nodiscard]] std::int64_t quantile(std::vector<std::int64_t> values, double share);

class Rig {
 public:
  explicit Rig(std::uint64_t seed, const Settings& settings = {});

  World world;
  Timescale timescale{.id = 1};
  std::vector<Path> burst = std::vector(8, Path::kLane);
  std::function<void(const ptp::Sample&)> on_sample = [](const ptp::Sample&) {};

  Tally run(double duration_s) { return run(duration_s, true, true); }
  Tally run_without_daemon(double duration_s) { return run(duration_s, true, false); }
  Tally run_without_agent(double duration_s) { return run(duration_s, false, false); }

  // Pauses the guest with its counter frozen, then moves the counter. With a marker the page is held
  // and the agent is told, as the clock page's writer would do.
  void freeze(double duration_s, Nanos jump = {}, bool marker = true);

  void restart_agent();

  [[nodiscard]] Synchronizer& synchronizer() { return *synchronizer_; }
  [[nodiscard]] const clock::Course& course() const { return course_; }
  [[nodiscard]] clock::Reading reading() const { return reading_at(course_, world.raw()); }
  [[nodiscard]] std::int64_t error() const { return (reading().time - world.reference()).count(); }

 private:
  struct Seen {
    clock::Reading reading;
    Nanos uptime;
    std::uint64_t epoch;
  };

  Tally run(double duration_s, bool agent, bool daemon);
  void judge(Tally& tally, Nanos start);

  Settings settings_;
  std::optional<Synchronizer> synchronizer_;
  clock::Course course_;
  std::optional<Seen> last_;
};

}  // namespace cotime::sync::rig
