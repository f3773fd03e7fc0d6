// The one order of records, and the one merge, for the agent and the daemon alike.
//
// A merge only adds: a record gives way only to one of the same guest, region and host that outranks it.
// journal/calibration-order.md says why versions alone cannot give the order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "storage/store/record.h"

namespace cotime::store {

// The most displaced records that one region keeps. A guest that poses as ever new ones can use no more room
// than this.
constexpr std::size_t kMostDisplaced = 16;

using Records = std::map<std::uint64_t, Record>;  // By region.

// By region, oldest first: the last record of each other guest that has had the region, and of each other
// host that the guest has been on. Either may come back.
using Displaced = std::map<std::uint64_t, std::vector<Record>>;

// Of two records of one guest, the one that stands later, or without two dates the higher version. A tie
// goes to `favoured`. If the other has as high a version, the result is numbered above it, so versions only
// rise.
[[nodiscard]] Record later_of(const Record& favoured, const Record& other);

class Ledger {
 public:
  Ledger() = default;

  // Merges the records. Later ones win ties, and the last one of a region names its present guest.
  explicit Ledger(std::span<const Record> records);

  // These give Record{} if there is none.
  [[nodiscard]] Record newest(std::uint64_t region, std::uint64_t guest) const;
  [[nodiscard]] Record measured_on(std::uint64_t host, std::uint64_t region, std::uint64_t guest) const;

  // Whether merging the record would add anything.
  [[nodiscard]] bool lacks(const Record& record) const;

  [[nodiscard]] Records current() const;  // The newest of each region's present guest.
  [[nodiscard]] Displaced displaced() const;
  [[nodiscard]] std::vector<Record> all() const;  // In an order that merges to this ledger again.

  // These move a region's records out, and back in the same order. They merge nothing.
  [[nodiscard]] std::vector<Record> extract(std::uint64_t region);
  void append(const Record& record) { by_region_[record.region].push_back(record); }

 private:
  [[nodiscard]] std::span<const Record> of(std::uint64_t region) const;

  std::map<std::uint64_t, std::vector<Record>> by_region_;  // Oldest first, and so the current one last.
};

}  // namespace cotime::store
