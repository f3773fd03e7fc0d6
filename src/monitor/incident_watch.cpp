#include "monitor/incident_watch.h"

#include <algorithm>
#include <utility>

namespace cotime::monitor {
namespace {

using records::GuestReport;

constexpr std::ptrdiff_t kRemembered = kOpenToChange;

// A clock that is unbounded may be on another timescale. Its times then count back from its report, taken as
// new, and are put right when the dropout ends.
Nanos utc_of(HostTime time, const GuestReport& report, const HostMoment& now) {
  const bool comparable = report.error != kUnbounded || static_cast<State>(report.status) == State::kSynced;
  const Nanos age =
      saturating_difference(comparable ? now.reference.value_or(report.time) : report.time, time);
  return now.utc - std::max(age, Nanos::zero());  // Whatever the guest says, nothing begins after it is seen.
}

Incident::Key next_dropout(const GuestReport& report) {
  return {report.first_agent_id, true, report.dropouts + 1};
}

Nanos length_until(const Incident& incident, Nanos utc) {
  return std::max(saturating_difference(HostTime{utc}, HostTime{incident.began_utc}), Nanos::zero());
}

}  // namespace

IncidentWatch::IncidentWatch(const std::vector<Incident>& logged, std::optional<LastSynced> last_synced)
    : known_(logged.end() - std::min(std::ssize(logged), kRemembered), logged.end()),
      last_synced_(last_synced) {
  // A daemon that keeps no roll call may have run since, and logged what came next.
  if (const Incident* next = last_synced ? latest(last_synced->next) : nullptr;
      next != nullptr && next->length)
    last_synced_.reset();
}

std::vector<Incident> IncidentWatch::observe(const Condition& condition, const HostMoment& now) {
  // A blank region is not the one that it was SYNCED in. But one look may come just after a cut, or just
  // before a running agent's first report in its next region.
  const bool was_blank = std::exchange(is_blank_, condition.state == State::kAbsent);
  if (was_blank && is_blank_ && last_synced_) return found_gone(now.utc, kGuestStopped);
  if (!condition.report || condition.report->contested != 0) return {};
  const GuestReport& report = *condition.report;
  if (const auto last = std::exchange(last_synced_, std::nullopt);
      last && last->next.boot != report.first_agent_id)
    presume(last->next, kGuestRebooted, last->utc);

  follow_report(report, now);
  if (condition.may_be_synced()) {
    end_what_is_open(report, now);
    last_synced_ = {next_dropout(report), utc_of(report.time, report, now)};
  } else if (static_cast<State>(report.status) == State::kSynced) {
    presume_dropout(condition, report, now);
  }
  return take_news();
}

// The agent cannot tell a lost region from a lost page.
std::vector<Incident> IncidentWatch::observe_deleted(const Condition& condition, const HostMoment& now) {
  const auto& report = condition.report;
  if (!report || report->contested != 0) {
    if (const auto last = std::exchange(last_synced_, std::nullopt))
      presume(last->next, kRegionDeleted, last->utc);
    return take_news();
  }
  if (const records::Dropout& last = report->history.numbered(report->dropouts);
      report->dropouts > 0 && last.length == kUnbounded) {
    note({{report->first_agent_id, true, report->dropouts},
          std::string(kRegionDeleted),
          utc_of(last.began, *report, now)});
  } else if (static_cast<State>(report->status) == State::kSynced && !condition.may_be_synced()) {
    note({next_dropout(*report), std::string(kRegionDeleted), utc_of(report->synced_until, *report, now)});
  }
  return observe(condition, now);
}

std::vector<Incident> IncidentWatch::region_replaced(const Condition& last_words, const HostMoment& now) {
  follow_last_words(last_words, now);
  return take_news();
}

std::vector<Incident> IncidentWatch::region_gone(const Condition& last_words, const HostMoment& now) {
  follow_last_words(last_words, now);
  if (const auto last = std::exchange(last_synced_, std::nullopt))
    presume(last->next, kGuestStopped, now.utc);
  if (Incident* const open = dropout_in_progress()) {
    open->length = length_until(*open, now.utc);
    news_.push_back(*open);
    add_stop(open->key, kGuestStopped, now.utc);
  }
  return take_news();
}

std::vector<Incident> IncidentWatch::found_gone(Nanos utc, std::string_view cause) {
  if (const auto last = std::exchange(last_synced_, std::nullopt)) presume(last->next, cause, last->utc);
  if (const Incident* const open = dropout_in_progress()) add_stop(open->key, cause, utc);
  return take_news();
}

// Null also if that is a stop.
Incident* IncidentWatch::dropout_in_progress() {
  Incident* open = nullptr;
  for (Incident& incident : known_) {
    if (incident.key.is_dropout) open = incident.length || is_absence(incident.cause) ? nullptr : &incident;
  }
  return open;
}

void IncidentWatch::add_stop(Incident::Key cut_short, std::string_view cause, Nanos began_utc) {
  ++cut_short.repeat;
  news_.push_back(known_.emplace_back(Incident{cut_short, std::string(cause), began_utc}));
}

// An earlier repeat that had ended before the stop belongs to another history of the guest, and stays.
void IncidentWatch::withdraw_what_it_cut_short(const Incident& stop) {
  Incident::Key key = stop.key;
  --key.repeat;
  const auto part = std::ranges::find(known_, key, &Incident::key);
  if (part == known_.end() || (part->length && part->length != length_until(*part, stop.began_utc))) return;
  part->cause = kWithdrawn;
  news_.push_back(*part);
}

// A region that is let go has been made void, so only its report still means anything.
void IncidentWatch::follow_last_words(const Condition& last_words, const HostMoment& now) {
  const auto& report = last_words.report;
  if (!report || report->contested != 0) return;
  follow_report(*report, now);
  if (static_cast<State>(report->status) == State::kSynced)
    last_synced_ = {next_dropout(*report), utc_of(report->time, *report, now)};
}

void IncidentWatch::follow_report(const GuestReport& report, const HostMoment& now) {
  std::uint64_t highest = 0;
  for (const Incident& incident : known_) {
    if (incident.key.boot == report.first_agent_id && incident.key.is_dropout)
      highest = std::max(highest, incident.key.number);
  }
  for (std::uint64_t age = std::min(report.dropouts, report.history.recent.size()); age-- > 0;) {
    const std::uint64_t number = report.dropouts - age;
    const records::Dropout& dropout = report.history.numbered(number);
    note({.key = {report.first_agent_id, true, number},
          .cause = std::string(name(dropout.cause)),
          .began_utc = utc_of(dropout.began, report, now),
          .length = dropout.length == kUnbounded ? std::nullopt
                                                 : std::optional{std::max(dropout.length, Nanos::zero())},
          .missed = number > highest ? number - highest - 1 : 0});
    highest = std::max(highest, number);
  }
  if (report.wrong.count > 0) {
    note({{report.first_agent_id, false, report.wrong.count},
          std::string(kFoundWrong),
          utc_of(report.wrong.from, report, now),
          std::max(saturating_difference(report.wrong.until, report.wrong.from), Nanos::zero())});
  }
}

void IncidentWatch::presume_dropout(const Condition& condition, const GuestReport& report,
                                    const HostMoment& now) {
  if (condition.marked || condition.alarmed) {
    presume(next_dropout(report),
            name(condition.marked ? records::Cause::kMarker : records::Cause::kReferenceBroke),
            std::min(now.utc, utc_of(report.synced_until, report, now)));
  } else if (now.reference >= report.synced_until) {
    presume(next_dropout(report), kAgentSilent, utc_of(report.synced_until, report, now));
  }
}

// The guest is SYNCED, and its agent has ended all the dropouts that it knows of.
void IncidentWatch::end_what_is_open(const GuestReport& report, const HostMoment& now) {
  const Incident* const presumed = latest(next_dropout(report));
  // What came before a stop had ended by then, even if nobody saw when.
  bool before_a_stop = false;
  for (auto older = known_.rbegin(); older != known_.rend() && !before_a_stop; ++older) {
    Incident& incident = *older;
    before_a_stop = is_absence(incident.cause);
    if (incident.length) continue;
    if (&incident == presumed) {
      incident.cause = kWithdrawn;
      news_.push_back(incident);
    } else if (incident.key.boot != report.first_agent_id || incident.key.number > report.dropouts) {
      incident.length = length_until(incident, now.utc);
      news_.push_back(incident);
    }
  }
}

void IncidentWatch::presume(const Incident::Key& key, std::string_view cause, Nanos began_utc) {
  if (const Incident* known = latest(key); known == nullptr || known->length)
    note({key, std::string(cause), began_utc});
}

// What has ended is rewritten only to give a cause that an older daemon had no name for. If it is told
// differently in any other way, it is another incident with the same number.
void IncidentWatch::note(Incident incident) {
  Incident* const known = latest(incident.key);
  if (known != nullptr && (known->cause == incident.cause || known->cause == kRegionDeleted) &&
      known->length == incident.length)
    return;
  if (known != nullptr &&
      (!known->length || (known->cause == records::kUnseen && known->length == incident.length))) {
    if (is_absence(known->cause)) withdraw_what_it_cut_short(*known);
    incident.key = known->key;
    incident.missed = known->missed;
    *known = incident;
  } else {
    incident.key.repeat = known == nullptr ? 0 : known->key.repeat + 1;
    known_.push_back(incident);
  }
  news_.push_back(std::move(incident));
}

Incident* IncidentWatch::latest(Incident::Key key) {
  Incident* found = nullptr;
  for (Incident& incident : known_) {
    key.repeat = incident.key.repeat;
    if (incident.key == key) found = &incident;
  }
  return found;
}

std::vector<Incident> IncidentWatch::take_news() {
  std::erase_if(known_, [](const Incident& incident) { return incident.cause == kWithdrawn; });
  if (std::ssize(known_) > kRemembered) known_.erase(known_.begin(), known_.end() - kRemembered);
  return std::exchange(news_, {});
}

}  // namespace cotime::monitor
