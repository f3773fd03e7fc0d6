// Judges the chain from the system clock to its source, from the answers of the programs that are its links.
// No I/O and no clock.
//
// It starts at the system clock, and claims nothing without fresh evidence for every link. The chain has the
// worst state of its links, and the sum of their errors. None of that is a proof: no time daemon can measure
// the asymmetry of the network, and offsets between two questions are not seen.
#pragma once

#include <cmath>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "daemon/utc/source_dialogues.h"
#include "daemon/utc/time_daemon.h"
#include "protocol/records/translation.h"

namespace cotime::host {

// What one round of questions has shown. A program that has never been there has no answer.
struct Links {
  KernelWord kernel;
  std::optional<ChronyReport> chronyd;
  std::optional<PtpAnswer> ptp4l;
  bool is_timemasters = false;  // That ptp4l, which only feeds chronyd.
  Nanos took{};                 // A program that hangs makes each round long.
};

struct SourceAnswer {
  records::TimeSource source;
  records::SourceQuality quality;  // It has kUnreached if the chain has not settled at this moment.
  std::uint64_t number = 0;        // From 1.
  Nanos made{};                    // By CLOCK_BOOTTIME.
  double lasting_ppm = NAN;        // As in ChronyReport.
  records::SourceProgram expected = records::SourceProgram::kNone;  // Whom the next daemon must miss.
  bool found_nobody = false;  // The setting is "auto", and neither program seems to be there.
  bool is_young = false;      // Its estimate covers less than it should, since this process did not ask.
};

class SourceJudge {
 public:
  // With `prefers_ptp4l`, a chronyd that follows a server may be one that steers nothing.
  explicit SourceJudge(bool prefers_ptp4l) : prefers_ptp4l_(prefers_ptp4l) {}

  // `now` is on any clock that does not step.
  [[nodiscard]] SourceAnswer judge(const Links& links, Nanos now);

 private:
  struct Chain;

  [[nodiscard]] Chain chain_of(const Links& links, Nanos now);
  void watch_card(const PtpAnswer& ptp4l, Nanos now);
  [[nodiscard]] bool has_settled(const Chain& chain, const Links& links, Nanos now);
  [[nodiscard]] std::uint32_t worst_error(double error_ns, Nanos now);

  bool prefers_ptp4l_;
  std::optional<Nanos> chronyd_steered_;  // When it was last seen to.
  std::optional<Nanos> asked_;
  Nanos watched_since_{};
  std::optional<Nanos> following_since_;
  std::optional<Nanos> unanswered_since_;  // While the kernel says that somebody keeps the clock.
  std::optional<Nanos> card_followed_;     // When ptp4l was last seen to follow.
  Nanos card_may_step_ = Nanos::min();     // When it was last seen to be about to move its card far.
  std::deque<std::pair<Nanos, double>> errors_;
};

// What the daemon and its standby last told the guests of the source.
struct SourceWord {
  records::TimeSource source;
  records::SourceQuality quality;

  // Of a host whose time daemon has yet to set the clock.
  [[nodiscard]] static SourceWord at_boot();

  // Evidence ends only by age or by newer evidence, whichever process has it. The answer's `heard` is set.
  // `limit_ppm` is the declared steering limit, or 0.
  [[nodiscard]] SourceWord after(const SourceAnswer& answer, HostTime now, double limit_ppm = 0) const;

  // Whether the clock may still be far from its source, and be stepped to it.
  [[nodiscard]] bool awaits_first_steps() const;

  // The kernel's word counts only as far as the chain bears it out.
  [[nodiscard]] records::Standing standing(const KernelWord& kernel) const;
};

}  // namespace cotime::host
