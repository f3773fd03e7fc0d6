#include "storage/store/record.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <boost/endian/arithmetic.hpp>
#include <cmath>
#include <cstring>

namespace cotime::store {
namespace {

enum Format : std::uint8_t { kUndated = 1, kDated, kTentative };

// No release refuses a format, and no field may move, so that every release can read every record.
struct Stored {
  boost::endian::little_uint64_t checksum;  // Of all the bytes after it.
  boost::endian::little_uint8_t format;
  boost::endian::little_uint56_t drafted;
  boost::endian::little_uint64_t version;
  boost::endian::little_uint64_t guest;
  boost::endian::little_uint64_t region;
  boost::endian::little_uint64_t host;
  boost::endian::little_float64_t frequency_ppb;
  boost::endian::little_int64_t asymmetry_ns;
  boost::endian::little_int64_t follows;  // Left off unless the record is tentative.
};
constexpr std::size_t kLeastBytes = 64;
static_assert(sizeof(Stored) == kLeastBytes + sizeof Stored::follows);

std::uint64_t checksum(std::string_view bytes) {
  bytes.remove_prefix(sizeof Stored::checksum);
  return XXH3_64bits(bytes.data(), bytes.size());
}

Format format_of(const Record& record) {
  if (record.tentative()) return kTentative;
  return record.drafted == Date{} ? kUndated : kDated;
}

std::string bytes_of(const Stored& stored) {
  return {reinterpret_cast<const char*>(&stored), stored.follows == 0 ? kLeastBytes : sizeof stored};
}

}  // namespace

bool plausible(const Record& record) {
  constexpr double kMaxFrequencyPpb = 1e8;
  constexpr std::int64_t kMaxAsymmetryNs = 1'000'000'000;
  const auto& [frequency_ppb, asymmetry_ns] = record.calibration;
  return record.version > 0 && record.version <= kMaxVersion && std::abs(frequency_ppb) <= kMaxFrequencyPpb &&
         asymmetry_ns >= -kMaxAsymmetryNs && asymmetry_ns <= kMaxAsymmetryNs && record.drafted >= Date{} &&
         record.drafted <= kLastDate && record.follows >= Date{} && record.follows <= record.drafted;
}

std::string encode(const Record& record) {
  Stored stored{.checksum = 0,
                .format = format_of(record),
                .drafted = static_cast<std::uint64_t>(record.drafted.count()),
                .version = record.version,
                .guest = record.guest,
                .region = record.region,
                .host = record.host,
                .frequency_ppb = record.calibration.frequency_ppb,
                .asymmetry_ns = record.calibration.asymmetry_ns,
                .follows = record.follows.count()};
  stored.checksum = checksum(bytes_of(stored));
  return bytes_of(stored);
}

std::optional<Record> decode(std::string_view bytes) {
  Stored stored{};
  if (bytes.size() < kLeastBytes) return std::nullopt;
  const bool has_all = bytes.size() >= sizeof stored && bytes[offsetof(Stored, format)] == kTentative;
  std::memcpy(&stored, bytes.data(), has_all ? sizeof stored : kLeastBytes);
  const Record record{
      .version = stored.version,
      .guest = stored.guest,
      .region = stored.region,
      .host = stored.host,
      .calibration = {.frequency_ppb = stored.frequency_ppb, .asymmetry_ns = stored.asymmetry_ns},
      .drafted = Date{stored.drafted.value()},
      .follows = Date{stored.follows.value()}};
  if (stored.checksum != checksum(bytes) || !plausible(record)) return std::nullopt;
  return record;
}

std::vector<Record> records_among(std::string_view bytes) {
  std::vector<Record> records;
  for (; bytes.size() >= kLeastBytes; bytes.remove_prefix(1)) {
    const char format = bytes[offsetof(Stored, format)];
    if (format < kUndated || format > kTentative) continue;
    if (const auto record = decode(bytes.substr(0, format == kTentative ? sizeof(Stored) : kLeastBytes)))
      records.push_back(*record);
  }
  return records;
}

}  // namespace cotime::store
