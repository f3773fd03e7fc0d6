#include "publish/writer.h"

#include <algorithm>

#include "base/random.h"
#include "clock/epoch.h"
#include "clock/settling.h"
#include "publish/kept_inquest.h"
#include "transport/prompt_store.h"

namespace cotime::clock {
namespace {

using platform::Point;
using transport::kFreshFor;
using transport::kMostAllowed;
using transport::PromptStore;

// A model that cannot add more than this is not worth a timer. Few do while the clock is SYNCED.
constexpr Nanos kSlightStep{50};
// Nor is one that falls behind the last by no more than this, which readers wait out.
constexpr Nanos kSlightGap{2000};
// A wider gap is not waited out in one go. It is more than a stair, so only a slew can leave one.
constexpr Nanos kLongestSettling = 2 * kHighestStair;

// Whether `next`, shown up to a second late, could be more than slightly ahead of `shown`, or behind it.
bool lateness_matters(const ClockModel& shown, const ClockModel& next) {
  for (Nanos late = std::chrono::seconds{1}; late > kFreshFor; late /= 8) {
    const RawTime then = next.slew.anchor + late;
    const Nanos ahead = time_at(next, then) - held_time(shown, then);
    if (ahead > kSlightStep || -ahead > kSlightGap) return true;
  }
  return false;
}

}  // namespace

Writer::Writer(const std::filesystem::path& page, const Sources& sources, platform::FaultPoints& faults)
    : faults_(faults), owner_(page, sources) {
  do {
    pair_ = owner_.take();
    head_ = pair_->page.head();
    before_ = pair_->page.load(head_.generation() - 1).terms;
    entry_ = pair_->page.entry();
    consent_ = {std::max(pair_->page.consent_word(), Consent::kNone)};
    history_.resize(Page::kEntries);
    for (std::size_t i = 0; i < Page::kEntries; ++i) history_[i] = pair_->page.load(i);
  } while (entry_.is_blank() || pair_->notes.cut_short);
  counter_ = pair_->notes.counter;
  static_cast<void>(PromptStore(kMostAllowed));  // So that a missing guard is known before it is needed.
  if (entry_.claim == 0) entry_.claim = random_word() | 1U;
  owner_.claim(*pair_, entry_);
  resume_inquest();
  if (entry_.terms.is_set()) {
    look();
    settle();
    update_copy();
  } else {
    // What happened before the clock's first setting disrupts nothing.
    flip(true, false, [&](const View& view) {
      return Terms{
          .markers = view.markers, .published_at = view.counter, .disruptions = entry_.terms.disruptions};
    });
    inquest_ = owner_.lost_inquest();
    KeptInquest{head_.generation(), inquest_}.store(pair_->copy);
  }
  catch_up();
  calls_for_mending_ |= !owner_.has_page(*pair_);
}

bool Writer::mend(const std::filesystem::path& region) {
  const bool moves = owner_.moves_to(region);
  if (moves) {
    const std::lock_guard mending(mending_);
    region_lost_ = true;
  }
  const bool mended = owner_.mend();
  if (region.empty()) return mended;
  const bool lost = moves || pair_->notes.cut_short || !owner_.has_page(*pair_) ||
                    pair_->claim().page == records::Claim::kCutShort;
  if (lost) hand_over(moves);
  const Entry entry = pair_->page.entry();
  if (entry.terms.is_set() && !owner_.installed()) owner_.install();
  if (entry.claim != 0) owner_.claim(*pair_, entry);
  if (owner_.predecessor() && entry.terms.is_set() && !entry.terms.model.free_running) end_predecessor();
  return mended || lost;
}

// An earlier agent's page may see no marker any more, so it too gets its time in stairs. Nobody knows what
// its readers have seen, so that is in an epoch just before this page's.
void Writer::end_predecessor() {
  const std::lock_guard mending(mending_);
  MappedPair& earlier = owner_.predecessor();
  Entry last = earlier->notes.at_opening;
  last.terms.model = {.ceiling = Status::kHoldover, .epoch = entry_.terms.model.epoch - kNextSetting};
  ++last.terms.disruptions;
  ended_.add(earlier, earlier->page.head(), last, last.terms.markers,
             [&] { return std::pair{earlier->notes.counter.now(), verdict_on(look()).reading.time}; });
}

// The new page shows what the old one does, so they keep order while readers are on both.
void Writer::hand_over(bool to_another_region) {
  MappedPair next = owner_.draft();
  const std::lock_guard mending(mending_);
  View last = look();
  const auto& reference = owner_.sources().reference;
  const bool was_cut = pair_->region_was_cut() && reference;
  const records::Dated date = was_cut ? reference(next->host_status()) : records::Dated{};
  // The clock is lifted to the date, and would be ahead if it ran on from an earlier value of the counter.
  if (was_cut) last = look();
  const Verdict verdict = was_cut ? despite_cut(last, date) : verdict_on(last);
  Entry first = next->page.entry();
  // The new page's first entry is settled, so it must have passed what the old one's had yet to.
  Terms shown = entry_.terms;
  if (owed_ && !verdict.stands && held_time(shown.model, last.counter) < *owed_)
    shown.model = restarted(shown.model, std::max(last.counter, shown.model.slew.anchor), *owed_);
  const auto [terms, found] =
      handed_over(shown, last, verdict, to_another_region ? std::optional{next->look({})} : std::nullopt);
  first.terms = terms;
  // The old tie does not hold across a jump whose marker the cut erased.
  if (date.timescale != 0 && date.timescale == terms.tie.timescale) {
    first.terms.tie = date;
    first.terms.tied_at = last.counter;
  }
  // The history comes along, for stamps.
  if (const auto stretch =
          retract(head_.generation(), {entry_.terms, terms, verdict.disruption, has_lost_region()}))
    retracted_in_mending_ = stretch;
  // The new region's marker excuses a jump, unless the old page's readers had a bound across it.
  if (found == Disruption::kMarker && verdict.reading.error == kUnbounded)
    static_cast<void>(inquest_.hear({terms, terms, found}));
  KeptInquest{head_.generation() + 1, inquest_}.store(next->copy);
  for (std::size_t i = 0; i < Page::kEntries; ++i) next->page.entries[i].store(history_[i]);
  next->page.store(head_.generation() + 1, first, consent_);
  next->page.head_word = Head::of(head_.generation() + 1, true).word;
  next->page.agent_area = pair_->page.agent_area;
  next->page.is_set = terms.is_set() ? 1 : 0;
  next->copy.store(first);
  next->copy.generation = head_.generation() + 1;
  next->copy.consent = consent_.id;
  owner_.commit(*next);

  ended_.add(pair_, head_, entry_, last.markers, [this] {
    const View& latest = look();
    return std::pair{latest.counter, verdict_on(latest).reading.time};
  });
  pair_ = std::move(next);

  head_ = pair_->page.head();
  owed_.reset();
  entry_ = history_[head_.generation() % Page::kEntries] = first;
  if (unreported_ == Disruption::kNone) unreported_ = found;
  may_publish_ = region_lost_ = wanted_mending_ = false;
  handed_over_ = true;
}

// The cut may have erased a marker or the host's time, at which readers stood. A marker of this moment would
// put the clock higher than either.
Verdict Writer::despite_cut(const View& last, const records::Dated& date) const {
  Verdict verdict = verdict_on(last);
  // That marker met the terms from before the cut. Later ones have no bound, and would stand further ahead.
  const Terms& then = entry_.terms.markers.signal.present() ? entry_.terms : before_cut_;
  const records::Signal known = then.markers.signal;
  const View marked{.counter = last.counter,
                    .markers = {{records::Signal::kFresh | (known.marker() ^ 1U)}, last.markers.vmclock},
                    .marked = date};
  verdict.reading.time = std::max(verdict.reading.time, judge(then, marked).reading.time);
  if (verdict.disruption == Disruption::kNone) verdict.disruption = Disruption::kAlarm;
  return verdict;
}

const View& Writer::look() {
  view_ = pair_->look(entry_.terms.markers.signal);
  return view_;
}

View Writer::recall() const {
  View view = view_;
  view.counter = counter_.now();
  return view;
}

Verdict Writer::verdict_on(const View& view) const {
  Verdict verdict = judge_at(pair_->page, head_, entry_.terms, view);
  // The page may have been cut short, and readers of the copy are still on the entry before.
  if (verdict.stands && !head_.settled())
    verdict.reading.time = std::max(verdict.reading.time, judge(before_, view).reading.time);
  if (owed_ && !verdict.stands) verdict.reading.time = std::max(verdict.reading.time, *owed_);
  return verdict;
}

// Brings the timing thread's own members up to date.
void Writer::catch_up() {
  current_ = entry_.terms.model;
  disruptions_ = entry_.terms.disruptions;
  agent_area_ = pair_->page.agent_area;
  copys_area_ = CopyFile::around(pair_->copy).consent;
  const bool newly_set = entry_.terms.is_set() && pair_->page.is_set == 0;
  if (newly_set) pair_->page.is_set = 1;
  const bool wanted = newly_set || pair_->notes.cut_short || !pair_->page.intact();
  calls_for_mending_ |= !std::exchange(wanted_mending_, wanted) && wanted;
}

// One that has been written over the page. A publication would make it look whole again, so it is flagged.
void Writer::end_older_copy() {
  if (pair_->page.head().generation() >= head_.generation()) return;
  pair_->notes.cut_short = true;
  pair_->page.head_word |= Head::kMoved;
}

Disruption Writer::check() {
  faults_.checking();
  const std::unique_lock staying(mending_, std::try_to_lock);
  has_looked_ = staying.owns_lock();
  if (!has_looked_) return Disruption::kNone;
  end_older_copy();
  if (retracted_in_mending_) retracted_ = std::exchange(retracted_in_mending_, std::nullopt);
  const Disruption found = account_for_disruption();
  checked_at_ = view_.counter;
  if (!entry_.terms.is_set() && pair_->page.header.epoch_offset != 0 &&
      flip(true, false, [&](const View& view) { return started_without_evidence(view); }))
    note_retraction(Disruption::kNone);
  catch_up();
  if (found == Disruption::kNone) current_ = model_in_force(entry_.terms, view_);
  if (owed_) current_ = unbounded(current_);
  may_publish_ = !region_lost_ && pair_->page.intact();
  const Disruption earlier = std::exchange(unreported_, Disruption::kNone);
  return earlier == Disruption::kNone ? found : earlier;
}

// The first terms after a loss with no agent, where they must not wait for an exchange.
std::optional<Terms> Writer::started_without_evidence(const View& view) const {
  if (const auto& lost = owner_.lost_clock(); lost && lost->is_left_behind(view))
    return lost->not_below({.markers = view.markers, .published_at = view.counter}, *pair_, view);
  // `view` has no date.
  return above_lost_clock(started_at_marker(pair_->look({}), pair_->page.header.epoch_offset), view);
}

std::optional<Terms> Writer::above_lost_clock(const std::optional<Terms>& terms, const View& view) const {
  const auto& lost = owner_.lost_clock();
  const bool first = terms && terms->is_set() && !entry_.terms.is_set();
  return lost && first ? lost->not_below(*terms, *pair_, view) : terms;
}

Disruption Writer::account_for_disruption() {
  look();
  settle();
  Disruption found = verdict_on(view_).disruption;
  if (found == Disruption::kNone) return found;
  if (entry_.terms.markers.signal.present()) before_cut_ = entry_.terms;
  flip(true, true, [&](const View& view) {
    Verdict verdict = verdict_on(view);
    if (verdict.disruption != Disruption::kNone) found = verdict.disruption;
    verdict.disruption = found;
    return disrupted(entry_.terms, view, verdict);
  });
  note_retraction(found);
  return found;
}

// A slew runs from its start whether or not readers can see it yet, so whatever time passes before the flip
// reaches them as a step. A spare that has waited is therefore written afresh.
template <class Next>
bool Writer::flip(bool settled, bool timed, Next next, Allowance allowed) {
  const std::uint64_t generation = head_.generation() + 1;
  pair_->copy.ending = 1;
  for (;; allowed.note_failure()) {
    const PromptStore attempt(timed ? std::optional{allowed.timer()} : std::nullopt);
    const View view = look();
    faults_.looked(platform::Look::kBeforeFlip);
    const std::optional<Terms> terms = next(view);
    if (!terms) break;
    const bool sets = sets_clock(entry_.terms, *terms);
    const bool releases = release_asked_ && terms->model.epoch != entry_.terms.model.epoch;
    const bool consented = (sets || releases) && entry_.terms.is_set();
    const Consent consent = consented ? consent_.next(random_word()) : consent_;
    const Entry entry{.terms = *terms,
                      .files = entry_.files,
                      .claim = entry_.claim,
                      .witness = sets ? 0 : Entry::kNoWitness};
    pair_->page.store(generation, entry, consent);
    if (!commit(Head::of(generation, settled), view, allowed.lateness())) continue;
    pair_->copy.generation.store(generation, std::memory_order_release);
    history_[generation % Page::kEntries] = entry;
    consent_ = consent;
    if (releases) release_asked_ = false;
    if (settled && entry.witness != 0) pair_->page.bear_witness(generation, pair_->watched_status());
    before_ = std::exchange(entry_, entry).terms;
    update_copy();
    return true;
  }
  update_copy();
  return false;
}

// Readers of the copy wait from before a flip until this, since they cannot settle an entry themselves.
void Writer::update_copy() {
  // What is left of an entry after a cut says nothing of its witness.
  if (!head_.settled() || (pair_->page.leans_on_earlier(head_) && !pair_->notes.cut_short)) return;
  pair_->copy.store(entry_);
  pair_->copy.consent.store(consent_.id, std::memory_order_release);
  pair_->copy.ending.store(0, std::memory_order_release);
}

// Readers that have seen a marker stand where the entry in force puts them, so no other may slip in after it.
bool Writer::commit(Head head, const View& view, Nanos allowed) {
  end_older_copy();
  const std::uint64_t word = head.word | (pair_->page.head().word & Head::kMoved);
  PromptStore::watch();
  const Nanos late = counter_.now() - view.counter;
  const bool done = pair_->markers(pair_->watched_status()) == view.markers && late >= Nanos::zero() &&
                    late <= allowed && PromptStore::commit(pair_->page.head_word, word);
  if (!done) return false;
  head_ = head;
  owed_.reset();
  return true;
}

RawTime Writer::next_switch() const {
  return current_.ceiling != Status::kUnsynced ? std::max(checked_at_, current_.slew.anchor) : checked_at_;
}

void Writer::publish(const ClockModel& model) {
  faults_.at(Point::kPublishBegin);
  const std::unique_lock staying(mending_, std::try_to_lock);
  if (!staying || !may_publish_ || (!head_.settled() && !owed_)) return;
  ClockModel offered = model;
  if (!entry_.terms.is_set()) offered.epoch += pair_->page.header.epoch_offset;
  const auto next = [&](const View& view) {
    auto terms = above_lost_clock(continued(entry_.terms, view, offered), view);
    // Applications know a step back by a change of epoch. The clock itself goes on as it would have.
    if (release_asked_ && terms && entry_.terms.is_set() && terms->model.epoch == entry_.terms.model.epoch) {
      terms->model.epoch += kNextSetting;
      terms->model.by_consent = 0;
    }
    return terms;
  };
  const auto draft = next(recall());
  if (!draft || (owed_ && !sets_clock(entry_.terms, *draft))) return;
  // Fetches the spare's cache lines, so that the write that counts is quick.
  pair_->page.store(head_.generation() + 1, {.terms = *draft, .files = entry_.files}, consent_);
  faults_.at(Point::kPublishWritten);
  const bool sets = sets_clock(entry_.terms, *draft);
  const bool timed = !sets && lateness_matters(entry_.terms.model, draft->model);
  const bool slows = timed && draft->model.slew.rate <
                                  std::max(entry_.terms.model.slew.rate, entry_.terms.model.target.rate);
  if (!flip(sets, timed, next, Allowance{slows})) return;
  faults_.at(Point::kPublishFlipped);
  settle();
  note_retraction(Disruption::kNone);
  if (!ended_.empty()) ended_.follow(entry_.terms, verdict_on(view_).reading.time);
  catch_up();
  faults_.at(Point::kPublishEnd);
}

// It leaves the entry unsettled if the clock stands. The entry that accounts for that replaces it.
// It does so too if the wait is long, as after a death at the start of a slew back. Later checks then go on
// with it, and only a disruption, a handover or a consent replaces the entry meanwhile.
void Writer::settle() {
  for (; !head_.settled(); look()) {
    const View view = recall();
    faults_.at(Point::kPublishSettling);
    const Verdict verdict = judge(entry_.terms, view);
    if (verdict.stands && verdict.disruption != Disruption::kNone) return;
    const HostTime highest = owed_ ? *owed_ : highest_shown(before_, entry_.terms, view);
    if (!verdict.stands && highest - held_time(entry_.terms.model, view.counter) > kLongestSettling) {
      owed_ = highest;
      return;
    }
    outwait(highest, entry_.terms, view, counter_, [] { return true; });
    pair_->page.bear_witness(head_.generation(), pair_->watched_status());
    const PromptStore attempt(std::nullopt);
    if (commit(Head::of(head_.generation(), true), {counter_.now(), view.markers}, kMostAllowed)) {
      update_copy();
      return;
    }
  }
}

// The last agent may have died between a flip and its hearing.
void Writer::resume_inquest() {
  const std::uint64_t head = head_.generation();
  const auto kept = KeptInquest::load(pair_->copy, head_);
  if (kept) inquest_ = kept->inquest;
  if (kept && kept->generation == head) return;
  if (kept && kept->generation != head - 1) {
    // Nobody knows what it has missed.
    inquest_ = {};
    KeptInquest{head, inquest_}.store(pair_->copy);
  }
  if (!inquest_.is_open() && history_[(head - 1) % Page::kEntries].retracted != 0) return;
  const Terms& next = entry_.terms;
  const Disruption cause = judge(before_, {next.published_at, next.markers}).disruption;
  if (const auto stretch = retract(head - 1, {before_, next, cause, shows_a_loss(next.markers.signal)}))
    retracted_ = stretch;
}

// As of the last look.
bool Writer::has_lost_region() const {
  return shows_a_loss(view_.markers.signal) || region_lost_ || pair_->region_was_cut() ||
         pair_->claim().page == records::Claim::kCutShort;
}

// After a flip.
void Writer::note_retraction(Disruption cause) {
  const bool region_lost = cause == Disruption::kAlarm && has_lost_region();
  if (const auto stretch = retract(head_.generation() - 1, {before_, entry_.terms, cause, region_lost}))
    retracted_ = stretch;
}

// Hears the `change` from that `generation` to the next, and takes back the entries that it tells against.
// Gives the stretch, if that is now found wrong.
std::optional<Stretch> Writer::retract(std::uint64_t generation, const Inquest::Change& change) {
  const auto kept = [this](std::uint64_t each) -> Entry& { return history_[each % Page::kEntries]; };
  const std::uint64_t oldest = generation - std::min<std::uint64_t>(generation, Page::kEntries - 3);
  if (inquest_.is_called_for(change)) {
    std::uint64_t first = generation;
    while (first > oldest && fall_together(kept(first - 1).terms, kept(first).terms)) --first;
    inquest_.open(kept(first).terms, first, change.before);
  }
  if (!inquest_.is_open()) return std::nullopt;
  const Inquest::Finding finding = inquest_.hear(change);
  for (auto each = std::max(finding.takes_back_from.value_or(UINT64_MAX), oldest); each <= generation;
       ++each) {
    kept(each).retracted = 1;
    pair_->page.retract(each);
  }
  KeptInquest{generation + 1, inquest_}.store(pair_->copy);
  return finding.wrong;
}

}  // namespace cotime::clock
