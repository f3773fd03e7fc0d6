#include "agent/confirmation.h"

#include <algorithm>
#include <utility>

#include "clock/page/terms.h"

namespace cotime::guest {
namespace {

// By the paired exchange, which is right to within half of its round trip.
Nanos lead_of(const clock::Line& line, const records::GuestReport& report) {
  return clock::aim_at({.target = line}, report.paired_counter) - report.paired_host;
}

std::uint16_t& unconfirmed_before_newest(records::GuestReport& report) {
  return report.unconfirmed[report.dropouts % report.unconfirmed.size()];
}

// A leap may have used up the margin at any moment since the round before the dropout.
void date_back(records::Dropout& dropout, const clock::Line& before, Nanos lead) {
  const Nanos sooner = std::max(std::min(lead, dropout.began - before.time), Nanos::zero());
  dropout.began -= sooner;
  if (dropout.length != kUnbounded) dropout.length += sooner;
}

}  // namespace

Confirmation::Confirmation(const records::GuestReport& earlier, const clock::ClockModel& model,
                           HostTime doubted_until)
    : doubted_until_(doubted_until) {
  if (is_conclusive(earlier)) last_exchange_ = earlier.paired_host;
  // The model's bound may have grown since that exchange, which gave one of half its round trip.
  if (model.ceiling == clock::Status::kSynced && earlier.paired_host != HostTime{})
    start_ = {model.target, std::min(model.bound.initial, std::chrono::abs(earlier.round_trip) / 2)};
}

void Confirmation::note_dropout(records::GuestReport& report) const {
  const HostTime began = report.history.numbered(report.dropouts).began;
  const auto lead = std::chrono::round<std::chrono::milliseconds>(began - last_exchange_).count();
  unconfirmed_before_newest(report) =
      lead < 0 || lead >= UINT16_MAX ? 0 : static_cast<std::uint16_t>(1 + lead);
}

void Confirmation::note_disruption() {
  start_.reset();
  before_dropout_.reset();
}

void Confirmation::note_exchange(records::GuestReport& report, const clock::ClockModel& next,
                                 bool after_silence) {
  if (!is_conclusive(report)) return;
  last_exchange_ = report.paired_host;
  doubted_until_ = std::min(doubted_until_, last_exchange_);  // A clock that had leapt may have dated it.
  const Nanos doubt = std::max(report.round_trip / 2, Nanos::zero());
  const std::optional<Start> start = std::exchange(start_, std::nullopt);
  const bool fits_start = !start || std::chrono::abs(lead_of(start->line, report)) - doubt <= start->bound;
  if (next.ceiling == clock::Status::kSynced) start_ = {next.target, next.bound.initial};

  const auto line = std::exchange(before_dropout_, std::nullopt);
  if (!line) {
    if (!fits_start) doubted_until_ = last_exchange_;
    return;
  }
  // After a dropout, the bound may be so wide that a slow exchange counts as conclusive.
  // A later line was meant only for the rest of the margin, and may have strayed since with no jump at all.
  const Nanos lead = lead_of(start ? start->line : *line, report);
  if (std::chrono::abs(lead) + doubt > kSyncedLimit) {
    if (after_silence) date_back(report.history.numbered(report.dropouts), *line, lead);
  } else if (fits_start) {
    unconfirmed_before_newest(report) = 1;
  }
}

void Confirmation::note_new_timescale(HostTime now) { last_exchange_ = doubted_until_ = now; }

}  // namespace cotime::guest
