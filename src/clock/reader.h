// An application's side of the clock page: what a cotime_clock is.
#pragma once

#include <cotime.h>

#include <atomic>
#include <bit>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "clock/marks.h"
#include "clock/page.h"
#include "clock/surroundings.h"
#include "platform/mapping.h"

namespace cotime::clock {

// Everything that a read takes from outside the entry.
struct Stamp {
  Head head;
  HostTime host;
  RawTime counter;
  std::uint64_t markers_digest;
};

class Reader {
 public:
  // Throws as map_page() does.
  explicit Reader(const std::filesystem::path& page);

  // Other counters are read out of line, so that their arithmetic costs the plain one no registers.
  [[nodiscard, gnu::always_inline]] cotime_reading now() noexcept {
    cotime_reading reading;
    const platform::PlainCounter counter = surroundings_.counter().plain();
    if (counter.scale == 0 || !read_quickly(counter, reading)) [[unlikely]]
      read_otherwise(reading);
    return reading;
  }

  [[nodiscard, gnu::always_inline]] cotime_stamp stamp() noexcept {
    cotime_stamp stamp;
    const platform::PlainCounter counter = surroundings_.counter().plain();
    if (counter.scale == 0 || !stamp_quickly(counter, stamp)) [[unlikely]]
      stamp_otherwise(stamp);
    return stamp;
  }

  [[nodiscard]] cotime_reading convert(const Stamp& stamp) const noexcept;

  // The entry in force.
  [[nodiscard]] Entry entry() const noexcept;

  [[nodiscard]] const platform::Counter& counter() const { return surroundings_.counter(); }

  // Of the region that the last read followed.
  [[nodiscard]] const transport::TranslationPage& translations() const {
    return surroundings_.translations();
  }

 private:
  // The handle's count of disruptions is the entry's plus `extra`, for those that the agent never saw.
  struct alignas(8) Count {
    std::uint32_t extra;
    std::uint32_t reported;  // The highest that was given out ahead of the agent.
  };

  // The last word of Terms, which is loaded whole.
  struct Standing {
    std::uint32_t disruptions;
    Status ceiling;
  };
  static_assert(offsetof(Terms, ceiling) == offsetof(Terms, disruptions) + offsetof(Standing, ceiling));

  [[nodiscard, gnu::always_inline]] static bool rarely(bool condition) {
    return __builtin_expect_with_probability(static_cast<long>(condition), 0, 0.999) != 0;
  }

  [[nodiscard]] static cotime_reading to_c(const Reading& reading, const Terms& terms,
                                           std::uint32_t disruptions) {
    return {ns(reading.time), reading.error.count(), static_cast<std::int32_t>(reading.status), disruptions,
            terms.epoch};
  }

