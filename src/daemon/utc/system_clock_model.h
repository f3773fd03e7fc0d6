// Works out the translation from samples of the system clock. It does no I/O and reads no clock.
//
// A read of the system clock between two reads of the reference is an exchange with a round trip of tens of
// nanoseconds. The samples are joined into straight segments, which bound the past. What bounds the time
// since the last sample is the kernel's limit on steering, or the operator's, which sync::Proof both uses and
// checks.
#pragma once

#include <chrono>
#include <optional>

#include "common/base/kernel_clocks.h"
#include "common/platform/system_clock.h"
#include "daemon/utc/time_daemon.h"
#include "protocol/records/translation.h"
#include "servo/sync/proof.h"

namespace cotime::host {

// The daemon takes a sample at least this often when it runs.
constexpr Nanos kSamplePeriod = records::kLongestUnwatched / 2;

struct SystemClockSample {
  HostTime before{};
  HostTime after{};
  Nanos utc{};
  std::chrono::seconds tai_offset{};
  bool settable = false;  // The reference.
};

struct KernelReport {
  KernelWord word;
  records::Calendar calendar;
  std::uint64_t may_leap = 1;  // At the end of this day. 0 only if the kernel rules that out.
  // These two keep the limit from being in force.
  bool awaits_first_steps = false;  // As SourceWord says.
  bool broke_limit = false;         // By the rates that the kernel states.
};

[[nodiscard]] bool may_leap_today(const platform::SystemClock::Discipline& discipline);

[[nodiscard]] records::Calendar calendar_of(const platform::SystemClock::Discipline& discipline);

class SystemClockModel {
 public:
  // How far the system clock's rate against the reference may change within kLimitSpan, if anyone knows.
  explicit SystemClockModel(std::optional<double> steering_limit_ppm);

  // These two come before the first sample. The counts go on from the last daemon's.
  void inherit(const records::Translation& last, platform::SystemClock::Setting setting);
  // Guests may already have read so much of the reference's time to come.
  void doubt_next(Nanos span) { set_back_ = span; }
  // The clock may have been stepped since a leap that is announced now.
  void doubt_leap() { leap_in_doubt_ = true; }

  // Counts a step if the clock has been set since the last call. That needs no reference, which may step with
  // the clock or be in doubt. Call it before each add() and break_off().
  void note(platform::SystemClock::Setting setting);

  // False until there are two samples on this timescale, since one gives no rate; and for a sample that tells
  // nothing.
  [[nodiscard]] bool add(const SystemClockSample& sample, const KernelReport& kernel,
                         std::uint64_t timescale);

  // The reference is in doubt. Nothing is claimed past the last sample, and the next sample starts afresh.
  // False if that was so already.
  [[nodiscard]] bool break_off();

  [[nodiscard]] const records::Translation& translation() const { return translation_; }
  [[nodiscard]] const std::optional<platform::SystemClock::Setting>& setting() const { return setting_; }

  static constexpr Nanos kLimitSpan = std::chrono::seconds{10};

 private:
  // Even time, as records::Segment has it, less the reference.
  struct OffsetAt {
    HostTime at{};
    Nanos offset{};
    double error = 0;
  };

  void follow_reference(HostTime at, std::uint64_t timescale);
  void add_after_last(const OffsetAt& point, bool tai_is_continuous, bool broke_limit);
  [[nodiscard]] bool check_steering(const OffsetAt& point, bool broke_limit);
  void begin_after_break(const OffsetAt& point);
  [[nodiscard]] std::uint64_t doubt_of_leap(const SystemClockSample& sample);  // As a segment's flag.
  [[nodiscard]] bool leap_is_due(const SystemClockSample& sample) const;
  [[nodiscard]] bool may_be_either_side_of_a_leap(const SystemClockSample& sample,
                                                  const KernelReport& kernel) const;
  [[nodiscard]] bool has_leapt(const SystemClockSample& sample) const;
  [[nodiscard]] bool follow_calendar(const SystemClockSample& sample, const records::Calendar& announced);
  [[nodiscard]] bool keeps_limit(const OffsetAt& point, bool broke_limit);
  [[nodiscard]] double hidden_step(const OffsetAt& point) const;
  void restart_proof(const OffsetAt& point);
  [[nodiscard]] sync::Bracket bracket_of(const OffsetAt& point) const;
  void note_breach(HostTime now);
  [[nodiscard]] bool limit_in_force() const;
  void open_segment(const OffsetAt& start);
  [[nodiscard]] bool extend_segment(const OffsetAt& point, double hidden_step);
  void bound_future(const OffsetAt& point);

  std::optional<double> limit_ppm_;
  records::Translation translation_;
  records::Calendar calendar_;
  HostTime passed_twice_{};  // Up to here, since the reference was set back.
  Nanos set_back_{};
  bool leap_in_doubt_ = false;
  bool leap_cancelled_ = false;
  std::optional<OffsetAt> last_;
  std::optional<platform::SystemClock::Setting> setting_;
  bool just_set_ = false;

  sync::Proof proof_;
  Nanos proof_origin_{};
  HostTime kept_since_{};
  Nanos hold_down_{};

  OffsetAt start_;
  sync::Interval rates_;  // Of the lines from start_ that pass every sample since.
};

}  // namespace cotime::host
