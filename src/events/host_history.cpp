#include <algorithm>
#include <atomic>
#include <future>
#include <iterator>
#include <set>
#include <span>

#include "events/files.h"
#include "events/history.h"
#include "events/ledger.h"
#include "regions/regions.h"

namespace cotime::events {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

// The daemon logs once a second, and not at all while it is dead, which is the likeliest cause of a dropout.
Look look_into(const fs::path& region) try {
  if (region.empty()) return {};
  const auto mapping = regions::map_region<transport::GuestRegion>(region, platform::Access::kRead);
  const Look look = Look::at(mapping.as<transport::GuestRegion>());
  return look.now.reference ? look : Look{};
} catch (const std::runtime_error&) {
  return {};  // It has no region that can be read, so its log is all there is.
}

std::vector<Incident> incidents_of(const fs::path& log, const fs::path& region, std::size_t last,
                                   Nanos since) {
  std::vector<Incident> lines = read_incidents(log, last, since);
  const Look look = look_into(region);
  std::vector<Fact> facts = Watch().observe(look);
  for (Fact& fact : facts) fact.incident.logged_utc = look.now.utc;
  if (!facts.empty()) std::ranges::move(lines_for(facts, lines), std::back_inserter(lines));
  std::vector<Incident> incidents = standing(lines);
  count_gaps(incidents);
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

// One whose end is unknown lasted at least until it was logged, and at most `until`.
void add_claims(Claims& claims, const Incident& incident, Nanos until) {
  // The record's SYNCED stops short of a dropout by its own error.
  const Nanos since = clamped(Int128{incident.began_utc.count()} - 2 * kDatingError.count());
  if (is_absence(incident.cause) || !incident.length)
    claims.push_back({{since, until}, Claim::Rank::kExplained, incident.cause});
  if (is_absence(incident.cause)) return;
  // A wrong stretch is measured by the wrong clock, so its length includes any leap.
  const bool is_timed = incident.length && (incident.key.is_dropout || incident.logged_utc < since);
  claims.push_back({{since, is_timed ? until : std::min(until, incident.logged_utc)},
                    incident.key.is_dropout ? Claim::Rank::kLogged : Claim::Rank::kLoggedWrong,
                    incident.cause});
}

History history_of(const std::string& guest, const fs::path& log, const fs::path& region, bool is_named,
                   const Question& question) {
  Claims claims = await_record(record_file(log), question, [&] { return look_into(region).sighting(); });
  auto incidents =
      incidents_of(log, region, question.names_a_period() ? SIZE_MAX : question.last, question.period.since);
  // Wrong stretches are rare, so the one before may lie further back than was read.
  if (std::ranges::any_of(incidents,
                          [](const Incident& one) { return !one.key.is_dropout && one.missed > 0; }))
    incidents = incidents_of(log, region, SIZE_MAX, Nanos::min());
  std::error_code no_access;
  const bool has_left =
      !region.empty() && fs::symlink_status(region, no_access).type() == fs::file_type::not_found;

  History history;
  std::optional<Nanos> next_began;
  for (std::size_t i = incidents.size(); i-- > 0;) {
    const Incident& incident = incidents[i];
    const Period period{earliest_start(std::span(incidents).first(i), incident),
                        incident.length
                            ? clamped(Int128{incident.began_utc.count()} + incident.length->count())
                            : std::max(next_began.value_or(Nanos::max()), incident.began_utc)};
    add_claims(claims, incident, period.until);
    if (incident.missed > 0)
      claims.push_back({{period.since, incident.began_utc}, Claim::Rank::kLost, "lines_lost"});
    if (question.last > 0 && period.overlaps(question.period)) {
      const bool needs_a_region = !is_absence(incident.cause) && incident.cause != kRegionDeleted;
      history.events.emplace_back(describe(incident))
          .update({{"guest", guest},
                   {"planned", is_planned(incident.cause)},
                   {"goes_on", !incident.length && !next_began && !(has_left && needs_a_region)}});
    }
    if (incident.key.is_dropout) next_began = incident.began_utc;
  }
  std::ranges::reverse(history.events);
  // The host is not asked about a guest that was away all the time, unless by its name.
  if (is_named || (!region.empty() && !has_left) || was_around(claims, question.period, has_left))
    history.claims[guest] = std::move(claims);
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

}  // namespace

History host_history(const fs::path& logs, const fs::path& regions, const std::string& guest,
                     const Question& question) {
  std::vector<std::string> guests = logged_guests(logs);
  if (!regions.empty()) std::ranges::copy(regions::guest_names(regions), std::back_inserter(guests));
  std::set<std::string> seen;
  std::erase_if(guests, [&](const auto& name) {
    return (!guest.empty() && name != guest) || !seen.insert(name).second;
  });

  std::vector<History> histories(guests.size());
  for_each_index(guests.size(), [&](std::size_t i) {
    histories[i] =
        history_of(guests[i], log_folder(logs, guests[i]),
                   regions.empty() ? "" : regions::guest_path(regions, guests[i]), !guest.empty(), question);
  });
  History all;
  for (History& history : histories) {
    std::ranges::move(history.events, std::back_inserter(all.events));
    all.claims.merge(history.claims);
  }
  std::ranges::stable_sort(all.events, {},
                           [](const json& event) { return event.at("began_utc_ns").get<std::int64_t>(); });
  return all;
}

History utc_history(const fs::path& logs, const Question& question) {
  return {history_of("", log_folder(logs, ""), "", false, question).events};
}

}  // namespace cotime::events
