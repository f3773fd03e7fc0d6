#pragma once

#include <cstdlib>
#include <ostream>

#include "sim/disk/disk.h"
#include "storage/store/local_store.h"

namespace cotime::store {

constexpr std::uint64_t kHost = 77;

// Every field follows from the region and the version, so a mixture of two records is no sample.
inline Record sample(std::uint64_t region, std::uint64_t version) {
  return {.version = version,
          .guest = region + 1000,
          .region = region,
          .host = kHost,
          .calibration = {.frequency_ppb = -41234.5 + static_cast<double>(region * 7 + version),
                          .asymmetry_ns = -static_cast<std::int64_t>(version)}};
}

inline SyncResult put(LocalStore& local, const Record& record) { return local.sync({&record, 1}); }

inline Records stored_in(const std::filesystem::path& folder) {
  LocalStore local{folder};
  local.load();
  return local.records();
}

inline std::vector<Record> everything_in(const std::filesystem::path& folder) {
  LocalStore local{folder};
  local.load();
  return local.ledger().all();
}

// A sweep takes every case in the long test, and otherwise one in `usual`.
inline std::size_t stride(std::size_t usual) {
  return std::getenv("COTIME_FULL_SWEEP") == nullptr ? usual : 1;
}

inline void set_faults(sim::disk::Faults faults) {
  sim::disk::install([faults](auto, const auto&) { return faults; });
}

inline std::ostream& operator<<(std::ostream& out, const Record& record) {
  return out << "version " << record.version << " of region " << record.region;
}

}  // namespace cotime::store
