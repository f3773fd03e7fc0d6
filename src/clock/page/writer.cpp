#include "clock/page/writer.h"

#include <algorithm>

#include "protocol/transport/deadline_store.h"

namespace cotime::clock {
namespace {

using platform::Point;
using transport::DeadlineStore;

// Each has twice the lead of the last, so that the slowest machine gets through.
constexpr int kAttempts = 8;

// A fall of this much breaks no order. More time passes between two readings on either side of a swap, since
// the later one must fetch the ceiling, and then the whole of the new terms or a head that is swapped later.
constexpr Nanos kUnseenFall{10};
constexpr Nanos kSlightRise{50};

// Whether the clock would step if the bend came into force up to so `late`. The gap between the two models
// is straight, but where a slew ends.
bool steps_within(const Terms& bend, Nanos late) {
  const ClockModel& last = bend.last.model;
  const ClockModel& next = bend.next.model;
  const std::array corners{bend.from, last.slew.anchor + meeting(last), next.slew.anchor + meeting(next),
                           bend.from + late};
  return std::ranges::any_of(corners, [&](RawTime corner) {
    const RawTime then = std::clamp(corner, bend.from, bend.from + late);
    const Nanos gap = time_at(next, then) - time_at(last, then);
    return gap < -kUnseenFall || gap > kSlightRise;
  });
}

// As late as will do, since a timer is slow to set in a VM if it is the processor's next.
Nanos deadline_for(const Terms& bend, Nanos least) {
  Nanos late = transport::kMostAllowed;
  while (late > least && steps_within(bend, late)) late /= 4;
  return std::max(late, least);
}

}  // namespace

std::optional<HostTime> end_ceiling(Ceiling& ceiling) {
  step(Step::kSwap, &ceiling);
  const Cover last{ceiling.fetch_or(Cover::kEnded)};
  return last.present() ? std::optional{last.top()} : std::nullopt;
}

void end_page(Page& page) { store(page.head, load(page.head) | Page::kEnded); }

void Writer::begin(Page& page, Ceiling& ceiling, const Entry& first) {
  Terms terms = first.terms;
  terms.change = Change::kRestart;
  page.slot(terms.generation).write(first);
  store(ceiling, cover_under(terms, {}).word);
  store(page.head, terms.generation);
}

Writer::Writer(const Shared& shared, platform::FaultPoints& faults) : shared_(shared), faults_(&faults) {
  shared_.counts_marks = true;
  take_snapshot(shared_, seen_);
  const std::uint64_t generation = seen_.terms.generation;
  if (!shared_.page->slot(generation).read(generation, offsetof(Publication, entry), entry_)) entry_ = {};
  current_ = entry_.terms.next.model;
  // The clock has shown at least this much, should the ceiling be gone.
  ceiling_ = Cover::of(held_time(entry_.terms.last.model, entry_.terms.published_at), generation);
  if (!renew_snapshot()) return;
  // The last agent may have died just before this.
  std::uint64_t head = generation - 1;
  if (swap_if(shared_.page->head, head, generation)) retracted_ = entry_.found_wrong;
  checked_at_ = seen_.view.counter;
  // What happened before the clock's first setting disrupts nothing.
  if (const auto unset = continued(entry_, seen_.view, seen_.verdict, {})) {
    shared_.page->slot(generation + 1).write(*unset);
    static_cast<void>(commit(*unset));
  }
}

bool Writer::renew_snapshot() {
  take_snapshot(shared_, seen_);
  lost_ = lost_ || seen_.ended || seen_.terms.generation != entry_.terms.generation;
  if (!lost_) ceiling_ = seen_.ceiling;
  return !lost_;
}

Disruption Writer::check() {
  // Readers spoil a restart only by raising the ceiling, which stands as a rule.
  for (int attempt = 0; renew_snapshot(); ++attempt) {
    checked_at_ = seen_.view.counter;
    const Disruption found = seen_.verdict.disruption;
    if (found == Disruption::kNone) {
      current_ = model_in_force(entry_.terms, seen_.view, seen_.verdict);
      return found;
    }
    faults_->took_snapshot(platform::SnapshotPoint::kBeforeFlip);
    const Entry offer = disrupted(entry_, seen_.view, seen_.verdict);
    shared_.page->slot(offer.terms.generation).write(offer);
    if (commit(offer)) return found;
    if (attempt == kAttempts) {
      current_ = unbounded(current_);
      return found;
    }
  }
  return Disruption::kNone;
}

RawTime Writer::next_switch() const {
  return entry_.terms.is_set() ? std::max(checked_at_, entry_.terms.from) : checked_at_;
}

bool Writer::publish(const ClockModel& model, RawTime deadline) {
  faults_->at(Point::kPublishBegin);
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    if (!renew_snapshot() || seen_.verdict.disruption != Disruption::kNone || seen_.view.counter >= deadline)
      return false;
    faults_->took_snapshot(platform::SnapshotPoint::kBeforeFlip);
    const auto offer = continued(entry_, seen_.view, seen_.verdict, model, kLead * (1 << attempt));
    if (!offer) return false;
    shared_.page->slot(offer->terms.generation).write(*offer);
    if (attempt == 0) faults_->at(Point::kPublishWritten);
    if (!commit(*offer)) continue;
    faults_->at(Point::kPublishEnd);
    return true;
  }
  return false;
}

