#include "clock/page.h"

#include <algorithm>
#include <string>

#include "base/errors.h"

namespace cotime::clock {

PathText text_of(const std::filesystem::path& path) {
  const std::string name = path.empty() ? "" : std::filesystem::absolute(path).string();
  PathText text{};
  if (name.size() >= text.size()) throw BadInput(name + " is longer than 1023 bytes");
  std::ranges::copy(name, text.begin());
  return text;
}

void PathField::set(const PathText& text) {
  for (std::size_t i = 0; i < text.size(); ++i) text_[i].store(text[i], std::memory_order_relaxed);
}

std::filesystem::path beside(const std::filesystem::path& page, const char* suffix) {
  return std::filesystem::weakly_canonical(std::filesystem::absolute(page)) += suffix;
}

void EntryCopy::store(const Entry& entry) {
  const std::uint64_t next = turn.load() + 1;
  slots[next % 2].store(entry);
  own_turn.store(next, std::memory_order_release);
  turn.store(next, std::memory_order_release);
}

Entry EntryCopy::load() const {
  for (;;) {
    const std::uint64_t seen = turn.load();
    if (const Entry entry = slots[seen % 2].load(); turn.load() == seen) return entry;
  }
}

Entry Page::entry() const {
  for (;;) {
    const std::uint64_t generation = head().generation();
    if (const Entry found = load(generation); holds(generation)) return found;
  }
}

bool Page::was_in(std::uint64_t epoch, std::uint64_t generation) const {
  const Head latest = head();
  if (latest.moved()) return false;  // Its head has leapt over the generations of the pages after it.
  const EpochNote* const note = note_on(epoch);
  return note != nullptr && note->since <= generation && generation <= latest.generation() && intact();
}

void Page::bear_witness(std::uint64_t generation, const records::HostStatus& status) {
  void* to = &entries[generation % kEntries].words[offsetof(Entry, witness) / 8];
  const void* from = &status.signal_word;
  asm volatile("movsq" : "+D"(to), "+S"(from) : : "memory");
}

bool Page::leans_on_earlier(Head at) const {
  const Entry entry = load(at.generation());
  return entry.witness == 0 ? !at.settled() : entry.witness != entry.terms.markers.signal.word;
}

std::uint64_t Page::consent_word() const {
  for (;;) {
    const Head seen = head();
    const auto word = summary(seen.generation()).load<std::uint64_t>(offsetof(Summary, consent));
    if (head() == seen) return word;
  }
}

void Page::store(std::uint64_t generation, const Entry& entry, Consent consent) {
  const ClockModel& model = entry.terms.model;
  const auto summary_of = [&](const ClockModel& part) {
    const Shortcut shortcut = shortcut_of(part);
    return Summary{.shortcut = shortcut,
                   .fresh = std::min(shortcut.span, kSilence),
                   .digest = entry.digest(),
                   .epoch = part.epoch,
                   .caveats = {entry.terms.disruptions, part.ceiling},
                   .consent = {std::max(consent.id, Consent::kNone)}};
  };
  const Summary first = summary_of(model.trusted_until > model.slew.anchor ? model : lapsed(model));
  const bool hands_over = first.shortcut.span > Nanos::zero() &&
                          first.shortcut.start + first.shortcut.span == model.trusted_until;
  EpochNote& note = epoch_notes[generation % 2];
  const EpochNote& last = epoch_notes[(generation - 1) % 2];
  note.since.store(last.epoch == model.epoch ? last.since.load() : generation, std::memory_order_release);
  note.consent.store(first.consent.id, std::memory_order_release);
  note.epoch.store(model.epoch, std::memory_order_release);
  entries[generation % kEntries].store(entry);
  summaries[generation % 2].store(first);
  summaries[generation % 2 + kToLapsed].store(hands_over ? summary_of(lapsed(model)) : Summary{});
}

}  // namespace cotime::clock
