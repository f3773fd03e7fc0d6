// An application's side of the clock page: it makes readings, in order. It writes nothing outside itself, and
// holds no descriptor.
#pragma once

#include <cotime.h>

#include <atomic>
#include <bit>
#include <cstdint>
#include <filesystem>
#include <span>

#include "clock/high_water.h"
#include "clock/tracker.h"
#include "platform/lost_pages.h"

namespace cotime::clock {

// What a cotime_stamp holds: a reading, and the entry that gave it, which may later be found wrong.
struct Stamp {
  enum class Kind : std::uint64_t { kUnbounded, kDisrupted, kBounded };

  Head head;
  HostTime time;    // The reading. In a bounded stamp of release 0.4.0, the host's published time.
  RawTime counter;  // Or, in a stamp without a bound, its epoch.
  Kind kind;
};

// A reading, and what lies ahead of it.
struct Outlook {
  cotime_reading reading;
  HostTime synced_until;  // Zero unless the reading is SYNCED.
  bool stands;            // The clock is waiting for the host, and the counter does not move it.
};

class Reader {
 public:
  // Throws std::system_error, with the errors of cotime_open().
  explicit Reader(const std::filesystem::path& page);

  [[nodiscard]] cotime_reading now() noexcept {
    return platform::unless_unmendable([this] { return read(); }, [this] { return at_mark(); });
  }

  [[nodiscard]] cotime_stamp stamp() noexcept {
    return platform::unless_unmendable([this] { return take_stamp(); }, [this] { return stamp_at_mark(); });
  }

  [[nodiscard]] Outlook outlook() noexcept;

  void convert(std::span<const cotime_stamp> stamps, cotime_reading* readings) noexcept;

  // The entry in force.
  [[nodiscard]] Entry entry() const noexcept;

  [[nodiscard]] platform::Counter counter() const { return tracker_.pair().notes.counter; }

  // The page and the region that the last read followed.
  [[nodiscard]] const Pair& pair() const { return tracker_.pair(); }

 private:
  // The handle's count of disruptions is the entry's plus `extra`, for those that the agent never saw.
  struct alignas(8) Count {
    std::uint32_t extra;
    std::uint32_t reported;  // The last that was given out, which may be ahead of the agent's.
  };

  struct CarefulRead {
    HighWater::Mark mark;
    bool wary = false;
    const Pair* pair = nullptr;
    bool behind_mark = false;
    Consent consent;
    Head head;
    Entry entry;
    View view;
    Verdict verdict;
    std::uint32_t disruptions = 0;
    bool salvaged = false;        // The entry is not from the page,
    std::uint64_t copy_turn = 0;  // but from the copy as it was then.
    bool called_kernel = false;
    std::uint64_t private_epoch = 0;  // Takes the place of the entry's, unless it is 0.

    // The one case in which the mark does not hold.
    [[nodiscard]] bool is_released() const { return consent.is_news_after({mark.key}); }
    [[nodiscard]] HighWater::Mark mark_at(HostTime time) const {
      return {is_released() ? consent.id : mark.key, time};
    }
  };

  [[nodiscard, gnu::always_inline]] static bool rarely(bool condition) {
    return __builtin_expect_with_probability(static_cast<long>(condition), 0, 0.999) != 0;
  }

  // Moves on to the summary that covers `elapsed`. False if none does, or it is time to look whether a silent
  // agent has moved to another page.
  [[nodiscard, gnu::always_inline]] bool find_cover(const Slot<Summary>*& summary, RawTime counter,
                                                    std::uint64_t elapsed) const {
    constexpr std::size_t kSpan = offsetof(Summary, shortcut.span);
    if (!rarely(elapsed >= summary->load<std::uint64_t>(offsetof(Summary, fresh)))) return true;
    if (elapsed >= summary->load<std::uint64_t>(kSpan)) summary += Page::kToLapsed;
    return elapsed < summary->load<std::uint64_t>(kSpan) && !tracker_.look_is_due(counter);
  }

