#include "storage/events/ledger.h"

#include <algorithm>
#include <utility>

namespace cotime::events {
namespace {

Nanos length_until(const Incident& incident, Nanos utc) {
  return std::max(monitor::saturating_difference(HostTime{utc}, HostTime{incident.began_utc}), Nanos::zero());
}

// Two polls may date one moment so far apart, since the system clock is slewed between them.
constexpr Nanos kSlewed = std::chrono::milliseconds{100};

bool start_together(const Incident& one, const Incident& other) {
  return length_until(one, other.began_utc) + length_until(other, one.began_utc) < kSlewed;
}

// Whether that dropout is among those of a report whose next one would be `next`.
bool is_in_report(const Incident::Key& key, const Incident::Key& next) {
  return key.boot == next.boot && key.number < next.number &&
         next.number - key.number <= records::DropoutHistory{}.recent.size();
}

class Ledger {
 public:
  Ledger(std::vector<Incident> standing, const Periods& proved)
      : known_(std::move(standing)), proved_(proved) {
    if (known_.size() > kOpenToChange) known_.erase(known_.begin(), known_.end() - kOpenToChange);
  }

  std::vector<Incident> enter(const Fact& fact) {
    if (fact.kind == Fact::Kind::kSynced) {
      end_what_is_open(fact);
    } else if (fact.kind == Fact::Kind::kLeft || fact.kind == Fact::Kind::kFoundGone) {
      add_stop(fact.incident, fact.kind == Fact::Kind::kLeft);
    } else if (fact.kind == Fact::Kind::kTold || is_news(fact.incident)) {
      note(fact.incident);
    }
    std::erase_if(known_, [](const Incident& incident) { return incident.cause == kWithdrawn; });
    return std::exchange(news_, {});
  }

 private:
  bool is_news(const Incident& presumed) {
    const Incident* const known = latest(presumed.key);
    return known == nullptr || (known->length && known->length <= length_until(*known, presumed.began_utc));
  }

  // What has ended is rewritten only to give a cause that an older daemon had no name for. If it is told
  // differently in any other way, it is another incident with the same number.
  void note(Incident incident) {
    Incident* const known = latest(incident.key);
    if (known == nullptr && has_been_passed(incident)) return;
    // A wrong stretch is measured by the wrong clock, and told anew when that is set back.
    if (known != nullptr && !incident.key.is_dropout && start_together(*known, incident)) return;
    if (known != nullptr && (known->cause == incident.cause || known->cause == kRegionDeleted) &&
        known->length == incident.length)
      return;
    if (known != nullptr && known->is_open() && !is_absence(known->cause) && undoes(incident, *known)) {
      known->length = length_until(*known, incident.logged_utc);
      news_.push_back(*known);
    }
    if (known != nullptr &&
        (!known->length || (known->cause == records::kUnseen && known->length == incident.length))) {
      if (is_absence(known->cause)) withdraw_what_it_cut_short(*known, incident);
      incident.key = known->key;
      *known = incident;
    } else {
      incident.key.repeat = known == nullptr ? 0 : known->key.repeat + 1;
      known_.push_back(incident);
    }
    news_.push_back(std::move(incident));
  }

  // The log is in order. It already has a later dropout if this one could not be dated when its guest came.
  [[nodiscard]] bool has_been_passed(const Incident& told) const {
    return told.key.is_dropout && told.length && std::ranges::any_of(known_, [&](const Incident& known) {
             return known.key.boot == told.key.boot && known.key.is_dropout &&
                    known.key.number > told.key.number &&
                    length_until(told, known.began_utc + kSlewed) >= told.length;
           });
  }

  // The guest is SYNCED, and its agent has ended all the dropouts that it knows of.
  void end_what_is_open(const Fact& synced) {
    const Incident::Key& next = synced.incident.key;
    const Incident* const presumed = latest(next);
    // What came before a stop had ended by then, even if nobody saw when.
    bool before_a_stop = false;
    for (auto older = known_.rbegin(); older != known_.rend() && !before_a_stop; ++older) {
      Incident& incident = *older;
      before_a_stop = is_absence(incident.cause);
      if (!incident.is_open()) continue;
      if (&incident == presumed) {
        incident.cause = kWithdrawn;
        news_.push_back(incident);
      } else if (!is_in_report(incident.key, next)) {
        end_untold(incident, synced, before_a_stop || incident.logged_utc >= synced.outside_since);
      }
    }
  }

