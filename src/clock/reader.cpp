#include "clock/reader.h"

#include <algorithm>

#include "clock/epoch.h"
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

// For stamps whose epoch is forgotten. Those of one generation are in order, so they may share one.
std::uint64_t private_epoch_of(std::uint64_t generation) {
  return kPrivateEpochs | (generation * 0x9E37'79B9'7F4A'7C15U) >> 16U;
}

// All that a stamp tells of its epoch with no page.
std::uint64_t epoch_by_itself(const Stamp& stamp) {
  return stamp.kind == Stamp::Kind::kBounded ? private_epoch_of(stamp.head.generation())
                                             : std::bit_cast<std::uint64_t>(stamp.counter);
}

// `then` is the stamp's own entry if that has been `kept`, and otherwise the one in force.
cotime_reading reading_of_stamp(const Stamp& stamp, const Entry& then, bool kept, std::uint32_t extra) {
  const Terms& terms = then.terms;
  const ClockModel& model = terms.model;
  if (!terms.is_set()) return to_c({}, terms, terms.disruptions + extra);
  Reading reading{stamp.time, kUnbounded, Status::kHoldover};
  bool disrupted = stamp.kind == Stamp::Kind::kDisrupted;
  if (stamp.kind == Stamp::Kind::kBounded && kept) {
    reading = reading_at(model, stamp.counter);
    disrupted = host_is_ahead(stamp.time, reading);
    if (disrupted) reading.time = stamp.time - reading.error;
    if (disrupted || then.retracted != 0) distrust(reading);
  }
  cotime_reading result = to_c(reading, terms, terms.disruptions + extra + (disrupted ? 1 : 0));
  if (stamp.kind != Stamp::Kind::kBounded) result.epoch = epoch_by_itself(stamp);
  return result;
}

// The handle has had to stay on a page whose region has gone to another. No agent flags its wrong entries.
bool is_forsaken(const Pair& pair) {
  if (pair.notes.own_epoch == 0) return false;
  const std::uint64_t claimed = pair.claim().page;
  return claimed != 0 && claimed != records::Claim::kCutShort && claimed != pair.notes.at_opening.claim;
}

// The clock has shown at least its model's first time.
HighWater::Mark first_mark(const Pair& pair) {
  const Terms& terms = pair.notes.at_opening.terms;
  return {pair.notes.consent_word, terms.is_set() ? terms.model.slew.time : HostTime::min()};
}

}  // namespace

Reader::Reader(const std::filesystem::path& page)
    : tracker_(page), high_water_(first_mark(tracker_.pair())) {}

Entry Reader::entry() const noexcept {
  for (;;) {
    const Pair& pair = tracker_.pair();
    Entry entry = pair.page.entry();
    if (!pair.vouches_for(pair.page.head(), entry)) entry = pair.salvage();
    if (&tracker_.pair() == &pair) return entry;
  }
}

void Reader::read_otherwise(cotime_reading& result) noexcept {
  if (const Pair& pair = tracker_.pair();
      read_quickly(pair, pair.notes.counter, result, [](Head, RawTime) {}))
    return;
  const CarefulRead found = read_carefully();
  result = to_c(found.verdict.reading, found.entry.terms, found.disruptions);
}

void Reader::stamp_otherwise(cotime_stamp& result) noexcept {
  if (const Pair& pair = tracker_.pair(); stamp_quickly(pair, pair.notes.counter, result)) return;
  const CarefulRead found = read_carefully();
  const Reading& reading = found.verdict.reading;
  Stamp stamp{found.head, reading.time, found.view.counter, Stamp::Kind::kBounded};
  if (reading.error == kUnbounded) {
    stamp.counter = std::bit_cast<RawTime>(found.entry.terms.model.epoch);
    stamp.kind =
        found.verdict.disruption == Disruption::kNone ? Stamp::Kind::kUnbounded : Stamp::Kind::kDisrupted;
  }
  result = std::bit_cast<cotime_stamp>(stamp);
}

cotime_reading Reader::at_mark() noexcept {
  wary_.store(true);
  const HostTime time = high_water_.load().time;
  if (time == HostTime::min()) return to_c({}, {}, count_.load().reported);
  return {ns(time), COTIME_UNBOUNDED, COTIME_HOLDOVER, count_.load().reported + 1,
          tracker_.pair().notes.waiting_epoch};
}

cotime_stamp Reader::stamp_at_mark() noexcept {
  const cotime_reading reading = at_mark();
  return std::bit_cast<cotime_stamp>(
      Stamp{{}, host_time(reading.time_ns), std::bit_cast<RawTime>(reading.epoch), Stamp::Kind::kDisrupted});
}

