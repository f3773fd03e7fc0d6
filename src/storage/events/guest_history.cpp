#include <algorithm>
#include <map>
#include <ranges>
#include <span>
#include <utility>

#include "storage/events/files.h"
#include "storage/events/history.h"
#include "storage/events/incident.h"

namespace cotime::events {
namespace {

using nlohmann::json;

// An event's `tally` counts the starts and ends of dropouts, and the wrong stretches, since the guest booted.
// So a gap shows what is missing, whichever agent lost it. This gives the event after each gap a `lost`.
void note_lost_events(std::vector<json>& events) {
  std::map<json, const json*> last_of_guest;  // Guests may share a log.
  bool after_untallied = false;
  for (json& event : events) {
    // An earlier release wrote no tally, and named no guest.
    if (!event.value("tally", json()).is_number_unsigned()) {
      last_of_guest.clear();
      after_untallied = true;
      continue;
    }
    const json* const previous = std::exchange(last_of_guest[event.value("guest", json())], &event);
    if (previous == nullptr && after_untallied) continue;
    const bool same_boot =
        previous != nullptr && previous->value("boot", json()) == event.value("boot", json());
    const std::uint64_t expected = (same_boot ? previous->at("tally").get<std::uint64_t>() : 0) +
                                   (event.contains("began_ns") || event.contains("length_ns") ? 1 : 0);
    if (const std::uint64_t tally = event.at("tally");
        tally > expected && event.value("lost", json(0)) < tally - expected)
      event["lost"] = tally - expected;
  }
}

// Empty if the line has no such number. Any number leaves room for sums.
std::optional<Int128> number_in(const json& event, const char* key) {
  const json value = event.value(key, json());
  return value.is_number_integer() ? std::optional{Int128{value.get<std::int64_t>()}} : std::nullopt;
}

std::string text_in(const json& event, const char* key) {
  const json text = event.value(key, json());
  return text.is_string() ? text.get<std::string>() : "";
}

// Releases up to 0.5.0 did not note a line's age, which was at most this.
constexpr Nanos kGreatestAge = std::chrono::seconds{1};

// Of the nearby lines of its epoch, the one that was logged soonest after its round shows how late this one
// was.
Int128 age_of(std::span<const json> events, std::size_t place) {
  const json& event = events[place];
  if (const auto age = number_in(event, "age_ns")) return *age;
  const auto lag_of = [](const json& line) {
    return number_in(line, "logged_utc_ns").value_or(0) - number_in(line, "time_ns").value_or(0);
  };
  constexpr std::size_t kNearby = 8;
  Int128 age = 0;
  for (const json& other :
       events | std::views::drop(place - std::min(place, kNearby)) | std::views::take(2 * kNearby)) {
    const Int128 later = lag_of(event) - lag_of(other);
    if (number_in(other, "epoch") == number_in(event, "epoch") && later <= kGreatestAge.count())
      age = std::max(age, later);
  }
  return age + kDatingError.count();
}

// A line may tell of what began long before its round.
Nanos start_of(const json& event, Nanos round) {
  const auto began = number_in(event, "began_ns");
  const Int128 lead = began ? number_in(event, "time_ns").value_or(*began) - *began
                            : number_in(event, "length_ns").value_or(0);
  return clamped(round.count() - std::max<Int128>(lead, 0));
}

// A clock that is held stands still, and so dates the start of its dropout too late. The record does not.
Nanos recorded_start(const Claims& claims, Nanos last_synced, Nanos start) {
  const auto dropout = std::ranges::find_if(claims, [&](const Claim& claim) {
    return claim.rank == Claim::Rank::kDropout && claim.period.since > last_synced &&
           claim.period.overlaps({start, start});
  });
  return dropout == claims.end() ? start : dropout->period.since;
}

// Such a line is dated by the wrong clock, which may have leapt. The record's own date is better.
Claim::Rank rank_of_wrong_line(const Claims& claims, const Period& found) {
  const bool is_recorded = std::ranges::any_of(claims, [&](const Claim& claim) {
    return claim.rank == Claim::Rank::kWrong && claim.period.overlaps(found);
  });
  return is_recorded ? Claim::Rank::kLogged : Claim::Rank::kLoggedWrong;
}

// A log that ends in a dropout says nothing of any later one.
void explain_until_synced(Claims& claims, Nanos since, const std::string& cause) {
  Nanos until = Nanos::max();
  for (const Claim& claim : claims) {
    if ((claim.rank == Claim::Rank::kSynced || claim.rank == Claim::Rank::kUnproved) &&
        claim.period.since > since)
      until = std::min(until, claim.period.since);
  }
  claims.push_back({{since, until}, Claim::Rank::kExplained, cause});
}

// A line for SYNCED is logged up to a second after its round, but the record has the date.
Nanos recorded_return(const Claims& claims, const Period& until_logged) {
  const auto synced = std::ranges::find_if(claims, [&](const Claim& claim) {
    return claim.rank == Claim::Rank::kSynced && claim.period.overlaps(until_logged);
  });
  return synced == claims.end() ? until_logged.until : std::max(until_logged.since, synced->period.since);
}

// One guest's lines so far.
struct Thread {
  Nanos last_logged = Nanos::min();
  Nanos last_round{};
  Nanos last_return = Nanos::min();  // To SYNCED.
  std::vector<std::size_t> open;
  std::string cause{name(Reason::kNotYetSynced)};
};

// `own` is the time from the start of what the line tells until it was logged.
void claim_by_line(Claims& claims, Thread& guest, const json& event, Nanos round, const Period& own) {
  const std::string cause = text_in(event, "cause");
  // No tally shows the loss of a boot's first lines.
  const bool skips_the_end = !guest.open.empty() && text_in(event, "from") == "SYNCED";
  if (event.contains("lost") || skips_the_end) {
    claims.push_back({{std::min(own.since, guest.last_logged), own.until}, Claim::Rank::kLost, "lines_lost"});
  } else if (!guest.open.empty()) {
    // An agent that died may have taken its line for SYNCED along.
    if (cause != "agent_started")
      claims.push_back({{guest.last_round, round}, Claim::Rank::kLogged, guest.cause});
    claims.push_back({{guest.last_round, own.until}, Claim::Rank::kExplained, guest.cause});
  }
  if (cause == kWrongCause) {
    const Nanos end = clamped(own.since.count() + number_in(event, "length_ns").value_or(0));
    claims.push_back(
        {{own.since, std::min(end, own.until)}, rank_of_wrong_line(claims, {round, own.until}), cause});
  } else if (text_in(event, "to") != "SYNCED" || (event.contains("length_ns") && !event.contains("lost"))) {
    if (event.contains("began_ns")) guest.cause = cause;
    claims.push_back({{own.since, round}, Claim::Rank::kLogged, guest.cause});
  }
}

// The time of which each line speaks. One that leaves the guest outside SYNCED speaks until the next SYNCED,
// and one that tells of lost lines speaks for the time since the line before it, if they may be `asked`
// about.
std::vector<Period> periods_of(const std::vector<json>& events, std::map<std::string, Claims>& claims,
                               const Period& asked) {
  std::map<std::string, Thread> guests;
  std::vector<Period> periods(events.size());
  for (std::size_t i = 0; i < events.size(); ++i) {
    const json& event = events[i];
    const auto date = number_in(event, "logged_utc_ns");
    if (!date) continue;
    Thread& guest = guests[text_in(event, "guest")];
    Claims& its_claims = claims[text_in(event, "guest")];
    const Nanos round = clamped(*date - std::max<Int128>(age_of(events, i), 0));  // At the earliest.
    Period own{start_of(event, round), clamped(*date)};
    if (event.contains("began_ns") && !event.contains("length_ns"))
      own.since = recorded_start(its_claims, guest.last_return, own.since);
    claim_by_line(its_claims, guest, event, round, own);
    const Nanos doubt = event.contains("age_ns") ? Nanos{} : kGreatestAge;
    periods[i].since = clamped(Int128{own.since.count()} - doubt.count());
    if (event.contains("lost") && !not_good(its_claims, asked.within({guest.last_logged, own.since})).empty())
      periods[i].since = std::min(periods[i].since, guest.last_logged);

    guest.last_logged = own.until;
    guest.last_round = round;
    guest.open.push_back(i);
    if (text_in(event, "to") != "SYNCED") continue;
    if (text_in(event, "cause") != "agent_started") guest.last_return = round;
    guest.cause = Thread{}.cause;
    const Nanos end = recorded_return(its_claims, {round, own.until});
    // Releases up to 0.4.0 named no guest.
    std::ranges::copy(std::exchange(guests[""].open, {}), std::back_inserter(guest.open));
    for (const std::size_t line : std::exchange(guest.open, {})) {
      // The system clock may have been set back since.
      const Nanos logged = clamped(number_in(events[line], "logged_utc_ns").value_or(0));
      periods[line].until = logged > own.until ? logged : std::max(end, periods[line].since);
    }
  }
  for (const auto& [name, guest] : guests) {
    if (!guest.open.empty()) explain_until_synced(claims[name], guest.last_round, guest.cause);
  }
  return periods;
}

}  // namespace

History guest_history(const std::filesystem::path& state, const std::optional<std::string>& name,
                      const Question& question) {
  History history;
  for (const std::string& guest : name ? std::vector{*name} : recorded_guests(state))
    history.claims[guest] = claims_of(await_record(record_file(state, guest), question));

  std::vector<json> events = read_events(state);
  if (std::ranges::any_of(events, [](const json& line) { return line.contains("began_utc_ns"); }))
    throw std::runtime_error(state.string() + " has one of the daemon's logs; name its state folder");
  if (name)
    std::erase_if(events, [&](const json& event) { return event.value("guest", json(*name)) != *name; });
  note_lost_events(events);
  const std::vector<Period> periods = periods_of(events, history.claims, question.period);
  std::erase_if(history.claims, [&](const auto& guest) {
    return name ? guest.first != name : !overlaps(stays_of(guest.second), question.period);
  });
  for (std::size_t i = 0; i < events.size(); ++i) {
    if (periods[i].overlaps(question.period)) history.events.push_back(std::move(events[i]));
  }
  return history;
}

}  // namespace cotime::events
