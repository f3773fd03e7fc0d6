#include "clock/page/snapshot.h"

#include <algorithm>

namespace cotime::clock {
namespace {

// How far a ceiling may be ahead of an older copy of its page, and still be taken for the true one.
constexpr Nanos kPlausible = std::chrono::seconds{1};

// The second load finds a time that has been written for another timescale.
records::Dated date_in(const records::HostStatus::SharedDate& shared) {
  const records::Dated date{load(shared.timescale), host_time(load(shared.time_ns))};
  return load(shared.timescale) == date.timescale ? date : records::Dated{};
}

// Those of the next generation, if the ceiling has put that in force. They have generation 0 if the page has
// none.
void copy_terms(const Page& page, std::uint64_t head, Cover ceiling, Terms& terms) {
  const auto copy = [&](std::uint64_t generation) {
    return page.slot(generation).read(generation, offsetof(Publication, entry.terms), terms);
  };
  if (ceiling.names(head + 1) && copy(head + 1)) return;
  if (!copy(head)) terms = {};
}

// Members had got as far as the ceiling, unless it is that which has been written over.
Verdict judge_lost(const Terms& terms, Cover ceiling, View view) {
  // The ceiling of a clock that was never set is at zero, until the agent raises it to follow the next.
  if (!terms.is_set() && ceiling.present() && ceiling.foot() > HostTime{})
    return {.held = true, .stand = ceiling.top()};
  HostTime reached = held_time(terms.last.model, terms.published_at);
  const bool plausible =
      ceiling.present() && ceiling.foot() < held_time(terms.next.model, view.counter) + kPlausible;
  if (plausible || ceiling.names(terms.generation)) reached = std::max(reached, ceiling.foot());
  // The new clock may be at a stair's foot, and cannot learn that this handle has stood at its top.
  if (view.host.time > HostTime{}) view.host.time -= kQuantum;
  return judge(terms, Cover::of(reached, terms.generation, true), view);
}

// It is enough if another member has just raised it as far.
bool raise(Ceiling& ceiling, Cover seen, Cover wanted) {
  return swap_if(ceiling, seen.word, wanted.word) || (seen.is_like(wanted) && seen.foot() >= wanted.foot());
}

}  // namespace

View view_of(const Shared& shared, const Markers& known) {
  if (shared.status == nullptr) return {shared.counter.now(), known};
  const records::HostStatus& status = *shared.status;
  // The same markers are seen on both sides of the counter, so no pause has come between them and it.
  for (Markers before = known;;) {
    View view;
    // Before the counter, or it may be later than the reading for no fault of the clock's.
    view.host.time = host_time(load(status.host_time_ns));
    view.host.timescale = load(status.timescale);
    if (before != known || shared.counts_marks) view.marks = load(status.marker);
    view.steady = shared.counts_marks && status.is_steady();
    if (before != known) {
      view.dated_marker = load(status.dated_marker);  // First, since it is stored after its date.
      view.marked = date_in(status.marked);
      view.marked_before = date_in(status.marked_before);
      view.settable = status.is_settable();
    }
    step(Step::kCounter, nullptr);
    view.counter = shared.counter.now();
    _mm_lfence();
    view.markers = {{load(status.signal_word)}, load(shared.vmclock->disruption_marker)};
    if (std::exchange(before, view.markers) != view.markers) continue;
    return view.markers.signal.present() ? view : View{view.counter, view.markers};
  }
}

void add_trail(const Shared& shared, const Terms& terms, View& view) {
  if (shared.trails != nullptr && lacks_a_date(terms, view)) view.trail = shared.trails->highest(terms);
}

void take_snapshot(const Shared& shared, ClockSnapshot& seen) {
  const Page& page = *shared.page;
  const Terms& terms = seen.terms;
  for (;;) {
    const std::uint64_t head = load(page.head);
    const Cover ceiling{load(*shared.ceiling)};
    copy_terms(page, head & ~Page::kEnded, ceiling, seen.terms);
    seen.view = view_of(shared, terms.markers);
    add_trail(shared, terms, seen.view);
    // The terms were in force when the counter was read.
    if (!Cover{load(*shared.ceiling)}.is_like(ceiling) || load(page.head) != head) continue;

    const bool fits = terms.generation != 0 && ceiling.names(terms.generation);
    const bool blind = shared.status == nullptr && terms.markers.signal.present();
    seen.ended = !fits || ceiling.ended() || (head & Page::kEnded) != 0 || blind || !page.intact() ||
                 load(*shared.lost);
    seen.ceiling = fits ? ceiling : Cover{};
    seen.verdict = seen.ended ? judge_lost(terms, ceiling, seen.view) : judge(terms, ceiling, seen.view);
    const Cover wanted = cover_for(terms, seen.verdict);
    if (seen.ended || !shared.member || !terms.is_set() || wanted == ceiling) return;
    seen.ceiling = wanted;  // Never a word that is younger than the counter.
    if (raise(*shared.ceiling, ceiling, wanted) && !load(*shared.lost)) return;
  }
}

}  // namespace cotime::clock
