#include "clock/reader.h"

#include <algorithm>

#include "clock/margin.h"
#include "clock/settling.h"

namespace cotime::clock {
namespace {

void distrust(Reading& reading) {
  reading.error = kUnbounded;
  reading.status = std::min(reading.status, Status::kHoldover);
}

cotime_reading to_c(const Reading& reading, const Terms& terms, std::uint32_t disruptions) {
  return {ns(reading.time), reading.error.count(), static_cast<std::int32_t>(reading.status), disruptions,
          terms.model.epoch};
}

// `then` is the stamp's own entry if that has been `kept`, and otherwise the one in force.
cotime_reading reading_of_stamp(const Stamp& stamp, const Entry& then, bool kept, std::uint32_t extra) {
  const Terms& terms = then.terms;
  const ClockModel& model = terms.model;
  if (!terms.is_set()) return to_c({}, terms, terms.disruptions + extra);
  Reading reading{stamp.host, kUnbounded, Status::kHoldover};
  bool disrupted = stamp.kind == Stamp::Kind::kDisrupted;
  if (stamp.kind == Stamp::Kind::kBounded && kept) {
    reading = reading_at(model, stamp.counter);
    disrupted = host_is_ahead(stamp.host, reading);
    if (disrupted || then.retracted != 0) distrust(reading);
  } else if (stamp.kind == Stamp::Kind::kBounded) {
    reading.time = host_time(static_cast<std::int64_t>(model.target.at(stamp.counter)));
  }
  cotime_reading result = to_c(reading, terms, terms.disruptions + extra + (disrupted ? 1 : 0));
  if (stamp.kind != Stamp::Kind::kBounded) result.epoch = std::bit_cast<std::uint64_t>(stamp.counter);
  return result;
}

}  // namespace

Entry Reader::entry() const noexcept {
  for (;;) {
    const Pair& pair = tracker_.pair();
    Entry entry = pair.page.entry();
    if (entry.is_blank()) entry = pair.salvage();
    if (&tracker_.pair() == &pair) return entry;
  }
}

void Reader::read_otherwise(cotime_reading& result) noexcept {
  if (const Pair& pair = tracker_.pair(); read_quickly(pair, pair.notes.counter, result)) return;
  const CarefulRead found = read_carefully();
  result = to_c(found.verdict.reading, found.entry.terms, found.disruptions);
}

void Reader::stamp_otherwise(cotime_stamp& result) noexcept {
  if (const Pair& pair = tracker_.pair(); stamp_quickly(pair, pair.notes.counter, result)) return;
  const CarefulRead found = read_carefully();
  const Reading& reading = found.verdict.reading;
  Stamp stamp{found.head, found.view.host.time, found.view.counter, Stamp::Kind::kBounded};
  if (reading.error == kUnbounded) {
    stamp.host = reading.time;
    stamp.counter = std::bit_cast<RawTime>(found.entry.terms.model.epoch);
    stamp.kind =
        found.verdict.disruption == Disruption::kNone ? Stamp::Kind::kUnbounded : Stamp::Kind::kDisrupted;
  }
  result = std::bit_cast<cotime_stamp>(stamp);
}

Outlook Reader::outlook() noexcept {
  const CarefulRead found = read_carefully();
  const bool synced = found.verdict.reading.status == Status::kSynced;
  return {to_c(found.verdict.reading, found.entry.terms, found.disruptions),
          synced ? synced_until(found.entry.terms.model) : HostTime{}, found.verdict.stands};
}

Reader::CarefulRead Reader::read_carefully() noexcept {
  CarefulRead found;
  // A try fails only if the writer, another thread or the clock itself has made progress.
  while (!try_read(found) || !stays_on_page(found) || !keep_order(found) || !count_disruptions(found)) {
  }
  // SYNCED also says that the read was quick.
  if (found.called_kernel && found.verdict.reading.status == Status::kSynced) distrust(found.verdict.reading);
  std::uint64_t& epoch = found.entry.terms.model.epoch;
  if (const std::uint64_t own = found.pair->notes.own_epoch;
      own != 0 && epoch == found.pair->notes.parted_from)
    epoch = own;
  return found;
}

bool Reader::try_read(CarefulRead& found) {
  found.pair = &tracker_.pair();
  const Pair& pair = *found.pair;
  const Page& page = pair.page;
  const Head head = found.head = page.head();
  Entry& entry = found.entry;
  page.load_into(head.generation(), entry);
  if (page.head() != head) return false;
  found.salvaged = entry.is_blank();
  if (found.salvaged) {
    found.copy_turn = pair.copy.turn;
    entry = pair.salvage();
  }
  // Before the counter: what another thread found speaks only for later values of it.
  const bool outwaited = outwaited_.load() == head.generation();
  // Another region's markers would say nothing of this entry.
  found.view = entry.files == pair.notes.files ? pair.look(entry.terms.markers.signal)
                                               : View{pair.notes.counter.now(), entry.terms.markers};
  const View& view = found.view;
  if (platform::after(static_cast<std::uint64_t>(ns(view.counter)), page).head() != head) return false;

  found.verdict = found.salvaged ? judge(entry.terms, view) : judge_at(page, head, entry.terms, view);
  // An agent of release 0.3.0 will go on from the model itself, with no stair.
  if (entry.claim == 0 && found.verdict.disruption == Disruption::kHostAhead)
    found.verdict.reading.time = time_at(entry.terms.model, view.counter);
  const auto unchanged = [&] { return page.head() == head; };
  if (head.settled() || found.salvaged || outwaited || found.verdict.stands) return unchanged();
  const Terms before = page.load(head.generation() - 1).terms;
  if (!unchanged()) return false;
  outwait(before, entry.terms, view, pair.notes.counter, unchanged);
  if (unchanged()) outwaited_.store(head.generation());
  return false;
}

// False if the read must start again, most often on a new page.
bool Reader::stays_on_page(CarefulRead& found) {
  const Pair& pair = *found.pair;
  Verdict& verdict = found.verdict;
  if (verdict.stands && verdict.disruption == Disruption::kMarker) {
    stood_ = verdict.reading.time - found.view.counter.time_since_epoch();
    stood_in_ = found.head.generation();
  }
  const Tracker::Liveness liveness = found.salvaged
                                         ? Tracker::Liveness::kLost
                                         : tracker_.liveness_of(pair, found.head, found.entry, found.view);
  if (liveness == Tracker::Liveness::kSound) return true;
  if (liveness == Tracker::Liveness::kDoubtful && verdict.reading.status == Status::kSynced) return true;
  found.called_kernel = true;
  // Under an agent of release 0.3.0, handles keep their epoch.
  const bool parts =
      found.entry.claim != 0 && !found.entry.is_stopped() && (run_on(found) || pair.region_was_cut());
  const auto leave = [&] {
    // An agent of release 0.3.0 may keep the epoch on a page that knows nothing of these readings.
    if (!found.head.moved() && verdict.reading.status != Status::kUnsynced) {
      wary_.store(true);
      high_water_.raise(found.entry.terms.model.epoch, verdict.reading.time);
    }
    // Threads that leave together agree on one count, so that it rises once.
    std::uint32_t none = 0;
    pair.notes.count_on_leaving.compare_exchange_strong(none, count_.load().reported + 1);
    const std::uint32_t count = pair.notes.count_on_leaving;
    for (Count seen = count_.load();
         seen.reported < count && !count_.compare_exchange_weak(seen, {seen.extra, count});) {
    }
  };
  if (tracker_.follow(pair, liveness, verdict.reading.time, leave)) return false;
  return liveness == Tracker::Liveness::kDoubtful || stay_behind(found, parts);
}

// The page is lost, and the handle cannot follow. It `parts` if it cannot know what the others read. False if
// the read must start again.
bool Reader::stay_behind(CarefulRead& found, bool parts) {
  const Pair& pair = *found.pair;
  Verdict& verdict = found.verdict;
  // Whatever this read gave now, the agent might stop the clock below it.
  const auto ending = [&] { return (pair.page.ending | pair.copy.ending) != 0 && pair.notes.own_epoch == 0; };
  const bool gave_up = (found.salvaged || found.head.moved()) && !wait_out(pair.notes.counter, ending);
  if (pair.page.head() != found.head || (found.salvaged && pair.copy.turn != found.copy_turn)) return false;
  // This handle's time now depends on what it happened to see, so it shares an epoch with no other.
  if (std::uint64_t none = 0; pair.notes.own_epoch == 0 && found.entry.terms.is_set() && (gave_up || parts)) {
    const std::uint64_t epoch = pair.notes.parted_from = found.entry.terms.model.epoch;
    const auto seed =
        static_cast<std::uint64_t>(ns(found.view.counter)) + reinterpret_cast<std::uintptr_t>(&pair);
    pair.notes.own_epoch.compare_exchange_strong(none, epoch + private_epoch(seed));
  }
  // It ends SYNCED before its time, which only a disruption may do.
  if (verdict.disruption == Disruption::kNone) verdict.disruption = Disruption::kAlarm;
  distrust(verdict.reading);
  return true;
}

// Lets the clock run on from a marker that no agent will take into account. False if there is no such marker.
bool Reader::run_on(CarefulRead& found) {
  const Pair& pair = *found.pair;
  Verdict& verdict = found.verdict;
  const Nanos counted = found.view.counter.time_since_epoch();
  if (verdict.stands && found.head.moved() && pair.page.ending == 0 && pair.page.head() == found.head) {
    // A later agent has flagged the page, and cannot see its region.
    const std::uint64_t marker = digest_of(found.view.markers, pair.notes.files_digest);
    verdict.reading.time = running_on_.raise(marker, verdict.reading.time - counted) + counted;
  } else if (pair.region_was_cut() && !found.view.markers.signal.present() &&
             stood_in_ == found.head.generation()) {
    verdict.reading.time = stood_.load() + counted;  // The cut has erased the marker, but not the jump.
  } else {
    return false;
  }
  verdict.stands = false;
  return true;
}

// Makes doubt last until the agent has published again, and lifts the reading to this handle's highest.
// False if another thread has merely read a little later, so that a fresh try will pass it.
bool Reader::keep_order(CarefulRead& found) {
  const Page& page = found.pair->page;
  Verdict& verdict = found.verdict;
  Reading& reading = verdict.reading;
  const ClockModel& model = found.entry.terms.model;
  if (reading.status == Status::kUnsynced) return true;
  const bool doubted = doubted_.load() == found.head.generation();
  if (verdict.disruption != Disruption::kNone && !doubted) doubted_.store(found.head.generation());
  if (verdict.disruption == Disruption::kNone && doubted) {
    verdict.disruption = Disruption::kHostAhead;
    distrust(reading);
  }
  const bool bounded = reading.error != kUnbounded;
  if (!wary_.load()) {
    if (bounded) return true;
    wary_.store(true);
  }
  const HostTime mark = high_water_.raise(model.epoch, reading.time);
  if (bounded && mark == reading.time) {
    wary_.store(false);
    if (doubted_.load() == page.head().generation()) wary_.store(true);
    return true;
  }
  if (bounded && (held_time(model, counter().now()) >= mark || page.head() != found.head)) return false;
  reading.time = mark;
  distrust(reading);
  return true;
}

// False if another thread has counted a disruption that came after this reading, which must not carry it.
bool Reader::count_disruptions(CarefulRead& found) {
  const Terms& terms = found.entry.terms;
  const bool disrupted = terms.is_set() && found.verdict.disruption != Disruption::kNone;
  const std::uint64_t digest = digest_of(found.view.markers, 0);
  const bool news =
      disrupted && counted_digest_.load() != digest && counted_digest_.exchange(digest) != digest;
  for (Count seen = count_.load();;) {
    Count next = seen;
    const std::uint32_t known = terms.disruptions + seen.extra;
    if (disrupted) {
      next.reported = std::max(known + 1, seen.reported + (news ? 1 : 0));
    } else if (known >= seen.reported) {
      next.reported = known;
    } else if (found.pair == &tracker_.pair() && found.pair->page.head() == found.head &&
               doubted_.load() != found.head.generation()) {
      next.extra += seen.reported - known;
    } else if (found.verdict.reading.error != kUnbounded) {
      return false;
    }
    const bool same = next.extra == seen.extra && next.reported == seen.reported;
    found.disruptions = next.reported;
    if (same || count_.compare_exchange_weak(seen, next)) return true;
  }
}

// Stamps in a row mostly share an entry, so it is fetched once for them.
void Reader::convert(std::span<const cotime_stamp> stamps, cotime_reading* readings) const noexcept {
  const std::uint32_t extra = count_.load(std::memory_order_relaxed).extra;
  for (auto next = stamps.begin(); next != stamps.end();) {
    const auto generation_of = [](const cotime_stamp& stamp) {
      return std::bit_cast<Stamp>(stamp).head.generation();
    };
    const std::uint64_t generation = generation_of(*next);
    const Page& page = tracker_.pair().page;
    Entry then = page.load(generation);
    const bool kept = page.holds(generation) && !then.is_blank();
    if (!kept) then = entry();
    for (; next != stamps.end() && generation_of(*next) == generation; ++next)
      *readings++ = reading_of_stamp(std::bit_cast<Stamp>(*next), then, kept, extra);
  }
}

}  // namespace cotime::clock
