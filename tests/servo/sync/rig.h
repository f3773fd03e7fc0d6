// Drives the agent's state machine and the page's model through a World, and judges the clock against the
// truth.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "clock/page/page_model.h"
#include "servo/rounds/agent_machine.h"
#include "servo/sync/world.h"

namespace cotime::sync::rig {

// What the readings of one run showed. Errors are clock less reference, in nanoseconds.
struct Tally {
  // Broken promises.
  int backwards = 0;
  int dishonest = 0;
  int too_slow = 0;   // Below half speed.
  int off_rate = 0;   // Over 500 ppm off while SYNCED.
  int shortened = 0;  // The end of SYNCED came forward, or SYNCED ended before it.

  int dropouts = 0;
  int rounds = 0;
  int spot_checks = 0;  // The rounds that published nothing.
  int readings = 0;
  std::optional<Nanos> synced_after;  // From the run's start to the SYNCED that lasted to its end.
  Nanos within_1us_after{};           // Likewise, to the true error's last return within 1 us.
  Nanos synced_while_wrong{};         // Time spent SYNCED and over 1 us off.
  std::int64_t most_ahead = 0;
  std::int64_t most_behind = 0;
  Nanos widest_bound{};
  std::vector<std::int64_t> synced_errors;  // Their sizes.

  [[nodiscard]] int broken() const { return backwards + dishonest + too_slow + off_rate + shortened; }
  [[nodiscard]] std::int64_t worst() const { return std::max(most_ahead, most_behind); }
};

// The value below which this share of them lie; 0 if there are none.
[[nodiscard]] std::int64_t quantile(std::vector<std::int64_t> values, double share);

class Rig {
 public:
  explicit Rig(std::uint64_t seed, const Settings& settings = {});

  World world;
  Timescale timescale{.id = 1};
  Assurances assurances;
  PerPath<bool> paths{.lane = true};
  std::size_t exchanges = rounds::Burst::kExchanges;  // Those after so many in a round are lost.
  bool dates_markers = true;                          // A vmclock's are not dated.
  Nanos publishing_stall{};                           // Between each model's start and its publication.
  bool drops_publications = false;
  std::function<void(const ptp::Sample&)> on_sample = [](const ptp::Sample&) {};

  Tally run(double duration_s) { return run(duration_s, true, true); }
  // Until a round has published, so that the synchronizer has had every sample.
  void run_to_next_model() {
    while (run(1e-9).spot_checks > 0) {
    }
  }
  Tally run_without_daemon(double duration_s) { return run(duration_s, true, false); }
  Tally run_without_agent(double duration_s) { return run(duration_s, false, false); }

  // Pauses the guest with its counter frozen, then moves the counter.
  void freeze(double duration_s, Nanos jump = {}, bool marker = true);

  // Another daemon takes over after so long. The one of run_without_daemon() is only kept from running.
  void restart_daemon(double duration_s) {
    run_without_daemon(duration_s);
    daemon_started_ = world.uptime();
  }

  void restart_agent() { restart_agent(settings_); }
  void restart_agent(const Settings& settings);

  [[nodiscard]] Synchronizer& synchronizer() { return agent_->machine.synchronizer(); }
  [[nodiscard]] const clock::ClockModel& model() const { return page_.current(); }
  [[nodiscard]] clock::Reading reading() const { return page_.read(view()); }
  [[nodiscard]] std::uint32_t disruptions() const { return page_.disruptions(); }
  [[nodiscard]] std::optional<clock::Stretch> take_retracted() { return page_.take_retracted(); }
  [[nodiscard]] std::int64_t error() const { return (reading().time - world.reference()).count(); }

 private:
  struct Seen {
    clock::Reading reading;
    Nanos uptime;
    std::uint64_t epoch;
    HostTime synced_until;
    std::uint32_t upsets;  // Disruptions and contradictions.
    bool held;             // From a marker until fresh evidence, the clock may stand.
  };

  struct Agent {
    explicit Agent(const Settings& settings) : machine(settings, discards) {}

    ptp::DiscardCounts discards{};
    rounds::AgentMachine machine;
  };

  [[nodiscard]] clock::View view() const {
    return {world.raw(), markers_, {timescale.id}, marked_, marked_before_, markers_.signal.marker()};
  }
  Tally run(double duration_s, bool agent, bool daemon);
  // Returns the time to the next one.
  Nanos round(bool daemon, Tally& tally, Nanos start);
  void judge(Tally& tally, Nanos start);
  static void compare(const Seen& last, const Seen& seen, Tally& tally);

  Settings settings_;
  std::unique_ptr<Agent> agent_;
  mutable clock::PageModel page_;  // A read raises its ceiling.
  clock::Markers markers_;
  clock::Markers markers_seen_;  // As the last round began.
  records::Dated marked_;
  records::Dated marked_before_;
  HostTime published_{};
  Nanos daemon_started_{};
  bool held_ = false;
  std::optional<Seen> last_;
};

}  // namespace cotime::sync::rig
