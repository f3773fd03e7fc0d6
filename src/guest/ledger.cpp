#include "guest/ledger.h"

namespace cotime::guest {
namespace {

using clock::Status;

constexpr Nanos kBucket = std::chrono::seconds{30};

Status status_at(const clock::Course& course, RawTime now) { return clock::reading_at(course, now).status; }

// For how long after its start the course said SYNCED, given that it no longer does at `end`.
Nanos synced_span(const clock::Course& course, RawTime end) {
  RawTime synced = course.slew.anchor;
  while (end - synced > Nanos{1000}) {
    const RawTime middle = synced + (end - synced) / 2;
    (status_at(course, middle) == Status::kSynced ? synced : end) = middle;
  }
  return synced - course.slew.anchor;
}

}  // namespace

Ledger::Ledger(std::uint64_t agent_id, const std::optional<records::GuestReport>& earlier,
               const clock::Course& course)
    : report_(earlier.value_or(records::GuestReport{})),
      earlier_contradictions_(report_.sync.contradictions),
      published_(course),
      ever_synced_(course.ceiling == Status::kSynced || report_.dropouts > 0),
      widest_before_(report_.widest_recent_error) {
  report_.agent_id = agent_id;
}

void Ledger::count_sample(const ptp::Sample& sample) {
  records::PathReport& path = report_.paths[sample.path];
  ++path.exchanges;
  path.residence_to_host += sample.residence_to_host;
  path.residence_to_guest += sample.residence_to_guest;
  last_sample_ = sample.t2;
}

bool Ledger::count_round(const clock::Course& before, const clock::Course& next,
                         const records::SyncReport& diagnostics) {
  const RawTime now = next.slew.anchor;
  const Nanos elapsed = std::max(now - published_.slew.anchor, Nanos::zero());
  const clock::Reading aged = clock::reading_at(before, now);
  const clock::Reading fresh = clock::reading_at(next, now);
  const bool was_synced = status_at(published_, published_.slew.anchor) == Status::kSynced;
  const bool lapsed = was_synced && aged.status != Status::kSynced;

  if (lapsed || (was_synced && fresh.status != Status::kSynced)) ++report_.dropouts;
  if (lapsed) report_.outside_synced += elapsed - synced_span(published_, published_.slew.anchor + elapsed);
  if (!was_synced && ever_synced_) report_.outside_synced += elapsed;
  if (ever_synced_) note_error(std::max(aged.error, fresh.error), elapsed);
  ever_synced_ = ever_synced_ || fresh.status == Status::kSynced;
  published_ = next;

  ++report_.rounds;
  report_.time = fresh.time;
  report_.status = static_cast<std::int64_t>(fresh.status);
  report_.error = fresh.error;
  report_.widest_recent_error = std::max({widest_before_, widest_in_bucket_, fresh.error});
  report_.epoch = next.epoch;
  report_.since_last_sample = last_sample_ ? std::max(now - *last_sample_, Nanos::zero()) : kUnbounded;
  report_.sync = diagnostics;
  report_.sync.contradictions += earlier_contradictions_;
  return lapsed;
}

void Ledger::note_error(Nanos error, Nanos elapsed) {
  bucket_age_ += elapsed;
  if (bucket_age_ >= kBucket) {
    widest_before_ = std::exchange(widest_in_bucket_, Nanos::zero());
    bucket_age_ = Nanos::zero();
  }
  widest_in_bucket_ = std::max(widest_in_bucket_, error);
}

}  // namespace cotime::guest
