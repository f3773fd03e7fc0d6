// A scenario file, read and checked. Every time here counts from the scenario's second 0.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/base/path.h"
#include "common/base/time.h"
#include "daemon/options.h"
#include "protocol/records/launch.h"
#include "servo/sync/settings.h"

namespace cotime::sim {

constexpr std::size_t kMaxGuests = 1024;
constexpr std::size_t kMaxEvents = 4096;
constexpr std::size_t kMaxOccurrences = 100'000;  // Of all events together.
constexpr std::size_t kMaxFireThreads = 2;
constexpr double kMaxSeconds = 86'400;

using GuestSet = std::bitset<kMaxGuests>;

[[nodiscard]] constexpr double in_seconds(Nanos span) { return static_cast<double>(span.count()) / 1e9; }

struct Span {
  Nanos at{};
  Nanos until{};

  [[nodiscard]] constexpr Nanos length() const { return until - at; }
  [[nodiscard]] constexpr bool contains(Nanos time) const { return at <= time && time < until; }
  // Ends count, so an instant may touch a span.
  [[nodiscard]] constexpr bool touches(const Span& other) const {
    return at <= other.until && other.at <= until;
  }
  friend bool operator==(const Span&, const Span&) = default;
};

// A range to draw from, or a ramp over each occurrence of an event.
struct Range {
  double from = 0;
  double to = 0;

  [[nodiscard]] constexpr double at(double fraction) const { return from + (to - from) * fraction; }
  [[nodiscard]] constexpr double at(const Span& span, Nanos time) const {
    if (from == to) return from;
    return at(std::clamp(in_seconds(time - span.at) / in_seconds(span.length()), 0.0, 1.0));
  }
};

struct GuestSetup {
  Nanos start{};
  double sync_hz = 128;    // With `auto_rate`, the rate on an own oscillator.
  bool auto_rate = false;  // sync_hz = "auto".
  bool shared_oscillator = false;
  bool pauses_are_marked = true;
  bool pinned = false;                     // To one of the host's cores.
  std::optional<Nanos> max_unchecked;      // Empty for the agent's default.
  std::optional<sync::Envelope> envelope;  // Likewise.
  double reads_per_s = 50'000;
  double fires_per_s = 0;        // Actuator deadlines fall on the multiples of firing_period().
  std::size_t fire_threads = 1;  // Each on a vCPU of its own.
  Range frequency_ppm{-80, 80};
  Range counter_start_s{0, 100'000};
  double sine_ppm = 0.2;
  double sine_period_s = 40;
  double walk_ppb = 2;
  Nanos floor_to_host{};
  Nanos floor_to_guest{};
  double steering_ppm = 0;  // The limit of the host's reference, if that is a steered one.

  [[nodiscard]] Nanos firing_period() const;

  // What the agent is told by its operator, and by the host.
  [[nodiscard]] sync::Settings agent_settings() const;
  [[nodiscard]] records::Launch launch() const;
  // The narrowest envelope that its bound may rest on.
  [[nodiscard]] sync::Envelope trusted_envelope() const;
  // Whether its bound may rest on a shared oscillator.
  [[nodiscard]] bool trusts_shared() const {
    return shared_oscillator && pauses_are_marked && !envelope && steering_ppm == 0;
  }
};

// Each enumeration lists its values in the order of the words in the file's reader.
enum class Direction : std::uint8_t { kToHost, kToGuest };
enum class Where : std::uint8_t { kQueue, kHidden };
// Only gaps strike a vCPU, and only a kill or a hang the standby alone.
enum class Process : std::uint8_t { kHost, kAgent, kGuest, kVcpu, kStandby };

struct Stall {
  double share = 0;
  Range ms;
  Process scope = Process::kGuest;
};
struct Delay {
  Direction direction = Direction::kToHost;
  Where where = Where::kQueue;
  PerPath<bool> paths{.ring = true, .lane = true};
  Range ns;
  double jitter_ns = 0;
  double share = 1;
};
struct Neighbours {
  Range ns;
};
struct Messages {
  double lose = 0;
  double duplicate = 0;
  double reorder = 0;
};
struct Pause {
  bool frozen = false;
  Nanos jump{};
  double step_ppm = 0;
  bool marker = true;

  [[nodiscard]] constexpr bool disrupts() const { return frozen || jump != Nanos{0}; }
  [[nodiscard]] constexpr bool bumps_marker() const { return marker && disrupts(); }
};
struct Frequency {
  double step_ppm = 0;        // At `at`.
  double ramp_ppm_per_s = 0;  // From `at` to `until`.
};
struct Reference {
  double step_ppm = 0;
};
struct Kill {
  Process process = Process::kHost;
  bool recreate_regions = false;
};
struct Hang {
  Process process = Process::kHost;
};
struct SecondHost {};
struct Rogue {
  enum class Does : std::uint8_t { kFlood, kScribble, kJam };
  Does does = Does::kFlood;
};
struct Save {};
struct Disk {
  enum class Side : std::uint8_t { kGuest, kHost };
  enum class Fault : std::uint8_t {
    kSlow,
    kFull,
    kError,
    kWiped,
    kTruncated,
    kBitFlip,
    kCloned,
    kRolledBack
  };
  Side side = Side::kGuest;
  Fault fault = Fault::kSlow;

