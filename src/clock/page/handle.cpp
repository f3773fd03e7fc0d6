#include "clock/page/handle.h"

#include <pthread.h>

#include <algorithm>

#include "clock/page/epoch.h"
#include "common/platform/nonce.h"

namespace cotime::clock {
namespace {

// The generation of a mark that comes from another lineage. Any consent in this one is later.
constexpr std::uint64_t kForeign = 1;
// Names the private epoch of lost files, as a consent's generation names the others.
constexpr std::uint64_t kLostSpell = 1;

// A forked child has a mark of its own, so it must not share its parent's private epochs.
std::uint64_t name_of_process = 0;
[[maybe_unused]] const int kRenamesChildren =
    ::pthread_atfork(nullptr, nullptr, [] { name_of_process = platform::nonce(); });

// What a handle's mark says of the times that it has given in that quantum.
enum class Past : std::uint8_t {
  kInOrder,   // The terms in force give none that is lower, unless the counter goes back.
  kOldModel,  // They may come from the model before a bend that was late. An observer cannot make that void.
  kAnywhere,
};

Past past_of(Mark mark, bool member, const Terms& terms) {
  if (mark.cover.held()) return Past::kAnywhere;
  if (!mark.cover.present() || member || mark.generation == terms.generation) return Past::kInOrder;
  if (mark.generation + 1 != terms.generation || terms.change == Change::kRestart) return Past::kAnywhere;
  const bool before_bend = time_at(terms.last.model, terms.from) > mark.cover.top();
  return terms.change == Change::kSame || before_bend ? Past::kInOrder : Past::kOldModel;
}

// What a snapshot comes to for one handle.
struct Outcome {
  Reading reading;
  Mark mark;
  bool stands = false;
  bool disrupted = false;
  bool alone = false;  // It cannot know what others have read, or is ahead of them.
};

// `last` is the thread's last time. With `halts`, the handle stands.
Outcome outcome_of(const ClockSnapshot& seen, Mark mark, HostTime last, bool member, bool halts) {
  const Terms& terms = seen.terms;
  const Verdict& verdict = seen.verdict;
  const bool current = mark.generation == terms.generation;
  const bool marked = mark.cover.present();
  if (!terms.is_set() && !verdict.held && !marked) return {.mark = mark};
  const HostTime top = marked ? mark.cover.top() : HostTime::min();
  const HostTime foot = marked ? mark.cover.foot() : HostTime::min();
  const Past past = past_of(mark, member, terms);
  Reading reading = verdict.reading;
  if (past == Past::kOldModel) lift(reading, std::min(held_time(terms.last.model, seen.view.counter), top));
  const bool below =
      reading.time < (past == Past::kAnywhere ? top : foot) || (reading.time < last && top_of(last) == top);

  if (halts || verdict.held || (current && (below || mark.cover.held()))) {
    const HostTime time = std::max(verdict.stand, top);
    const std::uint64_t generation = std::max(terms.generation, mark.generation);
    const bool alone = halts || !member || !verdict.held || time > verdict.stand;
    return {{time, kUnbounded, Status::kHoldover},
            {Cover::of(time, generation, true), generation},
            true,
            true,
            alone};
  }
  const bool disrupted = verdict.disruption != Disruption::kNone;
  if (below) {  // It waits only for the clock to pass it.
    const Mark held{{mark.cover.word | Cover::kHeld}, mark.generation};
    return {{top, kUnbounded, Status::kHoldover}, held, true, disrupted || held != mark, true};
  }
  // The mark keeps its generation for as long as that says more of the quantum.
  if (reading.time > top || past == Past::kInOrder)
    mark = {Cover::of(reading.time, terms.generation), terms.generation};
  return {reading, mark, false, disrupted, !member && terms.leg_at(seen.view.counter).adrift};
}

// A clock that stands has not taken its time from the counter, which may have gone back over a step ahead.
std::uint64_t epoch_of(const Outcome& outcome, const ClockSnapshot& seen) {
  const Terms& terms = seen.terms;
  const auto is_past_a_step = [&] {
    const HostTime start = held_time(terms.next.model, terms.from);
    return held_time(terms.last.model, terms.from) < start && start <= outcome.reading.time;
  };
  return (outcome.stands && is_past_a_step() ? terms.next : terms.leg_at(seen.view.counter)).model.epoch;
}

// As under a void region, the clock runs on. But nobody else need have found that.
Outcome doubted_if(bool doubts, const Outcome& outcome) {
  if (!doubts) return outcome;
  return {{outcome.reading.time, kUnbounded, Status::kHoldover}, outcome.mark, outcome.stands, true, true};
}

// It may fall, as after a consent, unless another thread has been here since it was `seen`.
void note(std::atomic<HostTime>& last, HostTime seen, HostTime time) {
  while (!swap_if(last, seen, time) && seen < time) {
  }
}

}  // namespace

std::uint64_t HandleState::draw_name() { return platform::nonce(); }

std::uint64_t HandleState::private_epoch(std::uint64_t spell) const {
  return kPrivateEpochs | ((name_of_process + name_ + spell) * 0x9E37'79B9'7F4A'7C15U) >> 16U;
}

Mark HandleState::mark() const {
  for (;;) {
    const std::uint64_t generation = load(generation_);
    const Cover cover{load(cover_)};
    if (load(generation_) == generation) return {cover, generation};
  }
}

bool HandleState::swap_mark(Mark seen, Mark next) {
  step(Step::kSwap, &cover_);
  bool swapped = false;
  asm volatile("lock cmpxchg16b %1"
               : "=@ccz"(swapped), "+m"(cover_), "+a"(seen.cover.word), "+d"(seen.generation)
               : "b"(next.cover.word), "c"(next.generation)
               : "memory");
  return swapped;
}

// The quick read's way into a higher quantum. It is enough if another thread has just gone the same way.
bool HandleState::raise(Ceiling& ceiling, const std::atomic<bool>& lost, bool member, Cover seen,
                        Mark wanted) {
  const Cover cover = wanted.cover;
  if (!seen.may_rise_to(cover)) return false;
  if (member && seen != cover &&
      (swap_unless_lost(ceiling, seen.word, cover.word) != seen.word && peek(ceiling) != cover.word))
    return false;
  if (load(lost)) return false;
  const Mark own{{load(cover_)}, load(generation_)};  // If it is torn, the swap fails.
  if (own.cover == cover) return true;
  const bool rises =
      !own.cover.held() && own.cover.foot() < cover.foot() && own.generation <= wanted.generation;
  return rises && (swap_mark(own, wanted) || load(cover_) == cover.word);
}

// False if a marker has come first, so that others may have missed it.
bool HandleState::leave_trail(Cover wanted, Markers seen, const records::HostStatus* status,
                              const records::VmclockPage& vmclock) {
  if (trail_ == nullptr || load(cover_) == wanted.word) return true;
  trail_->raise(wanted);
  return seen == Markers{{peek(status->signal_word)}, peek(vmclock.disruption_marker)};
}

bool HandleState::leave_trail(const Shared& shared, const ClockSnapshot& seen, const Reading& reading) {
  if (reading.error == kUnbounded) return true;
  return leave_trail(Cover::of(reading.time, seen.terms.generation), seen.view.markers, shared.status,
                     *shared.vmclock);
}

std::atomic<HostTime>& HandleState::this_threads_last() {
  Last& last = last_of(this_thread());
  const void* owner = load(last.owner);
  const bool owns = owner == this_thread() || (owner == nullptr && swap_if(last.owner, owner, this_thread()));
  return owns ? last.owners : last.others;
}

bool HandleState::note_shared(Last& last, HostTime time) {
  HostTime seen = load(last.others);
  return load(last.owner) != nullptr && seen <= time && swap_if(last.others, seen, time);
}

// `seen` is from before the snapshot. False if another thread has counted since. The time may step as a
// handle leaves a private epoch, so that counts too.
bool HandleState::count(Count seen, std::uint32_t agents, std::uint32_t least, bool disrupted, bool alone,
                        std::uint32_t& reported) {
  constexpr std::uint32_t kFlags = Count::kAlone | Count::kAhead;
  Count next{seen.extra & ~kFlags, seen.reported};
  if ((seen.extra & Count::kAlone) != 0 && !alone) next = {next.extra + 1, next.reported + 1};
  if (disrupted) ++agents;  // It will count all that it has yet to see as one.
  next.reported = std::max({next.reported, agents + next.extra, least});
  next.extra = (next.reported - agents) & ~kFlags;
  if (disrupted) next.extra |= Count::kAhead;
  if (alone) next.extra |= Count::kAlone;
  reported = next.reported;
  return next == seen || swap_if(count_, seen, next);
}

bool HandleState::is_in_doubt(const Terms& terms, bool from_now) {
  if (from_now) store(doubted_, terms.generation);
  return terms.is_set() && load(doubted_) == terms.generation;
}

// That thread sees that a marker counts, even if the agent has yet to count the last. `met` is from before
// the snapshot.
bool HandleState::is_first_to_meet(const ClockSnapshot& seen, Count counted, std::uint64_t met) {
  const std::uint64_t markers = ~(seen.view.markers.signal.marker() + seen.view.markers.vmclock);
  const bool counts = seen.verdict.disruption == Disruption::kMarker || (counted.extra & Count::kAhead) != 0;
  return markers != met && swap_if(met_, met, markers) && counts;
}

// Whatever raised the mark, the count or the thread's last time did so before the snapshot, so by an earlier
// counter.
void HandleState::read_carefully(const Shared& shared, Careful& result, bool doubts) {
  std::atomic<HostTime>& last = this_threads_last();
  Latest& latest = latest_for(shared.member, *shared.latest);
  const Terms& terms = result.seen.terms;
  for (std::uint32_t least = 0;;) {
    const HostTime earlier = load(last);
    const std::uint64_t met = load(met_);
    const Count counted = load(count_);
    const Mark before = mark();
    const std::uint64_t given = load(latest);
    take_snapshot(shared, result.seen);
    result.generation = terms.generation;
    if (result.seen.ended || before.cover.ended() || terms.generation < before.generation) store(lost_, true);
    result.lost = load(lost_);
    if (before.cover.ended()) {
      static_cast<Issued&>(result) = at_mark();
      result.stands = true;
      return;
    }

    const Mark in_force = before.generation < terms.consented ? Mark{} : before;
    Outcome outcome = outcome_of(result.seen, in_force, earlier, shared.member, result.lost);
    result.doubts = is_in_doubt(terms, doubts);
    outcome = doubted_if(result.doubts, outcome);
    if (!leave_trail(shared, result.seen, outcome.reading) ||
        (outcome.mark != before && !swap_mark(before, outcome.mark)))
      continue;
    if (is_first_to_meet(result.seen, counted, met)) least = counted.reported + 1;
    // A loss counts once the handle has a time that it can disrupt, and for good on the next files.
    std::uint32_t disruptions =
        counted.reported + static_cast<std::uint32_t>(outcome.reading.status != Status::kUnsynced);
    if (!result.lost &&
        !count(counted, terms.disruptions, least, outcome.disrupted, outcome.alone, disruptions))
      continue;
    const std::uint64_t guests_epoch = epoch_of(outcome, result.seen);
    lift(outcome.reading,
         outcome.reading.time + lag_behind(trace_of(outcome.reading.time, guests_epoch), given));
    const auto [time, error, status] = outcome.reading;
    if (!outcome.stands) note_latest(latest, given, trace_of(time, guests_epoch));
    note(last, earlier, time);
    const std::uint64_t epoch =
        outcome.alone ? private_epoch(result.lost ? kLostSpell : terms.consented) : guests_epoch;
    result.reading = {ns(time), error.count(), static_cast<std::int32_t>(status), disruptions, epoch};
    result.stands = outcome.stands;
    return;
  }
}

Issued HandleState::at_mark() const {
  const Cover cover = mark().cover;
  const std::uint32_t reported = load(count_).reported + 1;
  if (!cover.present()) return {{0, COTIME_UNBOUNDED, COTIME_UNSYNCED, reported - 1, 0}, 0};
  return {{ns(cover.top()), COTIME_UNBOUNDED, COTIME_HOLDOVER, reported, private_epoch(kLostSpell)}, 0};
}

void HandleState::begin(const ClockSnapshot& first) {
  if (!first.terms.is_set()) return;
  cover_ = Cover::of(first.ceiling.foot(), first.terms.generation).word;
  generation_ = first.terms.generation;
}

// Threads that are still on the earlier files then give the top of its mark, and no more.
void HandleState::take_over(HandleState& earlier, const Terms& first) {
  Mark last = earlier.mark();
  for (; !last.cover.ended(); last = earlier.mark()) {
    const Mark ended{{last.cover.word | Cover::kHeld | Cover::kEnded}, last.generation};
    static_cast<void>(earlier.swap_mark(last, ended));
  }
  // This spoils the swap of any thread that is about to count there.
  Count count = load(earlier.count_);
  while (!swap_if(earlier.count_, count, {count.extra + 1, count.reported})) {
  }
  count_ = {0, count.reported + 2};  // For the loss, and for leaving its private epoch.
  if (!last.cover.present()) return;
  std::uint64_t generation = last.generation;
  if (generation < first.lineage || generation > first.generation) generation = kForeign;
  // On the same page again, it need not wait for another generation.
  if (generation == first.generation && generation > first.consented) --generation;
  cover_ = Cover::of(last.cover.foot(), generation, true).word;
  generation_ = generation;
}

void HandleState::release_if_far_ahead(const ClockSnapshot& first) {
  if (mark().cover.foot() > first.verdict.reading.time + kMostAhead) begin(first);
}

}  // namespace cotime::clock
