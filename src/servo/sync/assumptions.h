// What the proof may assume now: the operator's settings, less whatever has been seen to fail.
#pragma once

#include "protocol/records/sync_report.h"
#include "servo/sync/offset.h"
#include "servo/sync/settings.h"

namespace cotime::sync {

// The assumptions that have been seen to fail, whatever the settings are now.
struct Failures {
  Envelope widened{0, 0, 0};  // 0 for a limit that has held.
  bool line_refuted = false;

  friend bool operator==(const Failures&, const Failures&) = default;
};

// A floor that is too high looks like any other failure. So what failed while floors were in force gets
// another trial when one of them is lowered.
struct FailureRecord {
  Failures all;
  Failures without_floors;
  PerPath<Floors> floors;  // As they were declared.
  bool floors_failed = false;

  friend bool operator==(const FailureRecord& one, const FailureRecord& other) {
    return one.all == other.all && one.without_floors == other.without_floors &&
           one.floors.ring == other.floors.ring && one.floors.lane == other.floors.lane &&
           one.floors_failed == other.floors_failed;
  }
};

// Adds what has failed in another record, which has the same floors.
void add_failures(FailureRecord& record, const FailureRecord& other);

class Assumptions {
 public:
  explicit Assumptions(const Settings& settings);

  // Whether these grew from the same settings.
  [[nodiscard]] bool began_as(const Assumptions& other) const;

  // What has failed under other settings stays failed.
  void inherit_failures(FailureRecord& record);
  void note_failures(FailureRecord& record, bool under_floors) const;

  // The limit on the frequency is not relied on, since two rounds measure it. This has a far wider one.
  [[nodiscard]] const Envelope& envelope() const { return envelope_; }
  [[nodiscard]] Floors floors(Path path) const { return floors_failed_ ? Floors{} : floors_[path]; }
  [[nodiscard]] bool has_floors() const;
  [[nodiscard]] bool line_refuted() const { return line_refuted_; }

  // Up to `steered_ppm` of it is the reference's doing.
  void frequency_is_within(const Interval& frequency, double steered_ppm);

  // An exchange was quicker than the floors allow. False if none is declared.
  bool drop_floors();

  // The exchanges fit no straight line, though they do fit the envelope.
  void refute_line() { line_refuted_ = true; }

  // An exchange missed `proved` by this much for each nanosecond since the round before.
  void contradicted(const Proved& proved, double miss_rate);

  void describe(records::SyncReport& report) const;

 private:
  Envelope declared_;
  PerPath<Floors> floors_;
  Envelope envelope_;
  double widened_max_ppm_ = 0;
  bool floors_failed_ = false;
  bool line_refuted_ = false;
};

}  // namespace cotime::sync
