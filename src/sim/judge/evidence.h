// Everything that a run, live or virtual, hands to the judge. Times count from second 0.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/calibration.h"
#include "sim/judge/exchange_log.h"
#include "sim/judge/reader_log.h"
#include "sim/judge/translation_log.h"
#include "sim/scenario/scenario.h"

namespace cotime::sim {

// One occurrence of a pause, kill, hang, second_host, rogue, save, disk or power_loss, at its real times:
// `at` is read before the fault strikes, and `until` just before the resume or the launch.
struct LandedFault {
  std::size_t event = 0;
  Span span;
  std::optional<std::size_t> guest;  // Empty for all that the event selects.
  Nanos late_begin{};                // From when it was due until the last of its signals had been sent.
  Nanos late_end{};                  // Likewise.
};

// One return from cotime_cycle_wait.
struct Firing {
  enum class Outcome : std::int32_t { kOnTime, kLate, kUntrusted };
  static constexpr Nanos kTolerance{50'000};  // To pass as tolerance_ns,
  static constexpr Nanos kMaxError{50'000};   // and as max_error_ns.

  Nanos deadline{};
  Nanos woke{};         // The guest's clock, as the call returned it.
  Nanos clock_error{};  // Of a reading just afterwards, against the middle of its bracket.
  Outcome outcome = Outcome::kOnTime;
  Nanos doubt{};  // Half that bracket; unbounded if a disruption came first, or the bound passed kMaxError.
  Nanos bound = kMaxError;        // Of the reading that the call returned.
  Nanos returned = Nanos::max();  // True time, just after the call.
  std::uint64_t turn = 0;         // Rises with each of the guest's ticks, whichever thread got it.
  bool overlapped = false;        // Another thread still held a tick.
};

// A look at one path, about ten times a second. The delays are corrected, so they exclude the residences.
struct PathSample {
  Nanos at{};
  Path path = Path::kRing;
  Nanos to_host{};
  Nanos to_guest{};
  Nanos residence_to_host{};
  Nanos residence_to_guest{};
};

struct CalibrationCall {
  enum class Kind : std::uint8_t {
    kSaved,    // `save` exited 0.
    kRefused,  // `save` failed.
    kShown,    // `show` answered; version 0 if it had no record.
    kStarted,  // The record that a newly launched agent began from; version 0 if none.
  };

  Kind kind = Kind::kSaved;
  Span span;  // From the call to its answer.
  std::uint64_t version = 0;
  Calibration calibration;
};

// Summed over launches.
struct Usage {
  Nanos cpu{};
  Nanos early_cpu{};  // The part that was used in the first half of the run.
  std::uint64_t peak_memory_bytes = 0;
};

// What a live run's machine could give the simulated host.
struct HostFacts {
  std::size_t cores = 0;
  std::size_t spare_cores = 0;  // Beside those, for the readers and the simulator.
  bool scheduling_groups = false;
  bool packaged_weight = false;
  bool real_time = false;  // Otherwise real-time loads are emulated.
  HostTime start{};        // Second 0, on CLOCK_MONOTONIC_RAW.
};

struct GuestEvidence {
  Nanos booted{};  // The first launch of its agent.
  std::vector<ReaderLog> readers;
  std::vector<Nanos> round_starts;  // In time order.
  std::vector<Nanos> rounds_due;    // When the agent asked to be woken for them, or woke if sooner.
  std::vector<Firing> firings;      // By turn.
  ExchangeLog exchanges;
  std::vector<PathSample> paths;
  std::vector<CalibrationCall> calibration;  // In time order.
  TranslationLog translations{};
  std::optional<Usage> agent;
};

struct Evidence {
  bool is_virtual = false;
  std::vector<GuestEvidence> guests;
  std::vector<LandedFault> faults;
  std::vector<std::uint64_t> hits;  // For each event: FaultDraws' counts, or the neighbours' messages.
  std::optional<Usage> daemon;
  std::optional<Usage> standby;
  Nanos overrun{};  // For how long a simulator that fell behind ran on past the scenario's end.
  std::optional<HostFacts> host;
  // What fails a run by itself, such as a crash or a second daemon that was not refused. One sentence each.
  std::vector<std::string> failures;
};

}  // namespace cotime::sim
