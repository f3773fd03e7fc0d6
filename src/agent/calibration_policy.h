// Decides when a calibration is worth saving.
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdlib>
#include <optional>
#include <utility>

#include "clock/page/clock_model.h"
#include "common/base/calibration.h"
#include "protocol/records/guest_report.h"
#include "protocol/records/host_info.h"
#include "protocol/transport/layout.h"

namespace cotime::guest {

constexpr double kProvedPpb = 2000;

[[nodiscard]] inline bool frequency_is_proved(const records::GuestReport& report) {
  // A narrow envelope gives such a bound with no exchange at all, and may be wrong. So the exchanges must
  // span enough time to have shown that.
  const auto drift = report.sync.evidence_span * (kProvedPpb / 1e9);
  return report.sync.frequency_bound_ppb <= kProvedPpb && drift > report.round_trip / 2;
}

// Whether the report's calibration rests on enough samples to replace a stored one when asked.
[[nodiscard]] inline bool has_evidence(const records::GuestReport& report, double steering_limit_ppm = 0) {
  const auto status = static_cast<clock::Status>(report.status);
  if (status == clock::Status::kUnsynced) return false;
  if (frequency_is_proved(report)) return true;
  // A steered reference keeps the proved bound wide, and a slow path keeps the guest out of SYNCED. But delay
  // that comes or goes can tilt a young estimate by all that the proof leaves open.
  constexpr double kRoughlyProvedPpb = 10'000;
  const bool hemmed_in = status == clock::Status::kSynced ||
                         report.sync.frequency_bound_ppb <= kRoughlyProvedPpb + 2 * steering_limit_ppm * 1000;
  return hemmed_in && report.sync.evidence_span >= std::chrono::seconds{1} &&
         report.since_last_sample <= std::chrono::seconds{1};
}

// A frequency is stored against the host's unsteered clock, since the reference's steering will not last.
class HostSteering {
 public:
  using Time = std::chrono::steady_clock::time_point;

  void note(const records::HostInfo& host, Time now) {
    share_ = host.steering_ppm * 1e-6;
    doubt_ppb_ = host.steering_doubt_ppm * 1000;
    if (std::exchange(serial_, host.serial) != host.serial) {
      heard_ = now;
      ++words_;
    }
    // Exchanges go on with a standby, but only a daemon measures the steering.
    const bool unwatched = host.steering_limit_ppm > 0 && now - heard_ > kLongestSilence;
    if (unwatched) words_ = 0;
    is_current_ = host.steering_limit_ppm == 0 || words_ >= kWordsUntilCurrent;
    if (doubt_ppb_ > kProvedPpb) return;
    if (!renewed_ || now - *renewed_ >= kLongestLag) {
      const Range present{share_, share_};
      lately_ = renewed_ ? next_ : present;
      next_ = present;
      renewed_ = now;
    }
    const double latest = share_ + host.steering_lag_ppm * 1e-6;
    const double unseen = unwatched ? host.steering_limit_ppm * 1e-6 : 0;
    for (Range* const range : {&lately_, &next_})
      *range = {std::min({range->low, share_ - unseen, latest}),
                std::max({range->high, share_ + unseen, latest})};
  }

  [[nodiscard]] bool is_measured() const { return is_current_ && doubt_ppb_ <= kProvedPpb; }

  // The guest's estimate follows a change of steering at another pace than the host's. So a stored frequency
  // stays while recent changes can explain the difference.
  [[nodiscard]] Calibration taken_out_of(Calibration learned,
                                         const std::optional<Calibration>& stored) const {
    learned.frequency_ppb += (1e9 + learned.frequency_ppb) * share_;
    const double explained_ppb = 2 * (lately_.high - lately_.low) * 1e9;  // An estimate may overshoot.
    if (stored && std::abs(learned.frequency_ppb - stored->frequency_ppb) < explained_ppb)
      learned.frequency_ppb = stored->frequency_ppb;
    return learned;
  }
  [[nodiscard]] Calibration put_into(Calibration stored) const {
    stored.frequency_ppb -= (1e9 + stored.frequency_ppb) * share_ / (1 + share_);
    return stored;
  }

 private:
  struct Range {
    double low = 0;
    double high = 0;
  };

  static constexpr std::chrono::minutes kLongestLag{1};
  static constexpr std::chrono::milliseconds kLongestSilence{750};  // The daemon writes four times a second.
  // The first may be an old one, or a mean over the daemon's absence.
  static constexpr std::int64_t kWordsUntilCurrent = 2;

  std::optional<std::uint64_t> serial_;
  Time heard_;              // When that last changed.
  std::int64_t words_ = 0;  // From the daemon, since it was last silent.
  bool is_current_ = true;
  double share_ = 0;
  double doubt_ppb_ = 0;
  Range lately_;  // The range of `share_` since the renewal before last.
  Range next_;
  std::optional<Time> renewed_;
};

// Decides when to save without being asked: once soon after the start, then at growing intervals, and only if
// the calibration has changed.
class AutomaticSaves {
 public:
  using Time = std::chrono::steady_clock::time_point;

  [[nodiscard]] bool due(const records::GuestReport& report, const std::optional<Calibration>& stored,
                         Time now, const HostSteering& steering = {}) const {
    if (now < not_before_ || static_cast<clock::Status>(report.status) != clock::Status::kSynced ||
        report.sync.evidence_span < kLeastEvidence || !steering.is_measured()) {
      return false;
    }
    const Calibration present = steering.taken_out_of(report.sync.to_store(), stored);
    return !stored || std::abs(present.frequency_ppb - stored->frequency_ppb) >= kChangePpb ||
           std::abs(present.asymmetry_ns - stored->asymmetry_ns) >= kChangeNs;
  }

  // Guests that boot together would also save together, and fill every core. So when a save is `due` it waits
  // until each guest on a lower port has had the time for one. Call this regularly.
  [[nodiscard]] bool has_turn(bool due, std::uint64_t port, Time now) {
    if (due && !turn_)
      turn_ = now + static_cast<int>(std::clamp<std::uint64_t>(port, 1, transport::kMaxGuests) - 1) *
                        kCpuTimeOfASave;
    if (!turn_ || now < *turn_) return false;
    turn_.reset();
    return due;
  }

  // Brings the next save forward after a disruption. The reference may have had another rate before it, so
  // the calibration that was saved then should soon be replaced.
  void note_disruptions(std::uint64_t count, Time now) {
    if (std::exchange(disruptions_, count) != count) not_before_ = std::min(not_before_, now + kFirstGap);
  }

  // Call it after any save, asked for or not.
  void saved(Time now) {
    not_before_ = now + gap_;
    gap_ = std::min(2 * gap_, kLongestGap);
  }

 private:
  static constexpr std::chrono::seconds kLeastEvidence{2};
  static constexpr std::chrono::milliseconds kCpuTimeOfASave{10};
  static constexpr std::chrono::seconds kFirstGap{8};
  static constexpr std::chrono::seconds kLongestGap{600};
  static constexpr double kChangePpb = 100;  // A tenth of the SYNCED limit in a second.
  static constexpr std::int64_t kChangeNs = 25;

  std::uint64_t disruptions_ = 0;
  std::chrono::seconds gap_ = kFirstGap;
  Time not_before_{};
  std::optional<Time> turn_;
};

}  // namespace cotime::guest