Outlook Reader::outlook() noexcept {
  const auto look = [this]() -> Outlook {
    const CarefulRead found = read_carefully();
    const bool synced = found.verdict.reading.status == Status::kSynced;
    return {to_c(found.verdict.reading, found.entry.terms, found.disruptions),
            synced ? synced_until(found.entry.terms.model) : HostTime{}, found.verdict.stands};
  };
  return platform::unless_unmendable(look, [this] { return Outlook{at_mark(), HostTime{}, true}; });
}

Reader::CarefulRead Reader::read_carefully() noexcept {
  CarefulRead found;
  // A try fails only if the writer, another thread or the clock itself has made progress.
  while (!try_read(found) || !stays_on_page(found) || !keep_order(found) || !count_disruptions(found)) {
  }
  // SYNCED also says that the read was quick.
  if (found.called_kernel && found.verdict.reading.status == Status::kSynced) distrust(found.verdict.reading);
  if (found.private_epoch != 0) found.entry.terms.model.epoch = found.private_epoch;
  return found;
}

bool Reader::try_read(CarefulRead& found) {
  // These come first: a wait speaks only for later values of the counter and the mark, and whatever raised
  // the mark had a page, an entry and a counter no later than this read's.
  const std::uint64_t outwaited_in = outwaited_.load();
  found.mark = high_water_.load();
  found.wary = wary_.load();
  found.pair = &tracker_.pair();
  found.behind_mark = found.pair->notes.behind_mark;
  found.private_epoch = 0;
  const Pair& pair = *found.pair;
  const Page& page = pair.page;
  const Head head = found.head = page.head();
  Entry& entry = found.entry;
  page.load_into(head.generation(), entry);
  found.consent =
      pair.consent(page.summary(head.generation()).load<std::uint64_t>(offsetof(Summary, consent)),
                   entry.terms.model.epoch);
  if (page.head() != head) return false;
  found.salvaged = !pair.vouches_for(head, entry);
  if (found.salvaged) {
    found.copy_turn = pair.copy.turn;
    const std::uint64_t consent = pair.copy.consent;
    entry = pair.salvage();
    found.consent = entry.is_stopped() ? Consent{} : pair.consent(consent, entry.terms.model.epoch);
  }
  const bool outwaited = outwaited_in == head.generation();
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
  if (unchanged()) wait_for_model(found, highest_shown(before, entry.terms, view));
  return false;
}

// Waits for an unsettled entry to pass `highest`. If that takes too long, the mark does the waiting instead.
void Reader::wait_for_model(const CarefulRead& found, HostTime highest) {
  const Pair& pair = *found.pair;
  const Terms& terms = found.entry.terms;
  const auto unchanged = [&] { return pair.page.head() == found.head; };
  bool patient = true;
  outwait(highest, terms, found.view, pair.notes.counter, [&] {
    patient = pair.notes.counter.now() - found.view.counter < kPatience;
    return patient && unchanged();
  });
  if (!unchanged()) return;
  if (!patient && held_time(terms.model, pair.notes.counter.now()) < highest) {
    for (HostTime seen = gave_up_at_; seen < highest && !gave_up_at_.compare_exchange_weak(seen, highest);) {
    }
    wary_.store(true);
    const bool is_higher = found.is_released() || highest > found.mark.time;
    if (is_higher && !high_water_.raise(found.mark, found.mark_at(highest))) return;
  }
  outwaited_.store(found.head.generation());
}

// False if the read must start again, most often on a new page.
bool Reader::stays_on_page(CarefulRead& found) {
  const Pair& pair = *found.pair;
  Verdict& verdict = found.verdict;
  if (verdict.stands && verdict.disruption == Disruption::kMarker) {
    stood_ = verdict.reading.time - found.view.counter.time_since_epoch();
    stood_in_ = found.head.generation();
  }
  const Tracker::Liveness liveness =
      found.salvaged ? Tracker::Liveness::kLost
                     : tracker_.liveness_of(pair, found.head, found.entry, found.view, verdict.reading);
  if (liveness == Tracker::Liveness::kSound) return true;
  if (liveness != Tracker::Liveness::kLost && verdict.reading.status == Status::kSynced) {
    if (liveness == Tracker::Liveness::kDoubtful || !tracker_.name_is_due(found.view.counter)) return true;
    // The look may take milliseconds, and a wait must not be on time by a reading from before it.
    if (!tracker_.is_found_nameless(pair)) return false;
    verdict.disruption = Disruption::kAlarm;  // Until an agent shows that it still holds these files.
  }
  found.called_kernel = true;
  const bool goes_on = found.entry.claim != 0 && !found.entry.is_stopped();
  if (goes_on) run_on(found);
  if (verdict.stands && pair.notes.own_epoch != 0) run_on_alone(found);
  if (tracker_.follow(pair, liveness, verdict.reading.time, [&](Pair& next) { leave(found, next); }))
    return false;
  if (liveness == Tracker::Liveness::kLost) return stay_behind(found);
  // No agent will ever take this marker into account. The next try runs on from it.
  if (!goes_on || !verdict.stands || !tracker_.is_superseded()) return true;
  pair.notes.superseded = true;
  return false;
}

