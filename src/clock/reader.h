// An application's side of the clock page: what a cotime_clock is.
#pragma once

#include <cotime.h>

#include <atomic>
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

  // The usual case of read_carefully(): a settled, bounded entry, and nothing amiss.
  [[nodiscard, gnu::always_inline]] cotime_reading now() noexcept {
    // The fence in the counter's read waits for all before it, so all that can comes after.
    const Page& page = page_;
    const Head head = page.head();
    const HostTime host = surroundings_.host_time();
    const RawTime counter = surroundings_.counter().now();
    const auto part = [&]<class Part>(std::size_t offset, Part /*type*/) {
      return page.load<Part>(head.generation(), offset);
    };

    const auto elapsed = static_cast<std::uint64_t>(ns(counter)) - part(offsetof(Entry, shortcut.start), 0UL);
    if (!head.settled() || elapsed >= part(offsetof(Entry, shortcut.span), 0UL)) [[unlikely]]
      return read_carefully();
    Leg leg;
    if (elapsed < part(offsetof(Entry, shortcut.turn), 0UL)) {
      leg = part(offsetof(Entry, shortcut.slew), Leg{});
    } else {
      leg = part(offsetof(Entry, shortcut.target), Leg{});
      asm volatile(
          "");  // Keeps this a branch, which is foreseen, so that the loads do not wait for the counter.
    }
    const Terms terms = part(offsetof(Entry, terms), Terms{});
    if (platform::after(elapsed, page).head() != head) [[unlikely]]
      return read_carefully();

    const Reading reading = leg.at(counter, terms.ceiling);
    const std::int64_t value = ns(reading.time) + terms.mark_bias;
    const Count count = count_.load(std::memory_order_relaxed);
    const std::uint32_t disruptions = terms.disruptions + count.extra;
    const std::uint32_t number = marks_.known_number();
    Mark& mark = marks_[number];
    if (host > reading.time + reading.error || disruptions < count.reported ||
        terms.files_digest != surroundings_.files_digest() || number == MarkFile::kShared ||
        value < mark.given.load(std::memory_order_relaxed)) [[unlikely]] {
      return read_carefully();
    }
    mark.offered.store(value, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (surroundings_.markers().digest() != terms.markers_digest || page.head() != head) [[unlikely]]
      return read_carefully();
    mark.given.store(value, std::memory_order_relaxed);
    return to_c(reading, terms, disruptions);
  }

  [[nodiscard, gnu::always_inline]] Stamp stamp() noexcept {
    const Head head = page_.head();
    if (page_.load<std::uint64_t>(head.generation(), offsetof(Entry, terms.files_digest)) !=
            surroundings_.files_digest() ||
        doubted_.load(std::memory_order_relaxed) == head.generation()) [[unlikely]] {
      return stamp_carefully();
    }
    const HostTime host = surroundings_.host_time();
    const RawTime counter = surroundings_.counter().now_unordered();
    std::atomic_signal_fence(std::memory_order_seq_cst);
    const std::uint64_t markers = surroundings_.markers().digest();
    if (page_.head() != head) [[unlikely]]
      return stamp_carefully();
    return {head, host, counter, markers};
  }

  [[nodiscard]] cotime_reading convert(const Stamp& stamp) const noexcept;

  // The entry in force.
  [[nodiscard]] Entry entry() const noexcept;

  [[nodiscard]] const platform::Counter& counter() const { return surroundings_.counter(); }

 private:
  // The handle's count of disruptions is the entry's plus `extra`, for those that the agent never saw.
  struct alignas(8) Count {
    std::uint32_t extra;
    std::uint32_t reported;  // The highest that was given out ahead of the agent.
  };

  [[nodiscard]] static cotime_reading to_c(const Reading& reading, const Terms& terms,
                                           std::uint32_t disruptions) {
    return {ns(reading.time), reading.error.count(), static_cast<std::int32_t>(reading.status), disruptions,
            terms.epoch};
  }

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
