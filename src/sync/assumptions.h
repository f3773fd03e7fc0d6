// What the proof may assume now: the operator's settings, less whatever has been seen to fail.
#pragma once

#include "records/sync_report.h"
#include "sync/offset.h"
#include "sync/settings.h"

namespace cotime::sync {

class Assumptions {
 public:
  explicit Assumptions(const Settings& settings);

  // Whether these grew from the same settings.
  [[nodiscard]] bool began_as(const Assumptions& other) const;

  // What has failed under other settings stays failed, unless these have been loosened enough.
  void inherit_failures(const Assumptions& earlier);

  // The limit on the frequency is not relied on, since two rounds measure it. This has a far wider one.
  [[nodiscard]] const Envelope& envelope() const { return envelope_; }
  [[nodiscard]] Floors floors(Path path) const { return floors_failed_ ? Floors{} : floors_[path]; }
  [[nodiscard]] bool line_refuted() const { return line_refuted_; }

  void frequency_is_within(const Interval& frequency);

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
