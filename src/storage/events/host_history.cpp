#include <algorithm>
#include <atomic>
#include <future>
#include <iterator>
#include <set>
#include <span>

#include "clock/page/epoch.h"
#include "common/platform/file_facts.h"
#include "protocol/regions/predecessors.h"
#include "protocol/regions/regions.h"
#include "storage/events/files.h"
#include "storage/events/guest_count.h"
#include "storage/events/handover.h"
#include "storage/events/history.h"
#include "storage/events/ledger.h"

namespace cotime::events {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// The daemon logs once a second, and not at all while it is dead, which is the likeliest cause of a dropout.
GuestSnapshot snapshot_of(const fs::path& region) try {
  if (region.empty()) return {};
  const auto mapping = regions::map_region<transport::GuestRegion>(region, platform::Access::kRead);
  GuestSnapshot snapshot = GuestSnapshot::at(mapping.as<transport::GuestRegion>());
  if (const auto& report = snapshot.condition.report;
      report && !clock::names_timescale(report->epoch, snapshot.now.timescale))
    snapshot.on_reports_timescale =
        Handover(region.parent_path()).last_timescales().time_on(report->epoch, snapshot.now);
  return snapshot.now.reference && !snapshot.was_synced_elsewhere() ? snapshot : GuestSnapshot{};
} catch (const std::runtime_error&) {
  return {};  // It has no region that can be read, so its log is all there is.
}

// The daemon may have missed a short stay, and 0.8.0 could leave a stop open until the guest's next boot.
void end_at_return(Incident& stop, const Periods& proved) {
  const auto back = std::ranges::upper_bound(proved, stop.began_utc, {}, &Period::since);
  if (back == proved.end() || !stop.length) return;
  stop.length = std::min(*stop.length, clamped(Int128{back->since.count()} - stop.began_utc.count()));
}

// A guest that has been reverted dates that from its snapshot, and so across the time that it has undone.
void trim_to_record(std::vector<Incident>& incidents, const Periods& proved) {
  Nanos reached = Nanos::min();
  for (Incident& one : incidents) {
    if (is_absence(one.cause)) end_at_return(one, proved);
    if (!one.key.is_dropout || is_absence(one.cause) || (!one.length && !one.is_open())) continue;
    const Nanos end =
        one.length ? clamped(Int128{one.began_utc.count()} + one.length->count()) : one.logged_utc;
    const Nanos earlier = one.length ? std::exchange(reached, end) : reached;
    const auto proof = last_proof_in(proved, {one.began_utc, end});
    if (!proof || *proof > end - 10 * kDatingError) continue;
    one.began_utc = earlier < end ? std::max(earlier, *proof) : *proof;
    if (one.length) one.length = end - one.began_utc;
  }
}

std::vector<Incident> incidents_of(const fs::path& log, const fs::path& region, std::size_t last, Nanos since,
                                   const Periods& proved) {
  std::vector<Incident> lines = read_incidents(log, last, since);
  const GuestSnapshot snapshot = snapshot_of(region);
  std::vector<Fact> facts = Watch().observe(snapshot);
  for (Fact& fact : facts) {
    fact.incident.logged_utc = snapshot.now.utc;
    // The daemon has watched the guest up to a boot that it has yet to log.
    if (fact.first_synced > snapshot.now.utc - 2 * kPollPeriod) fact.outside_since = Nanos::min();
  }
  if (!facts.empty()) std::ranges::move(lines_for(facts, lines, proved), std::back_inserter(lines));
  std::vector<Incident> incidents = standing(lines);
  count_gaps(incidents);
  // A wrong stretch is measured by the wrong clock, so its length includes any leap.
  for (Incident& one : incidents) {
    if (!one.key.is_dropout && one.length && one.logged_utc >= one.began_utc)
      one.length = std::min(*one.length, clamped(Int128{one.logged_utc.count()} - one.began_utc.count()));
  }
  trim_to_record(incidents, proved);
  return incidents;
}

// The one before it in its own count, or else the last of another boot, is the latest that is known to be
// older.
Nanos earliest_start(std::span<const Incident> earlier, const Incident& incident) {
  if (incident.missed == 0) return incident.began_utc;
  for (std::size_t i = earlier.size(); i-- > 0;) {
    if (earlier[i].key.boot != incident.key.boot || earlier[i].key.is_dropout == incident.key.is_dropout)
      return std::min(earlier[i].began_utc, incident.began_utc);
  }
  return Nanos::min();
}

// The record's SYNCED stops short of a dropout by its own error.
Nanos widened(Nanos began) { return clamped(Int128{began.count()} - 2 * kDatingError.count()); }

// At the latest, as far as its own line says.
std::optional<Nanos> end_of(const Incident& incident) {
  if (!incident.length) return incident.ended_by;
  return clamped(Int128{incident.began_utc.count()} + incident.length->count());
}

// If the system clock stepped in it, it lies both after its start and before its end.
bool speaks_of(const Period& asked, const Incident& incident, const Period& own) {
  if (asked.overlaps({widened(own.since), own.until})) return true;
  return incident.length && incident.ended_by &&
         asked.overlaps(
             {clamped(Int128{incident.ended_by->count()} - incident.length->count()), *incident.ended_by});
}

// Whether one that is asked about follows a gap. What is missing may only lie further back than was read.
bool lists_a_gap(std::span<const Incident> incidents, const Question& question) {
  if (!question.names_a_period()) incidents = incidents.last(std::min(incidents.size(), question.last));
  return std::ranges::any_of(incidents, [&](const Incident& one) {
    return one.missed > 0 && end_of(one).value_or(Nanos::max()) >= question.period.since;
  });
}

// One whose end is unknown lasted at least until it was logged, and at most `until`.
void add_claims(Claims& claims, const Incident& incident, Nanos until) {
  const Nanos since = widened(incident.began_utc);
  if (is_absence(incident.cause) || !incident.length)
    claims.push_back({{since, until}, Claim::Rank::kExplained, incident.cause});
  if (is_absence(incident.cause)) {
    // The guest may have been there until it was found gone.
    if (!incident.length)
      claims.push_back({{since, incident.logged_utc}, Claim::Rank::kLost, incident.cause});
    return;
  }
  claims.push_back({{since, incident.length ? until : std::min(until, incident.logged_utc)},
                    incident.key.is_dropout ? Claim::Rank::kLogged : Claim::Rank::kLoggedWrong,
                    incident.cause});
}

// A record may have begun after its log, which then shows that the guest had been here.
Periods times_away(const std::vector<Stretch>& record, const std::vector<Incident>& incidents) {
  Periods away;
  for (const Stretch& stretch : record) {
    if (stretch.kind != Stretch::Kind::kAway) continue;
    const auto is_older = [&](const Incident& line) { return line.logged_utc < stretch.period.until; };
    if (stretch.period.since != Nanos::min() || std::ranges::none_of(incidents, is_older))
      away.push_back(stretch.period);
  }
  return merged(std::move(away));
}

// The time before the guest's files begin, but for what they date. They are in the order of their writing,
// whereas the earliest date may be that of a clock which was set back later.
Periods before_its_files(const std::vector<Stretch>& record, const std::vector<Incident>& incidents,
                         const Claims& claims, Nanos came) {
  const auto first =
      std::ranges::find_if(record, [](const Stretch& one) { return one.kind <= Stretch::Kind::kUnproved; });
  if (first != record.end()) {
    came = std::min(came, first->period.since);
  } else if (!incidents.empty()) {
    came = std::min(came, incidents.front().began_utc);
  }
  Periods dated{{came}};
  for (const Claim& claim : claims) {
    if (claim.rank > Claim::Rank::kLost) dated.push_back(claim.period);
  }
  return without({Period{}}, merged(std::move(dated)));
}

struct GuestHistory {
  std::vector<json> events;
  std::vector<json> after_gaps;  // Later events, which tell of lines that the period may lack.
  Claims claims;
  Periods stays;
  Periods away;
  Periods before_its_files;
  Periods before_counts;
  bool left_before_counts = false;  // Or may have, and no daemon noticed at the time.
};

void add_incidents(GuestHistory& history, const std::string& guest, const std::vector<Incident>& incidents,
                   const Question& question, bool has_left) {
  std::optional<Nanos> next_began;
  for (std::size_t i = incidents.size(); i-- > 0;) {
    const Incident& incident = incidents[i];
    const Period period{
        earliest_start(std::span(incidents).first(i), incident),
        end_of(incident).value_or(std::max(next_began.value_or(Nanos::max()), incident.began_utc))};
    add_claims(history.claims, incident, period.until);
    if (incident.missed > 0)
      history.claims.push_back({{period.since, incident.began_utc}, Claim::Rank::kLost, "lines_lost"});
    // The guest may have been found gone by a clock that was set back to before its stay.
    const bool is_disproved =
        is_absence(incident.cause) && incident.is_open() && not_good(history.claims, question.period).empty();
    const bool is_asked_about =
        !is_disproved && speaks_of(question.period, incident, {incident.began_utc, period.until});
    const Period gap = question.period.within({period.since, incident.began_utc});
    if (question.last > 0 && (is_asked_about || !not_good(history.claims, gap).empty())) {
      const bool needs_a_region = !is_absence(incident.cause) && incident.cause != kRegionDeleted;
      (is_asked_about ? history.events : history.after_gaps)
          .emplace_back(describe(incident))
          .update({{"guest", guest},
                   {"planned", is_planned(incident.cause)},
                   {"goes_on", incident.is_open() && !next_began && !(has_left && needs_a_region)}});
    }
    if (incident.key.is_dropout) next_began = incident.began_utc;
  }
  std::ranges::reverse(history.events);
}

GuestHistory history_of(const std::string& guest, const fs::path& log, const fs::path& region,
                        const Question& question) {
  const auto record = await_record(
      record_file(log), question, [&] { return snapshot_of(region).sample(); }, platform::birth_of(region));
  GuestHistory history{.claims = claims_of(record)};
  for (const Stretch& stretch : record) {
    if (stretch.kind <= Stretch::Kind::kUnproved && stretch.tag == 0)
      history.before_counts.push_back(stretch.period);
  }
  const Periods proved =
      proved_in_last_pass(question.names_a_period() ? record : read_record(record_file(log)));
  auto incidents = incidents_of(log, region, question.names_a_period() ? SIZE_MAX : question.last,
                                question.period.since, proved);
  if (lists_a_gap(incidents, question)) incidents = incidents_of(log, region, SIZE_MAX, Nanos::min(), proved);
  std::error_code no_access;
  const bool has_left =
      !region.empty() && fs::symlink_status(region, no_access).type() == fs::file_type::not_found;

  add_incidents(history, guest, incidents, question, has_left);
  const bool is_logged =
      !incidents.empty() && is_absence(incidents.back().cause) && incidents.back().key.number > 0;
  history.left_before_counts = (region.empty() || has_left) && !is_logged && !history.before_counts.empty() &&
                               std::ranges::none_of(record, [](const Stretch& one) {
                                 return one.kind == Stretch::Kind::kSynced && one.tag != 0;
                               });
  history.away = times_away(record, incidents);
  const bool is_here = !region.empty() && !has_left;
  history.before_its_files = before_its_files(record, incidents, history.claims,
                                              is_here ? platform::birth_of(region) : Nanos::max());
  history.stays = without(is_here ? Periods{Period{}} : stays_of(history.claims), history.away);
  return history;
}

// Nearly all the time goes into parsing, so every core takes a share.
void for_each_index(std::size_t count, const std::function<void(std::size_t)>& work) {
  constexpr std::size_t kLeastShare = 16;
  std::atomic<std::size_t> next = 0;
  const auto take_turns = [&] {
    for (std::size_t index = next++; index < count; index = next++) work(index);
  };
  std::vector<std::future<void>> others;
  while (others.size() + 1 < std::min<std::size_t>(std::thread::hardware_concurrency(), count / kLeastShare))
    others.push_back(std::async(take_turns));
  take_turns();
  for (auto& other : others) other.get();
}

// Release 0.6.0 logged no end for the guests of a host that lost power. All its records then break off.
void end_stays_at_a_break(std::vector<GuestHistory>& histories, const Periods& recorded) {
  constexpr Nanos kShortestBreak = 10 * kDatingError;
  for (GuestHistory& guest : histories) {
    if (!guest.left_before_counts) continue;
    Nanos seen = Nanos::min();
    for (const Claim& claim : guest.claims) {
      if (claim.rank > Claim::Rank::kLost) seen = std::max(seen, claim.period.until);
    }
    const auto last = std::ranges::adjacent_find(recorded, [&](const Period& one, const Period& next) {
      return next.since > seen && Int128{next.since.count()} - one.until.count() > kShortestBreak.count();
    });
    if (last != recorded.end()) guest.stays = without(guest.stays, {{last[1].since}});
  }
}

// The regions show by themselves that nobody has come or gone since the daemon last wrote.
std::vector<Stretch> await_guest_count(const fs::path& logs, const fs::path& regions,
                                       const Question& question) {
  if (regions.empty() || question.has_orphans || regions::may_have_lost_a_vm(regions))
    return await_record(guest_count_file(logs), question);
  return await_record(guest_count_file(logs), question, [&] {
    const Nanos now = utc_now();
    const std::size_t guests = regions::guest_names(regions).size();
    return count_sample_by_folder({unchanged_since(regions), now}, guests);
  });
}

}  // namespace

