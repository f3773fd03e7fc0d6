#include <algorithm>
#include <map>
#include <utility>

#include "events/files.h"
#include "events/history.h"
#include "events/incident.h"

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

Int128 age_of(const json& event) {
  constexpr Nanos kUsualAge = std::chrono::seconds{1};  // Releases up to 0.5.0 did not note it.
  return number_in(event, "age_ns").value_or(kUsualAge.count());
}

// A line is written after its round, and may tell of what began long before that round.
Nanos start_of(const json& event, Int128 logged) {
  const auto began = number_in(event, "began_ns");
  const Int128 lead = began ? number_in(event, "time_ns").value_or(*began) - *began
                            : number_in(event, "length_ns").value_or(0);
  return clamped(std::min(logged - age_of(event) - lead, logged));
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

// The time of which each line speaks. One that leaves the guest outside SYNCED speaks until the next SYNCED,
// and one that tells of lost lines speaks for all the time since the line before it.
std::vector<Period> periods_of(const std::vector<json>& events, std::map<std::string, Claims>& claims) {
  struct Thread {
    Nanos last_logged = Nanos::min();
    Nanos last_round{};
    std::vector<std::size_t> open;
    std::string cause{name(Reason::kNotYetSynced)};
  };
  std::map<std::string, Thread> guests;
  std::vector<Period> periods(events.size());
  for (std::size_t i = 0; i < events.size(); ++i) {
    const json& event = events[i];
    const auto date = number_in(event, "logged_utc_ns");
    if (!date) continue;
    const Period own{start_of(event, *date), clamped(*date)};
    Thread& guest = guests[text_in(event, "guest")];
    Claims& its_claims = claims[text_in(event, "guest")];
    const Nanos last_logged = std::exchange(guest.last_logged, own.until);
    const Nanos round = clamped(*date - age_of(event));  // At the earliest.
    const bool synced = text_in(event, "to") == "SYNCED";

    periods[i].since = event.contains("lost") ? std::min(own.since, last_logged) : own.since;
    if (event.contains("lost")) {
      its_claims.push_back({{periods[i].since, own.until}, Claim::Rank::kLost, "lines_lost"});
    } else if (!guest.open.empty()) {
      its_claims.push_back({{guest.last_round, round}, Claim::Rank::kLogged, guest.cause});
      its_claims.push_back({{round, own.until}, Claim::Rank::kExplained, guest.cause});
    }
    if (const std::string cause = text_in(event, "cause"); cause == kWrongCause) {
      const Int128 end = own.since.count() + number_in(event, "length_ns").value_or(0);
      const Claim::Rank rank = rank_of_wrong_line(its_claims, {round, own.until});
      its_claims.push_back({{own.since, clamped(std::min(end, *date))}, rank, cause});
    } else if (!synced) {
      if (event.contains("began_ns")) guest.cause = cause;
      its_claims.push_back({{own.since, round}, Claim::Rank::kLogged, guest.cause});
    }

    guest.last_round = round;
    guest.open.push_back(i);
    if (!synced) continue;
    guest.cause = Thread{}.cause;
    // Releases up to 0.4.0 named no guest.
    for (Thread* const ended : {&guest, &guests[""]}) {
      for (const std::size_t line : std::exchange(ended->open, {})) periods[line].until = own.until;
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
    history.claims[guest] = await_record(record_file(state, guest), question);

  std::vector<json> events = read_events(state);
  if (std::ranges::any_of(events, [](const json& line) { return line.contains("began_utc_ns"); }))
    throw std::runtime_error(state.string() + " has one of the daemon's logs; name its state folder");
  if (name)
    std::erase_if(events, [&](const json& event) { return event.value("guest", json(*name)) != *name; });
  note_lost_events(events);
  const std::vector<Period> periods = periods_of(events, history.claims);
  std::erase_if(history.claims, [&](const auto& guest) {
    return name ? guest.first != name : !was_around(guest.second, question.period);
  });
  for (std::size_t i = 0; i < events.size(); ++i) {
    if (periods[i].overlaps(question.period)) history.events.push_back(std::move(events[i]));
  }
  return history;
}

}  // namespace cotime::events
