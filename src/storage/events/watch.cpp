#include "storage/events/watch.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "clock/page/epoch.h"
#include "protocol/records/dating.h"
#include "protocol/records/marking.h"

namespace cotime::events {
namespace {

using monitor::State;
using records::GuestReport;

// What the report's clock reads at that look. If that cannot be told, as of a clock that has yet to reach the
// host's timescale, the report is taken as new. Its dates are then put right when the dropout ends.
HostTime present_by(const GuestReport& report, const GuestSnapshot& snapshot) {
  if (clock::names_timescale(report.epoch, snapshot.now.timescale))
    return snapshot.now.reference.value_or(report.time);
  const bool was_right = report.error != kUnbounded || static_cast<State>(report.status) == State::kSynced;
  return was_right ? snapshot.on_reports_timescale.value_or(report.time) : report.time;
}

Nanos utc_of(HostTime time, HostTime present, const GuestSnapshot& snapshot) {
  const Nanos age = monitor::saturating_difference(present, time);
  return snapshot.now.utc - std::max(age, Nanos::zero());  // Nothing begins after it is seen.
}

Nanos utc_of(HostTime time, const GuestReport& report, const GuestSnapshot& snapshot) {
  return utc_of(time, present_by(report, snapshot), snapshot);
}

// What the timescale of the report's dates reads at that look. A clock that has come from another host may
// have stood still for any time, so it cannot say.
std::optional<HostTime> present_of_dates(const GuestReport& report, const GuestSnapshot& snapshot) {
  if (snapshot.has_loose_dates) return std::nullopt;
  return clock::names_timescale(report.epoch, snapshot.now.timescale) ? present_by(report, snapshot)
                                                                      : snapshot.on_reports_timescale;
}

Incident::Key next_dropout(const GuestReport& report) {
  return {report.first_agent_id, true, report.dropouts + 1};
}

// The earliest that the report shows, and no sooner than the record can call good.
std::optional<Nanos> first_synced(const GuestReport& report, const GuestSnapshot& snapshot) {
  const std::uint64_t kept = report.history.recent.size();
  const records::Dropout& oldest = report.history.numbered(report.dropouts < kept ? 0 : report.dropouts + 1);
  if (oldest.length == kUnbounded) return std::nullopt;
  const Int128 time = Int128{ns(oldest.began)} + (report.dropouts < kept ? oldest.length.count() : 0);
  return utc_of(HostTime{clamped(time + 2 * kDatingError.count())}, report, snapshot);
}

// An agent that has never known UTC has nothing to wait for.
bool are_loose(const records::Dating& dating, const GuestReport& report) {
  return static_cast<State>(report.status) != State::kSynced && dating.utc.timescale != 0 &&
         (dating.moved_since_utc != Nanos{} || !clock::names_timescale(report.epoch, dating.utc.timescale));
}

// Nobody can tell which of two guests a contested one speaks for.
const GuestReport* report_in(const GuestSnapshot& snapshot) {
  const auto& report = snapshot.condition.report;
  return report && report->contested == 0 ? &*report : nullptr;
}

}  // namespace

GuestSnapshot GuestSnapshot::at(const transport::GuestRegion& region) {
  const records::ServedReference reference(region.host_status);
  return at(region, Moment::now([&] { return reference.now(); }));
}

GuestSnapshot GuestSnapshot::at(const transport::GuestRegion& region, const Moment& now) {
  const auto dating = region.dating.read();  // First, since it is written first.
  GuestSnapshot snapshot{monitor::condition_of(region, false, now.reference), now,
                         region.host_status.signal().voided()};
  if (const auto& report = snapshot.condition.report; report && dating)
    snapshot.has_loose_dates = are_loose(std::bit_cast<records::Dating>(*dating), *report);
  return snapshot;
}

Reason GuestSnapshot::presumed() const {
  if (is_void || !condition.report || static_cast<State>(condition.report->status) != State::kSynced)
    return Reason::kNone;
  if (condition.marked || condition.alarmed)
    return static_cast<Reason>(condition.marked ? records::Cause::kMarker : records::Cause::kReferenceBroke);
  return now.reference >= condition.report->synced_until ? Reason::kAgentSilent : Reason::kNone;
}

bool GuestSnapshot::was_synced_elsewhere() const {
  return condition.report && static_cast<State>(condition.report->status) == State::kSynced &&
         now.reference && !clock::names_timescale(condition.report->epoch, now.timescale) &&
         !on_reports_timescale;
}

GuestSample GuestSnapshot::sample(bool region_is_deleted) const {
  if (!condition.report) return {};
  const bool is_lost = region_is_deleted && condition.alarmed;
  GuestSample sample = GuestSample::of(*condition.report, now,
                                       is_lost ? static_cast<Reason>(records::Cause::kLostPage) : presumed());
  if (has_loose_dates) sample.account.reset();
  return sample;
}

nlohmann::json describe(const Fact& fact) {
  nlohmann::json entry{{"kind", fact.kind}, {"incident", describe(fact.incident)}};
  if (fact.kind == Fact::Kind::kSynced) entry["outside_since_ns"] = fact.outside_since.count();
  if (fact.first_synced) entry["first_synced_ns"] = fact.first_synced->count();
  return entry;
}

Fact not_on_the_host(Nanos utc) {
  // Its boot is not known, so the date stands for that.
  return {Fact::Kind::kFoundGone,
          {{static_cast<std::uint64_t>(utc.count())}, std::string(kGuestMissing), utc}};
}

std::optional<Fact> fact_in(const nlohmann::json& entry) try {
  auto incident = incident_in(entry.at("incident").dump());
  if (!incident) return std::nullopt;
  incident->logged_utc = Nanos{entry.at("logged_utc_ns").get<std::int64_t>()};
  const auto kind = entry.at("kind").get<Fact::Kind>();
  const Nanos outside_since{entry.value("outside_since_ns", Nanos::min().count())};
  Fact fact{kind, std::move(*incident), outside_since};
  if (entry.contains("first_synced_ns"))
    fact.first_synced = Nanos{entry.at("first_synced_ns").get<std::int64_t>()};
  return fact;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

std::vector<Fact> Watch::observe(const GuestSnapshot& snapshot) {
  // A region that stays blank has lost its guest. One snapshot alone may come just after a cut, or just
  // before a running agent's first report in its next region.
  const bool was_blank = std::exchange(is_blank_, snapshot.condition.state == State::kAbsent);
  if (was_blank && is_blank_ && last_synced_) {
    if (!has_had_a_report_) return found_gone(snapshot.now.utc, kGuestStopped);
    lose_report(kRegionDeleted);  // It was cut short, and lengthened again.
    return take_news();
  }
  has_had_a_report_ |= !is_blank_;
  const GuestReport* const report = report_in(snapshot);
  if (report == nullptr) return {};
  if (last_synced_ && last_synced_->next.boot != report->first_agent_id)
    lose_report(kGuestRebooted,
                first_synced(*report, snapshot).value_or(snapshot.now.utc) - 2 * kDatingError);
  gap_ended_.reset();
  const bool was_synced = std::exchange(last_synced_, std::nullopt).has_value();

  copy(*report, snapshot);
  // The agent needs another round to take a step of the reference out of a wrong stretch's date.
  if (was_synced && report->error == kUnbounded &&
      report->history.numbered(report->dropouts).cause == records::Cause::kReferenceBroke)
    std::erase_if(facts_, [](const Fact& fact) { return !fact.incident.key.is_dropout; });
  const Incident::Key next = next_dropout(*report);
  if (snapshot.condition.may_be_synced()) {
    const std::optional<Nanos> since = first_synced(*report, snapshot);
    facts_.push_back({Fact::Kind::kSynced, {next, "bound_proved", snapshot.now.utc}, outside_since_, since});
    outside_since_ = Nanos::max();
    last_synced_ = {next, utc_of(report->time, *report, snapshot)};
  } else if (const Reason reason = snapshot.presumed(); reason != Reason::kNone) {
    facts_.push_back({Fact::Kind::kPresumed,
                      {next, std::string(name(reason)), utc_of(report->synced_until, *report, snapshot)}});
  }
  for (const Fact& fact : facts_) {
    if (!last_synced_ && fact.incident.is_open())
      outside_since_ = std::min(outside_since_, fact.incident.began_utc);
  }
  return take_news();
}

// The agent cannot tell a lost region from a lost page.
std::vector<Fact> Watch::observe_deleted(const GuestSnapshot& snapshot) {
  const GuestReport* const report = report_in(snapshot);
  if (report == nullptr) {
    lose_report(kRegionDeleted);
    return take_news();
  }
  const auto blame = [&](const Incident::Key& key, HostTime began) {
    facts_.push_back(
        {Fact::Kind::kTold, {key, std::string(kRegionDeleted), utc_of(began, *report, snapshot)}});
  };
  if (const records::Dropout& last = report->history.numbered(report->dropouts);
      report->dropouts > 0 && last.length == kUnbounded) {
    blame({report->first_agent_id, true, report->dropouts}, last.began);
  } else if (static_cast<State>(report->status) == State::kSynced && !snapshot.condition.may_be_synced()) {
    blame(next_dropout(*report), report->synced_until);
  }
  return observe(snapshot);
}

std::vector<Fact> Watch::region_replaced(const GuestSnapshot& last_words) {
  has_had_a_report_ = false;
  copy_last_words(last_words);
  return take_news();
}

std::vector<Fact> Watch::region_gone(const GuestSnapshot& last_words) {
  copy_last_words(last_words);
  end_synced(kGuestStopped, last_words.now.utc);
  facts_.push_back({Fact::Kind::kLeft, {{}, std::string(kGuestStopped), last_words.now.utc}});
  return take_news();
}

std::vector<Fact> Watch::found_gone(Nanos utc, std::string_view cause) {
  end_synced(cause);
  facts_.push_back({Fact::Kind::kFoundGone, {{}, std::string(cause), utc}});
  return take_news();
}

void Watch::log_has_changed() { last_facts_.clear(); }

void Watch::note_gap(Nanos utc) {
  gap_ended_ = utc;
  outside_since_ = Nanos::max();
}

// A region that is let go has been made void, so only its report still means anything.
void Watch::copy_last_words(const GuestSnapshot& last_words) {
  const GuestReport* const report = report_in(last_words);
  if (report == nullptr) return;
  gap_ended_.reset();
  copy(*report, last_words);
  if (static_cast<State>(report->status) == State::kSynced)
    last_synced_ = {next_dropout(*report), utc_of(report->time, *report, last_words)};
}

// What has ended keeps its first date for good, so it is copied only if that date is known.
void Watch::copy(const GuestReport& report, const GuestSnapshot& snapshot) {
  const std::optional<HostTime> present = present_of_dates(report, snapshot);
  for (std::uint64_t age = std::min(report.dropouts, report.history.recent.size()); age-- > 0;) {
    const records::Dropout& dropout = report.history.numbered(report.dropouts - age);
    Incident incident{{report.first_agent_id, true, report.dropouts - age},
                      std::string(name(dropout.cause)),
                      utc_of(dropout.began, report, snapshot)};
    if (dropout.length != kUnbounded) {
      if (!present) continue;
      incident.began_utc = utc_of(dropout.began, *present, snapshot);
      incident.length = std::max(dropout.length, Nanos::zero());
    }
    facts_.push_back({Fact::Kind::kTold, std::move(incident)});
  }
  if (const records::WrongStretches& wrong = report.wrong; wrong.count > 0 && present) {
    facts_.push_back({Fact::Kind::kTold,
                      {{report.first_agent_id, false, wrong.count},
                       std::string(kWrongCause),
                       utc_of(wrong.from, *present, snapshot),
                       std::max(monitor::saturating_difference(wrong.until, wrong.from), Nanos::zero())}});
  }
}

void Watch::end_synced(std::string_view cause, std::optional<Nanos> utc) {
  const auto last = std::exchange(last_synced_, std::nullopt);
  if (!last) return;
  outside_since_ = last->utc;
  facts_.push_back({Fact::Kind::kPresumed, {last->next, std::string(cause), utc.value_or(last->utc)}});
}

// The guest left SYNCED some time after the last snapshot, and `latest` at the latest. After a gap the line
// claims only that much, and the time before it stays unknown.
void Watch::lose_report(std::string_view cause, Nanos latest) {
  if (!gap_ended_) return end_synced(cause);
  end_synced(cause, std::min(latest, *gap_ended_));
  outside_since_ = Nanos::max();
}

std::vector<Fact> Watch::take_news() {
  const auto gist = [](const Fact& fact) {
    return std::tie(fact.kind, fact.incident.key, fact.incident.cause, fact.incident.length);
  };
  std::vector<Fact> news;
  for (const Fact& fact : facts_) {
    if (std::ranges::find(last_facts_, gist(fact), gist) == last_facts_.end()) news.push_back(fact);
  }
  std::swap(facts_, last_facts_);
  facts_.clear();
  return news;
}

}  // namespace cotime::events
