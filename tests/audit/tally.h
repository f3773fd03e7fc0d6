// What the inspector's checks share.
#pragma once

#include <cotime.h>

#include <algorithm>
#include <cstdlib>
#include <iostream>

#include "records.h"

namespace audit {

using Ns = std::int64_t;

constexpr Ns kSilence = 500'000'000;

struct Reading {
  Reading() = default;
  explicit Reading(const Record& record)
      : before(record[kBefore]),
        after(before + record[kWidth]),
        time(before + record[kOffset]),
        error(record[kError]),
        status(record[kStatus]),
        disruptions(record[kDisruptions]),
        epoch(record[kEpoch]) {}

  // The least error that it can have had, signed.
  [[nodiscard]] Ns off() const { return time - std::clamp(time, before, after); }
  [[nodiscard]] bool set() const { return status != COTIME_UNSYNCED; }
  [[nodiscard]] bool synced() const { return status == COTIME_SYNCED; }
  [[nodiscard]] bool bounded() const { return set() && error != COTIME_UNBOUNDED; }
  // Above 0 if the bound is false, or too wide for SYNCED.
  [[nodiscard]] Ns wrong_by() const {
    return std::max(bounded() ? std::abs(off()) - error : 0, synced() ? error - 1000 : 0);
  }

  Ns before = 0, after = 0, time = 0, error = 0;
  std::int64_t status = 0, disruptions = 0, epoch = 0;
};

// Counts one promise's checks, and joins breaches that come close together.
class Tally {
 public:
  explicit Tally(const char* name) : name_(name) {}
  Tally(const Tally&) = delete;
  Tally& operator=(const Tally&) = delete;
  ~Tally() {
    print_breach();
    std::cout << "checked " << name_ << ' ' << checked_ << '\n';
  }

  // An excess above 0 is a breach.
  void check(Ns at, Ns excess) {
    ++checked_;
    if (excess <= 0) return;
    if (std::abs(at - until_) > 100'000'000) print_breach();
    if (count_++ == 0) from_ = at;
    until_ = at;
    worst_ = std::max(worst_, excess);
  }

 private:
  void print_breach() {
    if (count_ > 0)
      std::cout << "breach " << name_ << ' ' << from_ << ' ' << until_ << ' ' << count_ << ' ' << worst_
                << '\n';
    count_ = worst_ = 0;
  }

  const char* name_;
  std::int64_t checked_ = 0, count_ = 0;
  Ns from_ = 0, until_ = 0, worst_ = 0;
};

}  // namespace audit