void Reader::leave(const CarefulRead& found, Pair& next) {
  const Pair& pair = *found.pair;
  // The next page may know nothing of a consent that this handle has slept through.
  for (HighWater::Mark mark = high_water_.load();
       found.consent.is_news_after({mark.key}) && &tracker_.pair() == &pair; mark = high_water_.load())
    high_water_.raise(mark, {found.consent.id, found.entry.terms.model.slew.time});
  next.notes.behind_mark = true;
  wary_.store(true);
  // Threads that leave together agree on one count, so that it rises once.
  std::uint32_t none = 0;
  pair.notes.count_on_leaving.compare_exchange_strong(none, count_.load().reported + 1);
  const std::uint32_t count = pair.notes.count_on_leaving;
  for (Count seen = count_.load();
       seen.reported < count && !count_.compare_exchange_weak(seen, {seen.extra, count});) {
  }
}

// The page is lost, and the handle cannot follow. False if the read must start again.
bool Reader::stay_behind(CarefulRead& found) {
  const Pair& pair = *found.pair;
  Verdict& verdict = found.verdict;
  // The agent is about to stop this clock or to copy an entry, and what it then shows is the better time.
  const auto ending = [&] { return (pair.page.ending | pair.copy.ending) != 0 && pair.notes.own_epoch == 0; };
  if (found.salvaged || found.head.moved()) wait_out(pair.notes.counter, ending);
  if (pair.page.head() != found.head || (found.salvaged && pair.copy.turn != found.copy_turn)) return false;
  // This handle's time now depends on what it happened to see, so it shares an epoch with no other. But while
  // the device is absent no handle sees a marker, and an agent of release 0.3.0 may mend its page in place.
  const Entry& entry = found.entry;
  const bool no_device = entry.files != pair.notes.files && !entry.terms.markers.signal.present();
  if (std::uint64_t none = 0;
      pair.notes.own_epoch == 0 && (found.salvaged || (entry.claim != 0 && !no_device)))
    pair.notes.own_epoch.compare_exchange_strong(none, draw_private_epoch());
  if (found.entry.terms.is_set()) found.private_epoch = pair.notes.own_epoch;
  // It ends SYNCED before its time, which only a disruption may do.
  if (verdict.disruption == Disruption::kNone) verdict.disruption = Disruption::kAlarm;
  distrust(verdict.reading);
  return true;
}

// Lets the clock run on from a marker that no agent will take into account, if there is one.
void Reader::run_on(CarefulRead& found) {
  const Pair& pair = *found.pair;
  Verdict& verdict = found.verdict;
  const Nanos counted = found.view.counter.time_since_epoch();
  // A later agent has flagged the page and cannot see its region, or has not found the page at all.
  const bool left = found.head.moved() ? pair.page.ending == 0 && pair.page.head() == found.head
                                       : pair.notes.superseded.load();
  if (verdict.stands && left) {
    const std::uint64_t marker = digest_of(found.view.markers, pair.notes.files_digest);
    verdict.reading.time = running_on_.highest_with({marker, verdict.reading.time - counted}) + counted;
  } else if (pair.region_was_cut() && !found.view.markers.signal.present() &&
             stood_in_ == found.head.generation()) {
    verdict.reading.time = stood_.load() + counted;  // The cut has erased the marker, but not the jump.
  } else {
    return;
  }
  verdict.stands = false;
}

// Nobody raises a lost page while the next one waits for its time, so the handle runs on in its private
// epoch. It starts afresh from its mark at each marker, and so takes no leap that it is told of.
void Reader::run_on_alone(CarefulRead& found) {
  const std::optional<RawTime> since = tracker_.next_page_waits_since(found.view.counter);
  if (!since) return;
  Reading& reading = found.verdict.reading;
  const Nanos counted = found.view.counter.time_since_epoch();
  const std::uint64_t spell = digest_of(found.view.markers, static_cast<std::uint64_t>(ns(*since)));
  const HostTime start = found.is_released() ? reading.time : std::max(reading.time, found.mark.time);
  reading.time = running_on_.highest_with({spell, start - counted}) + counted;
  found.verdict.stands = false;
}

