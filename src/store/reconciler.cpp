#include "store/reconciler.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace cotime::store {
namespace {

std::string describe(Health health, bool current) {
  if (health == Health::kFine) return current ? "ok" : "behind";
  return health == Health::kFull ? "full" : "failing";
}

}  // namespace

void Reconciler::locate(std::uint64_t region, std::uint64_t host) {
  if (place_ && (place_->region != region || place_->host != host)) {
    if (place_->region != region) newest_ = durable_ = {};
    receipt_.reset();
    first_ticket_ = ++ticket_;
  }
  place_ = Place{.region = region, .host = host};
  reconcile();
}

void Reconciler::observe_own_disk(const Records& records, const std::optional<SyncResult>& result,
                                  const Displaced& displaced) {
  own_records_ = records;
  own_displaced_ = displaced;
  if (result) {
    if (result->rebuilt) notes_.emplace_back("the guest's copy was damaged, and has been set aside");
    if (!result->restored.empty())
      notes_.emplace_back("the guest's disk lost its copy; it has been repaired");
    own_result_ = result;
  }
  reconcile();
}

void Reconciler::observe_host(const Receipt& receipt, bool daemon_silent) {
  const bool for_this_agent = receipt.ticket - first_ticket_ <= ticket_ - first_ticket_;
  if (!place_ || receipt.guest != guest_) return;
  const Record& record = receipt.record;
  if (record != Record{} &&
      !(plausible(record) && record.guest == guest_ && record.region == place_->region)) {
    return;
  }
  left_by_host_ = record;
  if (!for_this_agent && !daemon_silent) return;
  if (receipt.repaired_version != 0 &&
      (!receipt_ || receipt_->repaired_version != receipt.repaired_version)) {
    notes_.push_back(
        fmt::format("the host's copy lacked version {}; it has been repaired", receipt.repaired_version));
  }
  receipt_ = receipt;
  reconcile();
}

Record Reconciler::own_record() const {
  if (!place_ || !own_records_) return {};
  const auto found = own_records_->find(place_->region);
  return found != own_records_->end() && found->second.guest == guest_ ? found->second : Record{};
}

Record Reconciler::newest_on_own_disk() const {
  Record newest;
  for (const auto& [region, record] : own_records_.value_or(Records{})) {
    if (record.guest == guest_ && record.version > newest.version) newest = record;
  }
  return newest;
}

void Reconciler::prefer(const Record& record) {
  newest_ = durable_ = record;
  ++ticket_;
}

void Reconciler::reconcile() {
  if (!place_ || !own_records_) return;
  const Record own = own_record();
  if (own.version > newest_.version) prefer(own);

  // The host wins a tie: it never takes a second record of one version, so only its own can be acknowledged.
  if (receipt_ && receipt_->record.version >= newest_.version && receipt_->record != newest_) {
    prefer(receipt_->record);
    const char* const lack = own_records_->empty() ? "missing" : "another guest's";
    notes_.push_back(fmt::format("the guest's copy was {}; caught up to version {} from the host's",
                                 own.version > 0 ? fmt::format("at version {}", own.version) : lack,
                                 newest_.version));
  }
  if (in_both(newest_)) durable_ = newest_;
}

Record Reconciler::draft(const Calibration& calibration) {
  const Place& place = place_.value();
  const Record record{.version = std::max(newest_.version, newest_on_own_disk().version) + 1,
                      .guest = guest_,
                      .region = place.region,
                      .host = place.host,
                      .calibration = calibration};
  if (!plausible(record)) throw std::runtime_error("the calibration is out of range");
  ++ticket_;
  return newest_ = record;
}

Offer Reconciler::offer() const {
  return {.ticket = ticket_, .guest = guest_, .durable_version = durable_.version, .record = newest_};
}

bool Reconciler::in_both(const Record& record) const {
  return own_result_ && own_result_->health == Health::kFine && own_record() == record && receipt_ &&
         receipt_->health == Health::kFine && receipt_->record == record;
}

std::optional<Record> Reconciler::starting_guess() const {
  if (!place_) return std::nullopt;
  std::vector candidates{newest_, own_record(), left_by_host_};
  if (const auto found = own_displaced_.find(place_->region); found != own_displaced_.end())
    candidates.insert(candidates.end(), found->second.begin(), found->second.end());
  std::erase_if(candidates, [this](const Record& record) {
    return record.version == 0 || record.guest != guest_ || record.region != place_->region ||
           record.host != place_->host;
  });
  if (candidates.empty()) return std::nullopt;
  return std::ranges::max(candidates, {}, &Record::version);
}

std::string Reconciler::own_copy() const {
  return own_result_ ? describe(own_result_->health, own_record().version >= durable_.version) : "unknown";
}

std::string Reconciler::host_copy() const {
  return receipt_ ? describe(receipt_->health, receipt_->record.version >= durable_.version) : "unknown";
}

std::optional<std::string> Reconciler::host_failure() const {
  if (!receipt_ || receipt_->ticket != ticket_ || receipt_->health == Health::kFine) return std::nullopt;
  return "the host's disk is " + host_copy();
}

std::vector<std::string> Reconciler::take_notes() { return std::exchange(notes_, {}); }

}  // namespace cotime::store
