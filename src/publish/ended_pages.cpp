#include "publish/ended_pages.h"

#include <algorithm>

#include "clock/epoch.h"
#include "publish/allowance.h"

namespace cotime::clock {
namespace {

using transport::PromptStore;

// Only a handle that cannot follow stays on one, and it stands still once its page is dropped.
constexpr std::size_t kMostPages = 8;
// So that nothing that a handle notes of an ended page's generations fits the new page's.
constexpr std::uint64_t kToEnded = std::uint64_t{1} << 58;

}  // namespace

// The page is flagged first and stopped afterwards, so that it stops no lower than any reading of it.
void EndedPages::add(MappedPair& pair, Head head, const Entry& last, const Markers& markers,
                     const ReadClock& read) {
  pages_.reserve(kMostPages);  // Nothing may throw once the pair has been taken.
  Pair& old = *pair;
  old.page.ending = old.copy.ending = 1;
  old.page.head_word = head.word | Head::kMoved;
  // The next slot, since readers still use the one in force.
  Ended ended{nullptr, head.generation() + 1 + kToEnded, last, {old.page.consent_word()}};
  ended.entry.witness = 0;
  ended.entry.terms = {
      .model = unbounded({.ceiling = last.terms.model.ceiling, .epoch = last.terms.model.epoch}),
      .markers = markers,
      .disruptions = last.terms.disruptions};

  // Readers that have given up waiting run on until the store, so it is dropped if it comes late.
  const auto stop = [&](std::atomic<std::uint64_t>& word, std::uint64_t value, auto write) {
    for (Allowance allowed;; allowed.note_failure()) {
      const PromptStore attempt(allowed.timer());
      const auto [counter, time] = read();
      ended.raise_to(time);
      write();
      PromptStore::watch();
      if (old.notes.counter.now() - counter <= allowed.lateness() && PromptStore::commit(word, value)) return;
    }
  };
  stop(old.page.head_word, Head::of(ended.generation, true).word | Head::kMoved,
       [&] { old.page.store(ended.generation, ended.entry, ended.consent); });
  const std::uint64_t turn = old.copy.turn + 1;
  stop(old.copy.turn, turn, [&] { old.copy.slots[turn % 2].store(ended.entry); });

  ended.pair = std::move(pair);
  ended.stand_at({});  // Both at the later of the two times.
  // The first two stay, since the writer's counter points into one of them.
  if (pages_.size() == kMostPages) pages_.erase(pages_.begin() + 2);
  pages_.push_back(std::move(ended));
  old.page.ending = old.copy.ending = 0;
}

void EndedPages::follow(const Terms& terms, HostTime time) {
  for (Ended& ended : pages_) {
    if (!ended.entry.terms.is_set() && terms.is_set())
      ended.entry.terms.model = {.ceiling = Status::kHoldover, .epoch = terms.model.epoch - kNextSetting};
    ended.stand_at(time);
  }
}

void EndedPages::Ended::raise_to(HostTime time) {
  ClockModel& model = entry.terms.model;
  model.slew = model.target = {RawTime{}, std::max(time, model.target.time), {}};
}

void EndedPages::Ended::stand_at(HostTime time) {
  raise_to(time);
  pair->page.store(++generation, entry, consent);
  pair->copy.store(entry);
  pair->page.head_word = Head::of(generation, true).word | Head::kMoved;
}

}  // namespace cotime::clock
