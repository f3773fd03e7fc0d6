#include "storage/events/status_changes.h"

#include <tuple>

#include "monitor/describe.h"

namespace cotime::events {

using monitor::State;
using nlohmann::json;

namespace {

json exchange_of(const ptp::Sample& sample) {
  return {{"path", name(sample.path)},
          {"t1", ns(sample.t1)},
          {"t2", ns(sample.t2)},
          {"t3", ns(sample.t3)},
          {"t4", ns(sample.t4)},
          {"residence_to_host_ns", sample.residence_to_host.count()},
          {"residence_to_guest_ns", sample.residence_to_guest.count()}};
}

// How many starts and ends of dropouts there have been.
std::uint64_t edges_of_dropouts(const records::GuestReport& report) {
  const bool open = report.dropouts > 0 && report.history.numbered(report.dropouts).length == kUnbounded;
  return 2 * report.dropouts - (open ? 1 : 0);
}

// An agent that inherits no report counts from zero, yet its first round may end the last agent's SYNCED.
records::GuestReport before_its_counts(records::GuestReport first) {
  if (first.dropouts > 0) first.status = static_cast<std::int64_t>(State::kSynced);
  first.dropouts = first.wrong.count = 0;
  return first;
}

// The inherited status says nothing of a clock that is unset, as after a lost page.
State state_at_start(const records::GuestReport& inherited, State now) {
  return now == State::kUnsynced ? now : static_cast<State>(inherited.status);
}

// Whether the next dropout ended a SYNCED that the log does not show. That of a page which was lost with no
// agent ended the SYNCED from before the loss.
bool missed_a_return(std::optional<State> logged, const records::GuestReport& last) {
  if (logged == State::kUnsynced) return last.sync.before_loss.synced_until == HostTime{};
  return logged != State::kSynced;
}

}  // namespace

bool has_news(const records::GuestReport& seen, const records::GuestReport& report) {
  const auto gist = [](const records::GuestReport& of) {
    const records::Dropout& last = of.history.numbered(of.dropouts);
    return std::tuple{of.status,
                      of.epoch,
                      of.dropouts,
                      last.cause,
                      last.length,
                      of.wrong.count,
                      of.sync.needs_new_epoch,
                      of.sync.before_loss.synced_until};
  };
  return gist(seen) != gist(report);
}

std::vector<json> StatusChanges::observe(const records::GuestReport& report,
                                         std::span<const ptp::Sample> recent, std::uint64_t samples) {
  const auto now = static_cast<State>(report.status);
  const records::Dropout& newest = report.history.numbered(report.dropouts);
  const records::GuestReport last = last_.value_or(before_its_counts(report));
  std::uint64_t edges = edges_of_dropouts(last);
  std::uint64_t wrong = last.wrong.count;

  std::vector<json> events;
  const auto change = [&](State to, std::string_view cause) {
    json exchanges = json::array();
    for (std::uint64_t age = std::min(samples, recent.size()); age > 0; --age)
      exchanges.push_back(exchange_of(recent[(samples - age) % recent.size()]));
    events.push_back({{"time_ns", ns(report.time)},
                      {"epoch", report.epoch},
                      {"from", state_ ? json(name(*state_)) : json()},
                      {"to", name(to)},
                      {"cause", cause},
                      {"error_ns", report.error.count()},
                      {"discards", monitor::describe(report.discards)},
                      {"exchanges", std::move(exchanges)},
                      {"boot", report.first_agent_id},
                      {"tally", edges + wrong}});
    state_ = to;
  };
  // A dropout is given where it began, and again with its length where it ended.
  const auto leave = [&](std::uint64_t number) {
    edges = 2 * number - 1;
    change(State::kHoldover, name(report.history.numbered(number).cause));
    events.back()["began_ns"] = ns(report.history.numbered(number).began);
  };
  const auto settle = [&](State to, std::string_view cause, std::uint64_t number) {
    const bool ends = to == State::kSynced && number > 0;
    if (ends) edges = 2 * number;
    change(to, cause);
    if (ends) events.back()["length_ns"] = report.history.numbered(number).length.count();
  };

  if (!state_) change(state_at_start(last, now), "agent_started");
  if (report.dropouts > last.dropouts) {
    // There may be several, in rounds that the services fell too far behind to see.
    const std::uint64_t unlogged = std::min(report.dropouts - last.dropouts, report.history.recent.size());
    for (std::uint64_t number = report.dropouts - unlogged + 1; number <= report.dropouts; ++number) {
      if (missed_a_return(state_, last)) settle(State::kSynced, "bound_proved", number - 1);
      leave(number);
    }
  } else if (state_ == State::kHoldover && report.epoch != last.epoch) {
    settle(now, "new_epoch", report.dropouts);
  } else if (report.sync.needs_new_epoch > last.sync.needs_new_epoch) {
    change(now, "host_behind");
  } else if (newest.cause != last.history.numbered(report.dropouts).cause &&
             report.sync.needs_new_epoch == 0) {
    change(State::kHoldover, name(newest.cause));
  }
  if (report.wrong.count > wrong) {
    wrong = report.wrong.count;
    change(state_.value_or(now), "found_wrong");
    events.back().update({{"began_ns", ns(report.wrong.from)},
                          {"length_ns", (report.wrong.until - report.wrong.from).count()}});
  }
  if (state_ != now) settle(now, state_ == State::kUnsynced ? "clock_set" : "bound_proved", report.dropouts);

  last_ = report;
  return events;
}

}  // namespace cotime::events