  // The usual case of read_carefully(): a settled, bounded entry, and nothing amiss. Threads that share a
  // physical core pay for each instruction, so each word is loaded where it is used, and none is spilled.
  template <class Source>
  [[nodiscard, gnu::always_inline]] bool read_quickly(const Source& source, cotime_reading& result) {
    // The fence in the counter's read waits for all before it, so all that can comes after.
    const Page& page = page_;
    const Head head = page.head();
    const HostTime host = surroundings_.host_time();
    const RawTime counter = source.now();
    const Page::Slot& entry = page.slot(head.generation());
    const auto word = [&](std::size_t offset) { return entry.load<std::uint64_t>(offset); };

    const auto elapsed = static_cast<std::uint64_t>(ns(counter)) - word(offsetof(Entry, shortcut.start));
    if (rarely(!head.settled()) || rarely(elapsed >= word(offsetof(Entry, shortcut.span)))) return false;
    const auto along = [&](std::size_t leg) {
      return Leg::at(counter, [&](std::size_t offset) { return entry.load<std::int64_t>(leg + offset); });
    };
    const bool slewing = elapsed < word(offsetof(Entry, shortcut.turn));
    const Page& page_afterwards = platform::after(elapsed, page);
    // A branch, which is foreseen, so that the loads do not wait for the counter.
    const auto [time, error] =
        rarely(slewing) ? along(offsetof(Entry, shortcut.slew)) : along(offsetof(Entry, shortcut.target));
    if (rarely(host > time + error)) return false;
    result.time_ns = ns(time);
    result.error_ns = error.count();

    const auto [disruptions, ceiling] = entry.load<Standing>(offsetof(Entry, terms.disruptions));
    result.status = static_cast<std::int32_t>(rarely(error > kSyncedLimit) ? Status::kHoldover : ceiling);
    const Count count = count_.load(std::memory_order_relaxed);
    result.disruptions = disruptions + count.extra;
    if (rarely(result.disruptions < count.reported)) return false;
    result.epoch = word(offsetof(Entry, terms.epoch));
    if (rarely(word(offsetof(Entry, terms.files_digest)) != surroundings_.files_digest())) return false;

    const std::int64_t value = ns(time) + entry.load<std::int64_t>(offsetof(Entry, terms.mark_bias));
    if (rarely(!marks_.has_own())) return false;
    Mark& mark = marks_.own();
    if (rarely(value < mark.given.load(std::memory_order_relaxed)) || rarely(page_afterwards.head() != head))
      return false;
    mark.offered.store(value, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (rarely(surroundings_.markers().digest() != word(offsetof(Entry, terms.markers_digest))) ||
        rarely(page_afterwards.head() != head))
      return false;
    mark.given.store(value, std::memory_order_relaxed);
    return true;
  }

  // Word by word: a copy in wider pieces would wait for these stores to reach the cache.
  template <class Source>
  [[nodiscard, gnu::always_inline]] bool stamp_quickly(const Source& source, cotime_stamp& result) {
    const auto note = [&](std::size_t offset, auto value) {
      result.opaque[offset / 8] = std::bit_cast<std::uint64_t>(value);
    };
    const Page& page = page_;
    const Head head = page.head();
    if (rarely(page.load<std::uint64_t>(head.generation(), offsetof(Entry, terms.files_digest)) !=
               surroundings_.files_digest()) ||
        rarely(doubted_.load(std::memory_order_relaxed) == head.generation())) {
      return false;
    }
    const HostTime host = surroundings_.host_time();
    const RawTime counter = source.now_unordered();
    std::atomic_signal_fence(std::memory_order_seq_cst);
    note(offsetof(Stamp, markers_digest), surroundings_.markers().digest());
    note(offsetof(Stamp, head), head);
    note(offsetof(Stamp, host), host);
    note(offsetof(Stamp, counter), counter);
    return !rarely(page.head() != head);
  }

  void read_otherwise(cotime_reading& result) noexcept;
  void stamp_otherwise(cotime_stamp& result) noexcept;
  [[nodiscard]] cotime_reading read_carefully() noexcept;
  [[nodiscard]] Stamp stamp_carefully() noexcept;
  [[nodiscard]] Stamp ordered_stamp(Head head) const;
  [[nodiscard]] std::optional<cotime_reading> try_read(std::uint32_t number);
  [[nodiscard]] std::optional<Reading> above_marks(const Entry& entry, const Stamp& stamp, std::int64_t limit,
                                                   std::uint64_t state);
  [[nodiscard]] bool outwait_old_course(const Entry& entry, const Stamp& stamp, std::int64_t& limit) const;
  [[nodiscard]] std::uint32_t count_disruptions(const Entry& entry, const Stamp& stamp, bool disrupted);

  platform::Mapping mapping_;
  const Page& page_;
  Surroundings surroundings_;
  MarkFolder folder_;
  MarkFile marks_;
  std::atomic<Count> count_{};
  std::atomic<std::uint64_t> counted_markers_{0};
  // The generation in which a thread saw a disruption. The evidence may fade, but the doubt must not.
  std::atomic<std::uint64_t> doubted_{UINT64_MAX};
  // The state of head and markers in which the course was seen to have passed every earlier reading.
  std::atomic<std::uint64_t> cleared_{0};
};

}  // namespace cotime::clock