History host_history(const fs::path& logs, const fs::path& regions, const std::string& guest,
                     const Question& question) {
  const auto guest_count =
      guest.empty() ? await_guest_count(logs, regions, question) : std::vector<Stretch>{};
  std::vector<std::string> guests = logged_guests(logs);
  if (!regions.empty()) std::ranges::copy(regions::guest_names(regions), std::back_inserter(guests));
  std::set<std::string> seen;
  std::erase_if(guests, [&](const auto& name) {
    return (!guest.empty() && name != guest) || !seen.insert(name).second;
  });

  std::vector<GuestHistory> histories(guests.size());
  for_each_index(guests.size(), [&](std::size_t i) {
    histories[i] = history_of(guests[i], log_folder(logs, guests[i]),
                              regions.empty() ? "" : regions::guest_path(regions, guests[i]), question);
  });
  History all;
  std::vector<Periods> stays;
  Periods before_counts;
  for (const GuestHistory& history : histories)
    std::ranges::copy(merged(history.before_counts), std::back_inserter(before_counts));
  before_counts = merged(std::move(before_counts));
  end_stays_at_a_break(histories, before_counts);
  for (std::size_t i = 0; i < guests.size(); ++i) {
    GuestHistory& history = histories[i];
    // A guest brings its last dropouts along from its last host.
    if (guest.empty() && without({question.period}, history.away).empty()) {
      std::erase_if(history.events, [&](const json& event) {
        const Nanos began{event.at("began_utc_ns").get<std::int64_t>()};
        return !is_absence(event.at("cause").get<std::string>()) &&
               (began <= question.period.until || overlaps(history.away, {began, began}));
      });
    }
    std::ranges::move(history.events, std::back_inserter(all.events));
    // The guest count will show whether it was there then.
    history.stays = without(history.stays, without(history.before_its_files, before_counts));
    // The host is not asked about a guest that was away all the time, unless by its name.
    if (guest.empty() && !overlaps(history.stays, question.period)) continue;
    all.claims[guests[i]] = std::move(history.claims);
    stays.push_back(std::move(history.stays));
  }
  if (guest.empty() && question.names_a_period()) {
    all.unknown_guests = with_unknown_guests(guest_count, stays, before_counts, question.window());
    // A period with no start begins with the guest count.
    std::erase_if(all.unknown_guests, [&](const Period& gap) {
      return gap.since == Nanos::min() && gap.until < question.window().until;
    });
  }
  for (std::size_t i = 0; i < guests.size(); ++i) {
    if (all.claims.contains(guests[i]) || !all.unknown_guests.empty())
      std::ranges::move(histories[i].after_gaps, std::back_inserter(all.events));
  }
  std::ranges::stable_sort(all.events, {},
                           [](const json& event) { return event.at("began_utc_ns").get<std::int64_t>(); });
  return all;
}

History utc_history(const fs::path& logs, const Question& question) {
  return {history_of("", log_folder(logs, ""), "", question).events};
}

}  // namespace cotime::events