// No ceiling has named a void offer, so the next one takes its generation and its slot.
bool Writer::commit(const Entry& offer) {
  const Terms& terms = offer.terms;
  Cover found = ceiling_;
  if (terms.change == Change::kBend) {
    if (!swap_in_time(terms)) return false;
  } else {
    // A restart replaces the very word that it starts from.
    while (!swap_if(*shared_.ceiling, found.word, cover_under(terms, found).word)) {
      if (terms.change == Change::kRestart || !found.is_like(ceiling_)) return false;
    }
  }
  entry_ = offer;
  ceiling_ = cover_under(terms, ceiling_);
  current_ = terms.next.model;
  if (offer.found_wrong) retracted_ = offer.found_wrong;
  faults_->at(Point::kPublishFlipped);
  // An older copy that has been written over the page must not look whole again.
  std::uint64_t head = terms.generation - 1;
  lost_ = !swap_if(shared_.page->head, head, terms.generation);
  return true;
}

// A member that has got to the bend's start makes it void, through the ceiling. An observer cannot, so the
// swap is also dropped if this thread is held up on the way to it.
bool Writer::swap_in_time(const Terms& bend) {
  const Nanos allowed =
      (bend.from - bend.published_at) / 3;  // For the way to the last snapshot, and after it.
  const HostTime start = time_at(bend.next.model, bend.from);
  const DeadlineStore attempt(faults_->real_time(deadline_for(bend, allowed)));
  for (int tries = 0; tries < kAttempts; ++tries) {
    DeadlineStore::watch();
    const Cover found{load(*shared_.ceiling)};
    step(Step::kCounter, nullptr);
    const Nanos late = shared_.counter.now() - bend.published_at;
    if (!found.is_like(ceiling_) || found.top() > start || late < Nanos::zero() || late > allowed) break;
    if (DeadlineStore::commit(*shared_.ceiling, found.word, cover_under(bend, found).word)) return true;
  }
  return false;
}

LostClock Writer::end() {
  static_cast<void>(renew_snapshot());  // It raises the ceiling to the present.
  lost_ = true;
  step(Step::kSwap, shared_.ceiling);
  const Cover last{shared_.ceiling->fetch_or(Cover::kEnded)};
  end_page(*shared_.page);
  // With no entry to go by, any ceiling counts.
  const std::uint64_t generation = entry_.terms.generation;
  const bool fits = generation == 0 ? last.present() : last.names(generation);
  const bool counts = fits && last.foot() >= ceiling_.foot();
  View view = view_of(shared_, entry_.terms.markers);
  add_trail(shared_, entry_.terms, view);
  return {entry_, counts ? last : ceiling_, view};
}

}  // namespace cotime::clock
