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
  const records::GuestReport& report = round.report;
  const records::Dropout& newest = report.history.numbered(report.dropouts);
  // A dropout is given where it began, and again with its length where it ended.
  const auto leave = [&](const records::Dropout& dropout, std::string_view cause) {
    change(State::kHoldover, cause);
    events.back()["began_ns"] = ns(dropout.began);
  };
  const auto settle = [&](State to, std::string_view cause, const records::Dropout& dropout) {
    change(to, cause);
    if (to == State::kSynced && report.dropouts > 0) events.back()["length_ns"] = dropout.length.count();
  };

  if (!last_) {
    const bool just_ended = report.dropouts > 0 && newest.length == report.time - newest.began;
    change(just_ended ? State::kHoldover : now, "agent_started");
  } else if (report.dropouts > last_->dropouts) {
    // There may be several, in rounds that the services fell too far behind to see.
    const std::uint64_t unlogged = std::min(report.dropouts - last_->dropouts, report.history.recent.size());
    for (std::uint64_t number = report.dropouts - unlogged + 1; number <= report.dropouts; ++number) {
      if (state_ != State::kSynced)
        settle(State::kSynced, "bound_proved", report.history.numbered(number - 1));
      leave(report.history.numbered(number), name(report.history.numbered(number).cause));
    }
  } else if (state_ == State::kHoldover && report.epoch != last_->epoch) {
    settle(now, "new_epoch", newest);
  } else if (report.sync.needs_new_epoch > last_->sync.needs_new_epoch) {
    change(now, "host_behind");
  } else if (newest.cause != last_->history.numbered(report.dropouts).cause &&
             report.sync.needs_new_epoch == 0) {
    change(now, name(newest.cause));
  }
  if (report.wrong.count > last_.value_or(report).wrong.count) {
    change(state_.value_or(now), "found_wrong");
    events.back().update({{"began_ns", ns(report.wrong.from)},
                          {"length_ns", (report.wrong.until - report.wrong.from).count()}});
  }
  if (state_ != now) settle(now, state_ == State::kUnsynced ? "clock_set" : "bound_proved", newest);

  last_ = report;
  return events;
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
