#include "clock/page/reader.h"

#include "clock/page/prospect.h"
#include "common/platform/lost_pages.h"

namespace cotime::clock {
namespace {

// Lost files vouch for no young stamp, since an agent may have taken its bound back on others. But an agent
// ends the page or claims the region before it goes on, so a page that has lost only its ceiling misses
// nothing.
bool lacks_only_its_ceiling(const Files& files, const Terms& terms) {
  return !Cover{load(files.ceiling_file.word)}.present() && files.page.intact() &&
         (load(files.page.head) & Page::kEnded) == 0 && files.claim().page == files.notes.header.claim &&
         !files.handle.has_read_after(terms.generation);
}

bool was_settled_before(const Files& files, const Confirmed& in_region, std::uint64_t generation) {
  for (const Files* each = &files; each != nullptr; each = each->notes.earlier) {
    if (each->notes.settled.retractions.include(generation)) return false;
    if (each->notes.settled.upholds(generation)) return true;
  }
  return in_region.include(generation);
}

// The agent will take the young stamps back when it sees the same, but it may be down.
bool bodes_ill(const HandleState::Careful& read) {
  const ClockSnapshot& seen = read.seen;
  // On lost files the clock is held whatever the counter does.
  const bool held_for_loss = read.lost && seen.verdict.disruption == Disruption::kWentBack;
  return read.doubts || (!held_for_loss && effect_of(seen.verdict.disruption, seen.terms.markers.signal,
                                                     seen.view.markers.signal) >= BoundEffect::kUnknowable);
}

}  // namespace

Issued Reader::read_otherwise() noexcept {
  const auto read = [this]() -> Issued {
    const Files& mapped = files();
    const platform::Counter& counter = mapped.notes.shared.counter;
    if (Issued given; counter.plain().scale == 0 && read_quickly(mapped, counter, given)) return given;
    HandleState::Careful result;
    read_carefully(result);
    return {result.reading, result.generation};
  };
  return platform::unless_unmendable(read, [this] { return files().handle.at_mark(); });
}

void Reader::read_carefully(HandleState::Careful& result) {
  bool doubts = false;
  bool has_followed = false;
  for (;;) {
    const Files& mapped = files();
    mapped.handle.read_carefully(mapped.notes.shared, result, std::exchange(doubts, false));
    if (has_followed && &files() == &mapped) break;
    const Tracker::Advice advice = tracker_.attend(mapped, result);
    if (advice == Tracker::Advice::kKeep) return;
    doubts = advice == Tracker::Advice::kDoubt;
    has_followed = advice == Tracker::Advice::kFollowed;
  }
  // SYNCED also says that the read was quick.
  if (cotime_reading& reading = result.reading; reading.status == COTIME_SYNCED) {
    reading.status = COTIME_HOLDOVER;
    reading.error_ns = COTIME_UNBOUNDED;
  }
}

Outlook Reader::outlook() noexcept {
  const auto read = [this]() -> Outlook {
    HandleState::Careful result;
    read_carefully(result);
    if (result.reading.status != COTIME_SYNCED) return {result.reading, HostTime{}, result.stands};
    const Prospect prospect = prospect_at(result.seen.terms, result.seen.view.counter);
    return {result.reading, prospect.synced_until, false, prospect.widest};
  };
  return platform::unless_unmendable(
      read, [this] { return Outlook{files().handle.at_mark().reading, HostTime{}, true}; });
}

void Reader::convert(std::span<const cotime_stamp> stamps, cotime_reading* readings) noexcept {
  // Only a read finds out that the files are lost, and follows. As a rule, it leaves one more word to load.
  const Files& mapped = files();
  Issued given{};
  std::uint64_t sound_since = UINT64_MAX;
  if (read_plainly(given)) {
    const std::uint64_t since =
        peek(mapped.page.slot(given.generation).word(offsetof(Publication, sound_since)));
    if (peek(mapped.page.head) == given.generation && !mapped.notes.lost) sound_since = since;
  }
  Confirmed in_region;
  const auto fetch = [&] {
    for (HandleState::Careful result;;) {
      const Files& current = files();
      read_carefully(result);
      const bool vouches =
          (!result.lost || lacks_only_its_ceiling(current, result.seen.terms)) && !bodes_ill(result);
      const Record record = vouches ? record_on(current.page, result.seen.terms) : settled_on(current.page);
      in_region = current.confirmed().read().value_or(Confirmed{});
      if (&files() == &current) return record;
    }
  };
  std::optional<Record> record;
  convert_stamps(stamps, readings, [&](std::uint64_t generation) {
    if (generation >= sound_since && generation <= given.generation) return true;
    if (!record) record = platform::unless_unmendable(fetch, [] { return Record{}; });
    if (record->retractions.include(generation)) return false;  // A drift can reach back past a confirmation.
    return record->upholds(generation) || was_settled_before(files(), in_region, generation);
  });
}

}  // namespace cotime::clock
