// The records of guests that have left, which a sync need not merge while the disk still has them.
//
// They stay in memory because such a guest is not there to offer its own copy if the host's disk loses one.
// But they take no more room than their own bytes, and nothing copies them.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "storage/store/ledger.h"

namespace cotime::store {

class ParkedRecords {
 public:
  [[nodiscard]] std::size_t size() const { return records_.size(); }
  [[nodiscard]] bool empty() const { return records_.empty(); }
  [[nodiscard]] bool has_region(std::uint64_t region) const { return !of(region).empty(); }

  [[nodiscard]] bool has(const Record& record) const {
    return std::ranges::any_of(of(record.region), [&](const Record& own) { return identical(own, record); });
  }

  // Whether the record is of a parked region, and a merge of it would add nothing.
  [[nodiscard]] bool covers(const Record& record) const {
    const auto held = of(record.region);
    return !held.empty() && !Ledger{std::vector(held.begin(), held.end())}.lacks(record);
  }

  // These move whole regions, and keep the order within each.
  void take_from(Ledger& ledger, std::uint64_t region) {
    for (const Record& record : ledger.extract(region)) records_.insert(of(region).end(), record);
  }
  void give_to(Ledger& ledger, std::uint64_t region) {
    const auto held = of(region);
    for (const Record& record : held) ledger.append(record);
    records_.erase(held.begin(), held.end());
  }
  void give_all_to(Ledger& ledger) {
    for (const Record& record : records_) ledger.append(record);
    records_.clear();
  }

 private:
  using Range = std::ranges::subrange<std::deque<Record>::const_iterator>;

  [[nodiscard]] Range of(std::uint64_t region) const {
    return std::ranges::equal_range(records_, region, {}, &Record::region);
  }

  std::deque<Record> records_;  // By region. A vector would copy them all as it grows.
};

}  // namespace cotime::store
