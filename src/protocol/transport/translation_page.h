// The page of a guest's region from which applications take UTC and TAI, with no agent in between.
//
// The daemon keeps no state about it, so a restarted one carries on the history that it finds.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>

#include "protocol/records/translation.h"
#include "protocol/transport/checksummed.h"

namespace cotime::transport {

constexpr std::size_t kTranslationPageOffset = 4096;

class alignas(4096) TranslationPage {
 public:
  static constexpr std::size_t kPastSegments = 27;

  // `segment` is the snapshot's. The segment before it goes into the history. Every store is made by `copy`,
  // as in Checksummed::store_by(). False if that gave up, which leaves the page as a writer's death would.
  template <class Copy>
  [[nodiscard]] bool publish(const Snapshot<records::Translation>& snapshot, const records::Segment& segment,
                             Copy copy) {
    const auto set = [&copy](auto& word, auto value) { return copy(&word, &value, 1); };
    if (open_from_.load(std::memory_order_relaxed) != ns(segment.from)) {
      if (const auto last = last_published()) {
        const std::uint64_t closed = closed_.load(std::memory_order_relaxed);
        if (!past_[closed % kPastSegments].store_by(copy, Snapshot<records::Segment>::of(last->segment)) ||
            !set(closed_, closed + 1) || !set(doubtful_until_, ns(doubtful_until(last->segment, segment))))
          return false;
      }
      if (!set(open_from_, ns(segment.from))) return false;
    }
    // Two copies, so that a writer that stops half-way leaves a whole one. The turn comes last, for latest().
    const std::uint64_t turn = turn_.load(std::memory_order_relaxed) + 1;
    const auto show = [&](const Snapshot<records::Translation>& shown) {
      return copies_[turn % 2].store_by(copy, shown) && set(turn_, turn);
    };
    const HostTime doubtful = host_time(doubtful_until_.load(std::memory_order_relaxed));
    if (doubtful <= std::max(segment.unbroken_since, HostTime{})) return show(snapshot);
    records::Translation later = snapshot.value().value_or(records::Translation{});
    later.segment.unbroken_since = doubtful;
    return show(Snapshot<records::Translation>::of(later));
  }

  // Use this only if the page has a single writer.
  void publish(const Snapshot<records::Translation>& snapshot, const records::Segment& segment) {
    static_cast<void>(publish(snapshot, segment, [](void* to, const void* from, std::size_t count) {
      for (std::uint64_t word = 0; count-- > 0;) {
        std::memcpy(&word, static_cast<const std::byte*>(from) + count * sizeof word, sizeof word);
        asm volatile("movq %1, %0" : "=m"(static_cast<std::uint64_t*>(to)[count]) : "r"(word) : "memory");
      }
      return true;
    }));
  }

  [[nodiscard]] std::optional<records::Translation> latest() const {
    for (std::uint64_t turn = turn_.load(std::memory_order_acquire);;) {
      const auto translation = copies_[turn % 2].load().value();
      if (translation) return translation;
      // A copy is torn only if the daemon has moved on, or the page is damaged.
      const std::uint64_t next = turn_.load(std::memory_order_acquire);
      if (next == turn) return std::nullopt;
      turn = next;
    }
  }

  // Reads the page for the daemon. It tries only once, since a guest could keep latest() retrying.
  [[nodiscard]] std::optional<records::Translation> last_published() const {
    return copies_[turn_.load(std::memory_order_relaxed) % 2].load().value();
  }

  // True if a writer with another model has begun to leave `segment`, or has gone on to a later one. To
  // publish it again would pass for a reference that was set back, and take the bound from all of its past.
  [[nodiscard]] bool has_passed(const records::Segment& segment) const {
    const auto last = last_published();
    if (!last || last->segment.timescale != segment.timescale) return false;
    if (last->segment.from != segment.from) return segment.from < last->segment.until;
    return open_from_.load(std::memory_order_relaxed) != ns(segment.from) ||
           host_time(doubtful_until_.load(std::memory_order_relaxed)) > last->segment.unbroken_since;
  }

  // It changes with each publication.
  [[nodiscard]] const std::atomic<std::uint64_t>& turn() const { return turn_; }

  // How many segments have ever gone into the history.
  [[nodiscard]] std::uint64_t closed() const { return closed_.load(std::memory_order_acquire); }

  // Empty or a later one, if that one has been overwritten.
  [[nodiscard]] std::optional<records::Segment> past(std::uint64_t number) const {
    return past_[number % kPastSegments].load().value();
  }

 private:
  // A reference that was set back passes some times twice, and a reading does not say which time it means. So
  // a fresh start claims nothing that an earlier segment may have claimed.
  [[nodiscard]] static HostTime doubtful_until(const records::Segment& last, const records::Segment& next) {
    if (last.timescale != next.timescale) return {};
    const bool afresh = (next.flags & records::Segment::kFirst) != 0 || next.from < last.until;
    const HostTime until = std::min(last.until, HostTime::max() - records::kLongestUnwatched);
    if (!afresh) return last.unbroken_since;
    return std::max({last.unbroken_since, until + records::kLongestUnwatched, reached_unwatched(last, next)});
  }

  // Guests read on while no daemon looks. If the reference was then set back, its offset to UTC shows how
  // far.
  [[nodiscard]] static HostTime reached_unwatched(const records::Segment& last,
                                                  const records::Segment& next) {
    constexpr double kMost = 0x1p61;  // The guest may have written `last`.
    const double span = real(last.until.time_since_epoch()) - real(last.from.time_since_epoch());
    const double set_back =
        static_cast<double>(Int128{next.offset.count()} - last.offset.count()) - last.rate * span;
    const bool shows = (next.flags & records::Segment::kSettable) != 0 && set_back > 0;
    return shows ? next.from + Nanos{static_cast<std::int64_t>(std::min(set_back, kMost))} : HostTime{};
  }

  std::atomic<std::uint64_t> turn_;
  std::atomic<std::uint64_t> closed_;
  std::atomic<std::int64_t> open_from_;
  std::atomic<std::int64_t> doubtful_until_;  // No segment from now on has a bound before this.
  std::array<Checksummed<records::Translation>, 2> copies_;
  std::array<Checksummed<records::Segment>, kPastSegments> past_;
};
static_assert(sizeof(TranslationPage) == 4096);

}  // namespace cotime::transport
