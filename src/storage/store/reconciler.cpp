#include "storage/store/reconciler.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace cotime::store {
namespace {

// An earlier release drops a record's date, and a record without one is ranked by its version. So an agent's
// first version must pass those of all failed saves on disks that are away. Nothing saves every millisecond,
// so the date does. If the clock is behind, a gap must: an agent saves by itself 144 times a day at most.
std::uint64_t first_version_after(std::uint64_t known, Date drafted) {
  constexpr std::uint64_t kGap = 1'000'000;
  const auto by_date = static_cast<std::uint64_t>(drafted / std::chrono::milliseconds{1});
  return by_date > known ? by_date : known + kGap;
}

std::string describe(Health health, bool current) {
  if (health == Health::kFine) return current ? "ok" : "behind";
  return health == Health::kFull ? "full" : "failing";
}

}  // namespace

void Reconciler::locate(std::uint64_t region, std::uint64_t host, const std::optional<Offer>& earlier) {
  if (place_ && (place_->region != region || place_->host != host)) {
    if (place_->region != region) {
      newest_ = durable_ = {};
      earlier_offer_ = {};
    }
    from_here_ = {};
    receipt_.reset();
    first_ticket_ = ++ticket_;
  }
  place_ = Place{.region = region, .host = host};
  if (earlier && is_ours(earlier->record) && earlier->durable_version < earlier->record.version) {
    earlier_offer_ = *earlier;
    drafts_.push_back(earlier->record);
  } else if (earlier) {
    left_in_region_ = earlier->record;
  }
  reconcile();
}

void Reconciler::observe_own_disk(const Ledger& ledger, const std::optional<SyncResult>& result) {
  own_ = ledger;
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
  if (receipt.record != Record{} && !is_ours(receipt.record)) return;
  note_if_from_here(receipt.record);
  note_if_from_here(receipt.measured_here);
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
  return place_ && own_ ? own_->newest(place_->region, guest_) : Record{};
}

bool Reconciler::is_ours(const Record& record) const {
  return place_ && plausible(record) && record.guest == guest_ && record.region == place_->region;
}

void Reconciler::note_if_from_here(const Record& record) {
  if (is_ours(record) && record.host == place_.value().host) from_here_ = later_of(from_here_, record);
}

bool Reconciler::learn(const Record& record, bool wins_tie) {
  const auto merged = [&](const Record& known) {
    return wins_tie ? later_of(record, known) : later_of(known, record);
  };
  if (std::ranges::find(drafts_, record) == drafts_.end()) durable_ = merged(durable_);
  const Record before = std::exchange(newest_, later_of(merged(newest_), durable_));
  if (newest_ == before) return false;
  ++ticket_;
  return true;
}

void Reconciler::reconcile() {
  if (!place_ || !own_) return;
  const Record own = own_record();
  learn(own, false);
  note_if_from_here(own_->measured_on(place_->host, place_->region, guest_));

  // The host wins a tie: it never takes a second record of one rank, so only its own can be acknowledged.
  const bool was_tentative = newest_.tentative();
  if (receipt_ && (learn(receipt_->record, true) || was_tentative != newest_.tentative())) {
    const char* const none = own_unread_ ? "unreadable" : "missing";
    const char* const lack = own_->all().empty() ? none : "another guest's";
    notes_.push_back(fmt::format("the guest's copy was {}; caught up to version {} from the host's",
                                 own.version > 0 ? fmt::format("at version {}", own.version) : lack,
                                 newest_.version));
  }
  if (newest_.tentative() && both_hold(newest_)) {
    newest_.follows = {};
    ++ticket_;
  }
  if (!in_both(newest_)) return;
  durable_ = newest_;
  drafts_.clear();
  earlier_offer_ = {};
}

Record Reconciler::draft(const Calibration& calibration, Date now) {
  const Place& place = place_.value();
  Record record{.guest = guest_, .region = place.region, .host = place.host, .calibration = calibration};
  record.follows = Date{1};
  std::vector<Record> known = own_.value().all();  // Versions go on from any region.
  known.insert(known.end(), {newest_, from_here_});
  for (const Record& earlier : known) {
    if (earlier.guest != guest_) continue;
    record.version = std::max(record.version, earlier.version);
    if (earlier.region != place.region) continue;  // Its date would lift a failed draft above later ones.
    record.follows = std::max(record.follows, earlier.standing());
    now = std::max(now, earlier.drafted + Date{1});  // The host's clock may have been set back.
  }
  record.drafted = std::clamp(now, Date{2}, kLastDate);
  record.version = has_drafted_ ? record.version + 1 : first_version_after(record.version, record.drafted);
  if (!plausible(record)) throw std::runtime_error("the calibration is out of range");
  has_drafted_ = true;
  ++ticket_;
  drafts_.push_back(record);
  return newest_ = record;
}

// An earlier agent's draft has to stand for the record before it, if it has overwritten that in both copies.
const Record& Reconciler::durable() const {
  return durable_.version >= earlier_offer_.durable_version ? durable_ : newest_;
}

Record Reconciler::also_wanted() const {
  return newest_.version > 0 && newest_.host != from_here_.host ? from_here_ : Record{};
}

Offer Reconciler::offer() const {
  // Both disks may have lost it, so it stays on offer until a copy has turned up.
  if (newest_.version == 0 && is_ours(left_in_region_))
    return {ticket_, guest_, left_in_region_.version, left_in_region_, place_.value().host};
  return {.ticket = ticket_,
          .guest = guest_,
          .durable_version = std::max(durable_.version, earlier_offer_.durable_version),
          .record = newest_,
          .host = place_ ? place_->host : 0,
          .measured_here = also_wanted()};
}

std::vector<Record> Reconciler::for_own_disk() const {
  std::vector records{also_wanted(), newest_};
  std::erase(records, Record{});
  return records;
}

bool Reconciler::in_both(const Record& record) const {
  return both_hold(record) && !own_record().tentative() && !receipt_.value().record.tentative();
}

bool Reconciler::both_hold(const Record& record) const {
  return own_result_ && own_result_->health == Health::kFine && own_record() == record && receipt_ &&
         receipt_->health == Health::kFine && receipt_->record == record;
}

std::optional<Record> Reconciler::starting_guess() const {
  if (!place_) return std::nullopt;
  const Record guess = newest_.host == place_->host ? later_of(newest_, from_here_) : from_here_;
  return guess.version > 0 ? std::optional{guess} : std::nullopt;
}

std::string Reconciler::own_copy() const {
  return own_result_ ? describe(own_result_->health, own_record().version >= durable().version) : "unknown";
}

std::string Reconciler::host_copy() const {
  return receipt_ ? describe(receipt_->health, receipt_->record.version >= durable().version) : "unknown";
}

std::optional<std::string> Reconciler::host_failure() const {
  if (!receipt_ || receipt_->ticket != ticket_ || receipt_->health == Health::kFine) return std::nullopt;
  return "the host's disk is " + host_copy();
}

std::vector<std::string> Reconciler::take_notes() { return std::exchange(notes_, {}); }

}  // namespace cotime::store
