// The messages by which ptp4l and chronyd are asked what they follow. No I/O and no clock.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/records/translation.h"

namespace cotime::host {

using Datagram = std::vector<std::uint8_t>;

class Peer {
 public:
  Peer() = default;
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;
  virtual ~Peer() = default;

  [[nodiscard]] virtual bool send(std::span<const std::uint8_t> request) = 0;
  [[nodiscard]] virtual bool receive(Datagram& reply) = 0;
};

// ptp4l ignores a message unless both match its settings. `transport` is 1 for gPTP, and otherwise 0.
struct PtpDomain {
  std::uint8_t number = 0;
  std::uint8_t transport = 0;
};

// Tries them all, and leaves `domain` as it is if none answers.
[[nodiscard]] bool find_ptp_domain(Peer& ptp4l, PtpDomain& domain);

// What one dialogue with ptp4l shows.
struct PtpReport {
  // kFollowing if a port's state says so. It is named too if a port only measures it.
  records::TimeSource source;
  std::uint8_t clock_accuracy = 0;  // The grandmaster's.
  bool only_measures = false;       // Its servo steers no clock, or has yet to lock.
  bool is_grandmaster = false;      // Or one that stands by. Neither takes samples.
  std::int64_t last_sync = 0;       // It changes with each sample. 0 if none has come.
  Nanos sync_interval{};            // As the port is set, which need not be as its master is.
};

// What one ptp4l, and its deputy, answer.
struct PtpAnswer {
  // kFollowing while samples come, and kUnknown while the next is awaited. In both it names the grandmaster.
  records::TimeSource source;
  std::uint64_t clock_accuracy = 0;
  std::uint64_t only_measures = 0;  // 1 if its servo steers no clock.
};

// chronyd does not tell whether it may still step the clock. The guide to cells lets it for 30 updates, at
// polls of up to 4 s, and the first update takes several samples. Distributions allow three updates.
constexpr std::uint32_t kSamplesOfFirstSteps = 40;
constexpr Nanos kFirstStepsLast = kSamplesOfFirstSteps * std::chrono::seconds{4};

// A deputy sends it as it is, so it keeps its layout.
struct ChronyReport {
  records::TimeSource source;
  double lasting_ppm = NAN;         // The steering that it will keep once it has slewed.
  bool is_reference_clock = false;  // The source is a device or a program on this host, not a server.
  std::uint8_t has_history = 0;     // 1 if its samples of that server outlast its first steps.
  std::int8_t poll = 0;             // Of its source, as a power of two seconds.
  std::uint32_t sample_age_s = 0;   // Rounded down. A sample is the mean of one poll's readings.
  Nanos root_distance{};            // Half of the delay to the primary clock, plus the dispersion.
};

// Each gives kSilent if the peer fails, and takes a bounded number of replies. A chronyd that refuses the
// questions is kUnreachable.
[[nodiscard]] PtpReport ask_ptp4l(Peer& ptp4l, PtpDomain domain);
[[nodiscard]] ChronyReport ask_chronyd(Peer& chronyd);

// A port can stay in its state with no master on the wire, so only samples that go on coming show one.
class SyncWatch {
 public:
  // kFollowing, kLost, or kUnknown while it has seen too few samples to tell.
  [[nodiscard]] records::SourceState judge(const PtpReport& report, Nanos now);

 private:
  std::int64_t last_sync_ = 0;
  Nanos asked_{};
  Nanos seen_{};               // When that was new.
  Nanos gap_{};                // Before it, if an earlier one was seen.
  bool gap_is_whole_ = false;  // That one was seen to come, too.
};

}  // namespace cotime::host