  // The usual case of read_carefully(): a settled, bounded entry, and nothing amiss. Threads that share a
  // physical core pay for each instruction, so each word is loaded where it is used, and none is spilled.
  template <class Counter, class Note>
  [[nodiscard, gnu::always_inline]] bool read_quickly(const Pair& pair, const Counter& source,
                                                      cotime_reading& result, Note note) {
    // The fence in the counter's read waits for all before it, so all that can comes after.
    const Page& page = pair.page;
    const Head head = page.head();
    const HighWater::Mark mark = high_water_.load();
    const RawTime counter = source.now();
    note(head, counter);
    const Slot<Summary>* summary = &page.summary(head.generation());
    const auto word = [&](std::size_t offset) { return summary->load<std::uint64_t>(offset); };

    const auto elapsed = static_cast<std::uint64_t>(ns(counter)) - word(offsetof(Summary, shortcut.start));
    if (rarely(!head.ordinary()) || !find_cover(summary, counter, elapsed)) return false;
    const auto [time, error] = Shortcut::at(counter, elapsed, word);
    // A host's time that is ahead only because it was read after the counter is cleared by the careful read.
    const auto [digest, host] = pair.glance(elapsed);
    if (rarely(digest != word(offsetof(Summary, digest))) || rarely(host > time + error)) return false;
    result.time_ns = ns(time);
    result.error_ns = error.count();

    const auto [disruptions, ceiling] = summary->load<Summary::Caveats>(offsetof(Summary, caveats));
    result.status = static_cast<std::int32_t>(rarely(error > kSyncedLimit) ? Status::kHoldover : ceiling);
    const Count count = count_.load(std::memory_order_relaxed);
    result.disruptions = disruptions + count.extra;
    result.epoch = word(offsetof(Summary, epoch));
    const Consent consent = pair.consent(word(offsetof(Summary, consent)), result.epoch);
    return !rarely(result.disruptions != count.reported) && !rarely(wary_.load(std::memory_order_relaxed)) &&
           !rarely(consent.is_news_after({mark.key})) && !rarely(time < mark.time) &&
           !rarely(platform::after(elapsed, page).head() != head) &&
           high_water_.raise(mark, {mark.key, time});
  }

  template <class Counter>
  [[nodiscard, gnu::always_inline]] bool stamp_quickly(const Pair& pair, const Counter& source,
                                                       cotime_stamp& result) {
    cotime_reading reading;
    Stamp stamp{.kind = Stamp::Kind::kBounded};
    if (!read_quickly(pair, source, reading, [&](Head head, RawTime counter) {
          stamp.head = head;
          stamp.counter = counter;
        }))
      return false;
    stamp.time = host_time(reading.time_ns);
    result = std::bit_cast<cotime_stamp>(stamp);
    return true;
  }

  // Other counters are read out of line, so that their arithmetic costs the plain one no registers.
  [[nodiscard, gnu::always_inline]] cotime_reading read() {
    cotime_reading reading;
    const Pair& pair = tracker_.pair();
    const platform::PlainCounter counter{pair.notes.plain_scale};
    if (counter.scale == 0 || !read_quickly(pair, counter, reading, [](Head, RawTime) {})) [[unlikely]]
      read_otherwise(reading);
    return reading;
  }

  [[nodiscard, gnu::always_inline]] cotime_stamp take_stamp() {
    cotime_stamp stamp;
    const Pair& pair = tracker_.pair();
    const platform::PlainCounter counter{pair.notes.plain_scale};
    if (counter.scale == 0 || !stamp_quickly(pair, counter, stamp)) [[unlikely]]
      stamp_otherwise(stamp);
    return stamp;
  }

  // For a handle that cannot touch its files at all.
  [[nodiscard]] cotime_reading at_mark() noexcept;
  [[nodiscard]] cotime_stamp stamp_at_mark() noexcept;

  void convert_by_entries(std::span<const cotime_stamp> stamps, cotime_reading* readings);
  void read_otherwise(cotime_reading& result) noexcept;
  void stamp_otherwise(cotime_stamp& result) noexcept;
  [[nodiscard]] CarefulRead read_carefully() noexcept;
  [[nodiscard]] bool try_read(CarefulRead& found);
  void wait_for_model(const CarefulRead& found, HostTime highest);
  [[nodiscard]] bool stays_on_page(CarefulRead& found);
  void leave(const CarefulRead& found, Pair& next);
  [[nodiscard]] static bool stay_behind(CarefulRead& found);
  void run_on(CarefulRead& found);
  void run_on_alone(CarefulRead& found);
  [[nodiscard]] bool is_ahead_of_others(const CarefulRead& found) const;
  void keep_doubt(CarefulRead& found);
  [[nodiscard]] bool keep_order(CarefulRead& found);
  [[nodiscard]] bool count_disruptions(CarefulRead& found);

  // Set while reads must be careful: from a reading without a bound until the model has passed it.
  std::atomic<bool> wary_{false};
  std::atomic<Count> count_{};
  Tracker tracker_;
  std::atomic<std::uint64_t> counted_digest_{0};
  // The generation in which a thread saw a disruption. The evidence may fade, but the doubt must not.
  std::atomic<std::uint64_t> doubted_{UINT64_MAX};
  // The unsettled generation whose model was seen to have passed every earlier reading.
  std::atomic<std::uint64_t> outwaited_{UINT64_MAX};
  std::atomic<HostTime> gave_up_at_{HostTime::min()};  // The highest that the mark was raised to instead.
  // The time less the counter when this handle last stood at a marker, and the generation then.
  std::atomic<HostTime> stood_{};
  std::atomic<std::uint64_t> stood_in_{UINT64_MAX};
  HighWater high_water_;  // No reading is below it, but by a consent that it has not yet met.
  HighWater running_on_{
      {}};  // The time less the counter, since a marker that no agent will take into account.
};

}  // namespace cotime::clock
