// The line that the host's UTC or TAI is on, as a cycle follows it from one publication to the next.
//
// A Translator says what the host's clock showed, so it claims nothing for a time that no daemon watched. A
// cycle has to stay in step with other hosts, which go on along the line while this one's daemon is away. So
// under a steering limit a course runs on, and its bound grows by that limit. journal/cycle-on-utc.md has the
// options.
#pragma once

#include <cotime.h>

#include <cstdint>
#include <optional>

#include "library/api/scales.h"

namespace cotime::clock {

class Course {
 public:
  // Takes the newest sample, and keeps what earlier daemons proved of the rate.
  [[nodiscard]] Course followed_by(const std::optional<records::Translation>& latest, Scale scale) const;

  // Translates a reading that was taken after the sample. Each break in the line adds to its disruptions. The
  // result is UNSYNCED if there is no translation.
  [[nodiscard]] cotime_reading at(const cotime_reading& reading, Watch watch) const;

  [[nodiscard]] HostTime last_sample() const { return sampled_at_; }
  [[nodiscard]] std::uint64_t timescale() const { return timescale_; }

 private:
  static constexpr double kNoLimit = -1;

  [[nodiscard]] static Course of(const records::Translation& translation, Scale scale);
  [[nodiscard]] Nanos reach(Watch watch) const;  // For how long after the sample there is a bound.
  [[nodiscard]] Int128 even_at(HostTime time) const;
  [[nodiscard]] bool leaps_by(HostTime time) const { return leap_ != 0 && even_at(time) >= leap_at_; }
  [[nodiscard]] Int128 time_at(HostTime time) const { return even_at(time) - (leaps_by(time) ? leap_ : 0); }
  [[nodiscard]] std::uint64_t breaks_by(HostTime time) const { return breaks_ + (leaps_by(time) ? 1 : 0); }
  [[nodiscard]] double error_at(double age) const { return error_ + (rate_error_ + drift_ * age / 2) * age; }

  std::uint64_t timescale_ = 0;  // 0 if there is no line.
  HostTime sampled_at_{};
  std::int64_t time_ = 0;  // This and the next four are as of the sample, as in records::Segment.
  double error_ = 0;
  double rate_ = 0;
  double rate_error_ = 0;
  double drift_ = 0;
  std::int64_t leap_at_ = 0;
  std::int64_t leap_ = 0;  // In ns. 0 unless one is yet to come.
  std::uint64_t leap_in_doubt_ = 0;
  double limit_ppm_ = kNoLimit;
  std::uint64_t breaks_ = 0;
};

}  // namespace cotime::clock
