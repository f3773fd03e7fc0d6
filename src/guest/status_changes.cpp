#include "guest/status_changes.h"

#include "monitor/describe.h"

namespace cotime::guest {

using monitor::State;
using nlohmann::json;

namespace {

json describe(const ptp::Sample& sample) {
  return {{"path", name(sample.path)},
          {"t1", ns(sample.t1)},
          {"t2", ns(sample.t2)},
          {"t3", ns(sample.t3)},
          {"t4", ns(sample.t4)},
          {"residence_to_host_ns", sample.residence_to_host.count()},
          {"residence_to_guest_ns", sample.residence_to_guest.count()}};
}

}  // namespace

std::vector<json> StatusChanges::observe(const RoundRecord& round) {
  for (std::size_t i = 0; i < round.exchange_count; ++i) recent_.push_back(round.exchanges[i].sample);

  std::vector<json> events;
  const auto change = [&](State to, std::string_view cause) {
    events.push_back(event(round, to, cause));
    state_ = to;
  };
  const auto now = static_cast<State>(round.report.status);
  // The count also reveals a dropout in rounds that the services fell too far behind to see.
  const bool interrupted = round.lapsed || round.disruption != clock::Disruption::kNone ||
                           (last_ && round.report.dropouts > last_->dropouts);
  if (!last_) {
    change(interrupted && now == State::kSynced ? State::kHoldover : now, "agent_started");
  } else if (state_ == State::kSynced && (interrupted || now != State::kSynced)) {
    change(State::kHoldover, cause_of_loss(round));
  } else if (state_ == State::kHoldover && round.report.epoch != last_->epoch) {
    change(now, "new_epoch");
  } else if (round.report.sync.needs_new_epoch > last_->sync.needs_new_epoch) {
    change(now, "host_behind");
  }
  if (state_ != now) change(now, state_ == State::kUnsynced ? "clock_set" : "bound_proved");

  last_ = round.report;
  rounds_unanswered_ = round.exchange_count == 0 ? rounds_unanswered_ + 1 : 0;
  return events;
}

std::string_view StatusChanges::cause_of_loss(const RoundRecord& round) const {
  switch (round.disruption) {
    case clock::Disruption::kMarker:
      return "marker";
    case clock::Disruption::kHostAhead:
      return "unmarked_pause";
    case clock::Disruption::kWentBack:
      return "counter_went_back";
    case clock::Disruption::kAlarm:
      return "reference_broke";
    case clock::Disruption::kNone:
      break;
  }
  if (round.host.reference != records::ReferenceState::kFine) return "reference_broke";
  if (round.report.sync.needs_new_epoch != 0) return "host_behind";
  if (round.report.sync.contradictions > last_->sync.contradictions) return "contradiction";
  if (!round.lapsed && round.report.rounds > last_->rounds + 1) return "unseen";
  // No bound ages out in a few periods, so a lapse after a gap of more than that is the agent's own absence.
  constexpr int kFewPeriods = 8;
  if (round.lapsed && round.report.time - last_->time > kFewPeriods * round.report.period)
    return "agent_held_up";
  return rounds_unanswered_ > 0 ? "daemon_silent" : "no_clean_sample";
}

json StatusChanges::event(const RoundRecord& round, State to, std::string_view cause) const {
  json exchanges = json::array();
  for (const ptp::Sample& sample : recent_) exchanges.push_back(describe(sample));
  return {{"time_ns", ns(round.report.time)},
          {"epoch", round.report.epoch},
          {"from", state_ ? json(name(*state_)) : json()},
          {"to", name(to)},
          {"cause", cause},
          {"error_ns", round.report.error.count()},
          {"discards", monitor::describe(round.report.discards)},
          {"exchanges", std::move(exchanges)}};
}

}  // namespace cotime::guest