// Of a handle that stands at its mark: true if that is because a new page or model has yet to pass it.
bool Reader::is_ahead_of_others(const CarefulRead& found) const {
  return (found.behind_mark && found.entry.claim != 0) || found.mark.time <= gave_up_at_.load();
}

// Makes doubt last until the agent has published again.
void Reader::keep_doubt(CarefulRead& found) {
  Disruption& disruption = found.verdict.disruption;
  const bool doubted = doubted_.load() == found.head.generation();
  if (disruption != Disruption::kNone && !doubted) doubted_.store(found.head.generation());
  if (disruption == Disruption::kNone && doubted) disruption = Disruption::kHostAhead;
}

// Holds the reading up at this handle's highest. False if another thread has meanwhile met a consent.
bool Reader::keep_order(CarefulRead& found) {
  const Pair& pair = *found.pair;
  Verdict& verdict = found.verdict;
  Reading& reading = verdict.reading;
  const HighWater::Mark mark = found.mark;
  const bool unset = reading.status == Status::kUnsynced;
  if (unset && mark.time == HostTime::min()) return true;
  const bool below = unset || (reading.time < mark.time && !found.is_released());
  // The counter has gone back, and nothing but the mark shows it.
  if (below && !found.wary && verdict.disruption == Disruption::kNone)
    verdict.disruption = Disruption::kWentBack;
  keep_doubt(found);
  if (below || verdict.disruption != Disruption::kNone) distrust(reading);
  const bool bounded = reading.error != kUnbounded;
  if (!bounded && !wary_.load()) wary_.store(true);
  if (below) {
    reading = {mark.time, kUnbounded, Status::kHoldover};
    verdict.stands = true;
    if (found.private_epoch == 0 && is_ahead_of_others(found)) found.private_epoch = pair.notes.waiting_epoch;
    if (unset) found.private_epoch = pair.notes.own_epoch;
    return true;
  }
  if (!high_water_.raise(mark, found.mark_at(reading.time))) return false;
  if (found.behind_mark && !found.entry.is_stopped()) pair.notes.behind_mark = false;
  if (bounded && wary_.load()) {
    wary_.store(false);
    if (doubted_.load() == pair.page.head().generation()) wary_.store(true);
  }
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

void Reader::convert(std::span<const cotime_stamp> stamps, cotime_reading* readings) noexcept {
  const auto without_entries = [&] {
    const cotime_reading last = at_mark();
    for (std::size_t i = 0; i < stamps.size(); ++i) {
      readings[i] = last;
      readings[i].time_ns = ns(std::bit_cast<Stamp>(stamps[i]).time);
      readings[i].epoch = epoch_by_itself(std::bit_cast<Stamp>(stamps[i]));
    }
    return true;
  };
  platform::unless_unmendable([&] { return convert_by_entries(stamps, readings), true; }, without_entries);
}

// Stamps in a row mostly share an entry, so it is fetched once for them.
void Reader::convert_by_entries(std::span<const cotime_stamp> stamps, cotime_reading* readings) {
  // A page that still has the entry may be lost all the same, and only a read finds that out.
  static_cast<void>(read());
  const std::uint32_t extra = count_.load(std::memory_order_relaxed).extra;
  bool has_read = false;
  for (auto next = stamps.begin(); next != stamps.end();) {
    const auto generation_of = [](const cotime_stamp& stamp) {
      return std::bit_cast<Stamp>(stamp).head.generation();
    };
    const std::uint64_t generation = generation_of(*next);
    const Pair& pair = tracker_.pair();
    Entry then = pair.page.load(generation);
    const bool kept =
        pair.page.holds(generation) && !then.is_blank() && pair.page.intact() && !is_forsaken(pair);
    // The entry may be on a later page, which a read follows to.
    if (!kept && !std::exchange(has_read, true)) {
      static_cast<void>(read_carefully());
      continue;
    }
    if (!kept) {
      then = entry();
      std::uint64_t& epoch = then.terms.model.epoch;
      if (then.terms.is_set() && !pair.page.was_in(epoch, generation)) epoch = private_epoch_of(generation);
    }
    for (; next != stamps.end() && generation_of(*next) == generation; ++next)
      *readings++ = reading_of_stamp(std::bit_cast<Stamp>(*next), then, kept, extra);
  }
}

}  // namespace cotime::clock
