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
    const std::uint32_t number = marks_.known_number();
    Mark& mark = marks_[number];
    const Head head = page_.head();
    const Entry entry = page_.load<offsetof(Entry, markers) / 8>(head.generation());
    const Count count = count_.load(std::memory_order_relaxed);
    const std::uint32_t disruptions = entry.disruptions + count.extra;
    if (number == MarkFile::kShared || !head.settled() || disruptions < count.reported ||
        entry.files_digest != surroundings_.files_digest()) [[unlikely]] {
      return read_carefully();
    }
    const HostTime host = surroundings_.host_time();
    const RawTime counter = surroundings_.counter().now();
    const auto elapsed = static_cast<std::uint64_t>(ns(counter)) - ns(entry.course.slew.anchor);
    if (elapsed >= static_cast<std::uint64_t>(entry.narrow_span.count()) ||
        platform::after(elapsed, page_).head() != head) [[unlikely]] {
      return read_carefully();
    }
    const Reading reading = reading_at<std::int64_t>(entry.course, counter);
    const std::int64_t value = ns(reading.time) + entry.mark_bias;
    if (host > reading.time + reading.error || value < mark.given.load(std::memory_order_relaxed))
        [[unlikely]]
      return read_carefully();
    mark.offered.store(value, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (surroundings_.markers().digest() != entry.markers_digest || page_.head() != head) [[unlikely]]
      return read_carefully();
    mark.given.store(value, std::memory_order_relaxed);
    return to_c(reading, entry, disruptions);
  }

  [[nodiscard, gnu::always_inline]] Stamp stamp() noexcept {
    const Head head = page_.head();
    if (page_.load_word(head.generation(), offsetof(Entry, files_digest)) != surroundings_.files_digest() ||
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

  [[nodiscard]] static cotime_reading to_c(const Reading& reading, const Entry& entry,
                                           std::uint32_t disruptions) {
    return {ns(reading.time), reading.error.count(), static_cast<std::int32_t>(reading.status), disruptions,
            entry.course.epoch};
  }

  [[nodiscard]] cotime_reading read_carefully() noexcept;
  [[nodiscard]] Stamp stamp_carefully() noexcept;
  [[nodiscard]] Stamp ordered_stamp(Head head) const;
  [[nodiscard]] std::optional<cotime_reading> try_read(std::uint32_t number);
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