  // No report will give this one's end. It `was_seen` to last until about now.
  void end_untold(Incident& incident, const Fact& synced, bool was_seen) {
    const Incident::Key& next = synced.incident.key;
    const bool has_rebooted = incident.key.boot != next.boot;
    // The report's oldest dropout may have begun on another host, so it does not end a stop on this one.
    const bool is_older = has_rebooted || (incident.key.number < next.number && !is_absence(incident.cause));
    const Nanos now = synced.incident.began_utc;
    const Nanos end = is_older && synced.first_synced > incident.began_utc ? *synced.first_synced : now;
    if (was_seen) {
      incident.length = length_until(incident, end);
    } else {
      incident.ended_by = end;
    }
    // Only the lost report could have told a long pause from a dead agent. No marker announces a boot.
    if (has_rebooted && end < now && incident.cause == name(records::Cause::kMarker) &&
        incident.length > records::kExplainedByMarker)
      incident.cause = kGuestRebooted;
    news_.push_back(incident);
  }

  // A guest that was SYNCED has had its stop presumed, unless that was lost. The stop then has its own key.
  void add_stop(Incident stop, bool ends_the_dropout) {
    const auto last =
        std::ranges::find_if(known_.rbegin(), known_.rend(), &Incident::Key::is_dropout, &Incident::key);
    if (last == known_.rend() || !last->is_open()) {
      if (stop.key.boot != 0 && latest(stop.key) == nullptr) note(std::move(stop));
      return;
    }
    if (is_absence(last->cause)) return;
    if (ends_the_dropout) {
      last->length = length_until(*last, stop.began_utc);
      news_.push_back(*last);
    }
    stop.key = last->key;
    ++stop.key.repeat;
    news_.push_back(known_.emplace_back(std::move(stop)));
  }

  // An earlier repeat that had ended before the stop belongs to another history of the guest, and stays.
  void withdraw_what_it_cut_short(const Incident& stop, const Incident& told) {
    Incident::Key key = stop.key;
    --key.repeat;
    const auto part = std::ranges::find(known_, key, &Incident::key);
    if (part == known_.end() || undoes(told, *part) ||
        (part->length && part->length != length_until(*part, stop.began_utc)))
      return;
    part->cause = kWithdrawn;
    news_.push_back(*part);
  }

  // A guest that is reverted to a snapshot knows nothing of the time since, in which it was SYNCED at first.
  [[nodiscard]] bool undoes(const Incident& told, const Incident& known) const {
    return is_planned(told.cause) && !is_planned(known.cause) &&
           last_proof_in(proved_, {told.began_utc, known.began_utc});
  }

  // Of any repeat.
  Incident* latest(Incident::Key key) {
    Incident* found = nullptr;
    for (Incident& incident : known_) {
      key.repeat = incident.key.repeat;
      if (incident.key == key) found = &incident;
    }
    return found;
  }

  std::vector<Incident> known_;  // Oldest first.
  const Periods& proved_;
  std::vector<Incident> news_;
};

}  // namespace

std::optional<Nanos> last_proof_in(const Periods& proved, const Period& period) {
  const auto after = std::ranges::upper_bound(proved, period.until, {}, &Period::until);
  if (after == proved.begin()) return std::nullopt;
  return Int128{after[-1].until.count()} - period.since.count() > kSlewed.count()
             ? std::optional{after[-1].until}
             : std::nullopt;
}

std::vector<Incident> lines_for(std::span<const Fact> facts, const std::vector<Incident>& lines,
                                const Periods& proved) {
  // A line has the date of its fact. So the last one shows how far an earlier attempt got.
  const Nanos last_logged = lines.empty() ? Nanos::min() : lines.back().logged_utc;
  const auto reached =
      std::ranges::find(facts, last_logged, [](const Fact& fact) { return fact.incident.logged_utc; });
  if (reached != facts.end()) facts = {reached, facts.end()};

  Ledger ledger(standing(lines), proved);
  std::vector<Incident> news;
  for (const Fact& fact : facts) {
    // One with no date may have been ended since.
    if (const Incident& told = fact.incident;
        told.logged_utc == Nanos{} && !told.length && told.began_utc < last_logged)
      continue;
    for (Incident& line : ledger.enter(fact))
      news.emplace_back(std::move(line)).logged_utc = fact.incident.logged_utc;
  }
  return news;
}

}  // namespace cotime::events
