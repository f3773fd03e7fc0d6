#include "storage/store/ledger.h"

#include <algorithm>
#include <tuple>

namespace cotime::store {
namespace {

auto rank_of(const Record& record) {
  return std::tuple{record.standing(), record.tentative(), record.drafted};
}

bool outranks(const Record& one, const Record& other) {
  const bool dated = one.drafted != Date{} && other.drafted != Date{} && rank_of(one) != rank_of(other);
  return dated ? rank_of(one) > rank_of(other) : one.version > other.version;
}

auto same_origin_as(const Record& record) {
  return [&record](const Record& other) { return other.guest == record.guest && other.host == record.host; };
}

// A record that is new or has changed goes to the end.
void enter(std::vector<Record>& records, const Record& record) {
  const auto held = std::ranges::find_if(records, same_origin_as(record));
  if (held == records.end()) return records.push_back(record);
  const Record merged = later_of(record, *held);
  const bool changed = merged != *held;
  *held = merged;
  if (changed) std::rotate(held, held + 1, records.end());
}

}  // namespace

Record later_of(const Record& favoured, const Record& other) {
  if (favoured == other) return rank_of(favoured) >= rank_of(other) ? favoured : other;
  const bool upset = outranks(other, favoured);
  Record winner = upset ? other : favoured;
  const Record& loser = upset ? favoured : other;
  if (winner.version <= loser.version && outranks(winner, loser))
    winner.version = std::min(loser.version + 1, kMaxVersion);
  return winner;
}

Ledger::Ledger(std::span<const Record> records) {
  std::map<std::uint64_t, std::uint64_t> present_guests;
  for (const Record& record : records) {
    enter(by_region_[record.region], record);
    present_guests[record.region] = record.guest;
  }
  for (auto& [region, held] : by_region_) {
    // A guest's newest may have been numbered above a record from another host.
    for (const Record& record : std::vector(held)) enter(held, newest(region, record.guest));
    const auto current = std::ranges::find(held, newest(region, present_guests.at(region)));
    if (current != held.end()) std::rotate(current, current + 1, held.end());
    if (held.size() > kMostDisplaced + 1) held.erase(held.begin(), held.end() - kMostDisplaced - 1);
  }
}

std::span<const Record> Ledger::of(std::uint64_t region) const {
  const auto found = by_region_.find(region);
  return found == by_region_.end() ? std::span<const Record>{} : found->second;
}

Record Ledger::newest(std::uint64_t region, std::uint64_t guest) const {
  Record newest;
  for (const Record& record : of(region)) {
    if (record.guest == guest) newest = later_of(record, newest);
  }
  return newest;
}

Record Ledger::measured_on(std::uint64_t host, std::uint64_t region, std::uint64_t guest) const {
  const auto held = of(region);
  const Record origin{.guest = guest, .host = host};
  const auto found = std::ranges::find_if(held, same_origin_as(origin));
  return found == held.end() ? Record{} : *found;
}

bool Ledger::lacks(const Record& record) const {
  const Record held = measured_on(record.host, record.region, record.guest);
  return !identical(later_of(held, record), held);
}

std::vector<Record> Ledger::extract(std::uint64_t region) {
  auto node = by_region_.extract(region);
  return node ? std::move(node.mapped()) : std::vector<Record>{};
}

Records Ledger::current() const {
  Records current;
  for (const auto& [region, held] : by_region_) current[region] = held.back();
  return current;
}

Displaced Ledger::displaced() const {
  Displaced displaced;
  for (const auto& [region, held] : by_region_) {
    if (held.size() > 1) displaced[region].assign(held.begin(), held.end() - 1);
  }
  return displaced;
}

std::vector<Record> Ledger::all() const {
  std::vector<Record> all;
  for (const auto& [region, held] : by_region_) all.insert(all.end(), held.begin(), held.end());
  return all;
}

}  // namespace cotime::store