  // Damage strikes once, at `at`; the other faults last.
  [[nodiscard]] constexpr bool damages() const { return fault >= Fault::kWiped; }
};
struct PowerLoss {};
// What the host's time daemon does to its system clock.
struct SystemClock {
  double rate_ppm = 0;       // From `at` to `until`.
  bool synchronized = true;  // Likewise.
  Nanos step{};              // At `at`, as are the rest.
  std::chrono::seconds leap{};
  std::optional<std::chrono::seconds> tai_offset;
};

// A file of shared memory is lost, once, at `at`.
struct FileLoss {
  enum class File : std::uint8_t { kPage, kRegion, kRing };
  enum class Fault : std::uint8_t { kDeleted, kReplaced, kTruncated, kRemounted };
  File file = File::kPage;
  Fault fault = Fault::kDeleted;
};
// Threads that use the CPU.
struct Load {
  // A thread that is not always busy gives up what it has not done by this part of its period.
  static constexpr double kMostOfPeriod = 0.95;

  bool on_host = false;  // Then `threads` is for each core, and each is a scheduling group of its own.
  std::size_t threads = 1;
  double busy = 1;  // The share of each period in which a thread wants to run.
  Nanos period = std::chrono::milliseconds{1};
  bool real_time = false;
};
// A scheduling group that has used its share of a period waits for the next.
struct Quota {
  Process process = Process::kGuest;
  double share = 1;  // Of one core.
  Nanos period = std::chrono::milliseconds{100};
};
// Spells in which the scheduler does not run a process.
struct Gaps {
  Process process = Process::kGuest;
  Range ms{10, 300};
  double share = 0.5;  // Of the time.
};

using Action =
    std::variant<Stall, Delay, Neighbours, Messages, Pause, Frequency, Reference, Kill, Hang, SecondHost,
                 Rogue, Save, Disk, PowerLoss, SystemClock, Load, Quota, Gaps, FileLoss>;

struct Event {
  Action action;
  Span span;      // Ends no later than the scenario.
  Nanos every{};  // Zero if it does not repeat.
  Nanos lasts{};  // Zero for a repeated instant, such as `save`.
  GuestSet guests;
  int line = 0;

  template <class Kind>
  [[nodiscard]] const Kind* as() const {
    return std::get_if<Kind>(&action);
  }
  [[nodiscard]] std::string_view kind() const;
  // The kind and what tells it from its like, such as "kill host".
  [[nodiscard]] std::string label() const;
  // Whether it kills or hangs that process.
  [[nodiscard]] bool stops(Process process) const;
  // Whether the selected guests lose their clock page or their private region, and so begin a new epoch.
  [[nodiscard]] bool ends_epoch() const;
  // Whether it keeps the daemon or guests waiting for a core.
  [[nodiscard]] bool takes_cpu() const;
  [[nodiscard]] std::vector<Span> occurrences() const;
  // The occurrence that holds `time`, or else the next one.
  [[nodiscard]] std::optional<Span> occurrence_from(Nanos time) const;
};

// Where the hypervisor marks a pause.
enum class Marker : std::uint8_t { kRegion, kVmclock, kBoth };

// Who may ask the scheduler for a short slice.
enum class ShortSlice : std::uint8_t { kAll, kDaemon, kNone };

struct Scenario {
  std::string origin;  // The file's name.
  std::string text;    // Its content.
  Nanos length{};
  std::uint64_t seed = 0;
  std::optional<PerPath<bool>> paths;        // Empty for the product's default.
  std::optional<host::Mode> host_mode;       // Likewise.
  std::optional<double> steering_limit_ppm;  // As declared to the daemon.
  bool on_tai = false;                       // The reference is `tai`, and needs that limit.
  bool standby = false;
  Marker marker = Marker::kRegion;
  bool pin_daemon = false;
  std::optional<std::size_t> cores;  // The most that the host has.
  ShortSlice short_slice = ShortSlice::kAll;
  bool real_time_daemon = true;  // It may raise its priority, if the simulator may.
  bool packaged_weight = false;  // For the daemon, likewise.
  std::vector<GuestSetup> guests;
  std::vector<Event> events;

  [[nodiscard]] PerPath<bool> paths_in_use() const;
  // Whether the daemon and each guest are scheduling groups, as on a real host.
  [[nodiscard]] bool has_scheduling_groups() const;
  // So many that the simulator's one thread could not start them, or watch them, at a normal pace.
  [[nodiscard]] bool has_a_crowd() const { return guests.size() > 64; }
  [[nodiscard]] bool marks_region() const { return marker != Marker::kVmclock; }
  [[nodiscard]] bool has_vmclock() const { return marker != Marker::kRegion; }
};

// Both throw BadInput. `seed` overrides the file's; with neither, a fresh one is drawn.
[[nodiscard]] Scenario parse_scenario(std::string text, std::string origin,
                                      std::optional<std::uint64_t> seed);
[[nodiscard]] Scenario load_scenario(const std::filesystem::path& file, std::optional<std::uint64_t> seed);

}  // namespace cotime::sim
