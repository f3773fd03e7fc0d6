// A reader's side of the protocol: what one handle keeps, and how it makes a reading. Neither kind of read
// makes a system call or waits for anybody.
#pragma once

#include <cotime.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "clock/page/snapshot.h"

namespace cotime::clock {

// How far one handle has read. It has the whole generation, since a handle may lie idle for any time.
struct Mark {
  Cover cover;  // Zeros until the handle has had a time.
  std::uint64_t generation = 0;

  friend bool operator==(const Mark&, const Mark&) = default;
};

// A reading, and the generation that it came from.
struct Issued {
  cotime_reading reading;
  std::uint64_t generation;
};

class HandleState {
 public:
  // What a careful read saw, and made of it.
  struct Careful : Issued {
    ClockSnapshot seen;
    bool stands;          // The counter does not move this handle's clock.
    bool lost;            // The handle's files are lost.
    bool doubts = false;  // No marker may be able to reach it.
  };

  // With `doubts`, the handle has no bound from now until the agent publishes again.
  void read_carefully(const Shared& shared, Careful& result, bool doubts = false);

  // The quick read, for the usual case of a bounded model and nothing amiss. It returns false in any other
  // case. `may_go_on` is asked while the agent is silent.
  template <class Counter, class MayGoOn>
  [[nodiscard, gnu::always_inline]] bool read_quickly(
      const Page& page, Ceiling& ceiling, Latest& members_latest, const records::HostStatus& status,
      const records::VmclockPage& vmclock, const std::atomic<bool>& lost, const bool& member,
      const Counter& counter, MayGoOn may_go_on, Issued& result);

  // A reading at the handle's mark, for a handle that cannot touch its files at all.
  [[nodiscard]] Issued at_mark() const;

  // Call this at the opening. The clock has reached at least its ceiling, and the handle remembers that even
  // if its files are lost.
  void begin(const ClockSnapshot& first);

  // Gives an observer its trail. Call it before any read.
  void leave_trail_in(Trail* trail) { trail_ = trail; }

  // Ends `earlier`, and goes on from its mark and its count, on files whose terms are `first`.
  void take_over(HandleState& earlier, const Terms& first);

  // Call this for a consent, before any other thread has this state.
  void release_if_far_ahead(const ClockSnapshot& first);

  [[nodiscard]] bool has_had_a_time() const { return mark().cover.present(); }
  [[nodiscard]] bool has_read_after(std::uint64_t generation) const { return mark().generation > generation; }

 private:
  // The handle's count of disruptions is the agent's plus `extra`, for those that the agent never saw.
  struct alignas(8) Count {
    // Set in `extra` while the handle is in a private epoch. So only a careful read can leave that.
    static constexpr std::uint32_t kAlone = 1U << 31U;
    // Likewise while the agent has yet to count a disruption, since it would count the next with that one.
    static constexpr std::uint32_t kAhead = 1U << 30U;

    std::uint32_t extra;
    std::uint32_t reported;  // The last that was given out, which may be ahead of the agent's.

    friend bool operator==(const Count&, const Count&) = default;
  };

  // The last time that a thread was given. Only this shows a jump back that stays within the mark's quantum.
  struct alignas(64) Last {
    std::atomic<const void*> owner;  // The first thread that came here.
    std::atomic<HostTime> owners;
    std::atomic<HostTime> others;
  };

  [[nodiscard, gnu::always_inline]] static bool rarely(bool condition) {
    return __builtin_expect_with_probability(static_cast<long>(condition), 0, 0.999) != 0;
  }

  // Thread-local storage will not do: the static kind may be used up when the library is loaded, and the
  // other kind allocates in a thread's first read.
  [[nodiscard, gnu::always_inline]] Last& last_of(const void* thread) {
    return lasts_[reinterpret_cast<std::uintptr_t>(thread) * 0x9E37'79B9'7F4A'7C15U >> (64 - kThreadBits)];
  }

  // The word that holds the latest reading. All members share one. An observer's is shared only by its own
  // threads.
  [[nodiscard, gnu::always_inline]] Latest& latest_for(bool member, Latest& members) {
    return member ? members : latest_;
  }

  // The word may fall, as after a consent, unless another reader has been here since it was `seen`. For that,
  // `seen` must be from before the counter.
  [[gnu::always_inline]] static void note_latest(Latest& latest, std::uint64_t seen, std::uint64_t trace) {
    for (;;) {
      const std::uint64_t found = swap_unless_lost(latest, seen, trace);
      if (std::exchange(seen, found) == found || static_cast<std::int64_t>(found - trace) >= 0) return;
    }
  }

  [[nodiscard]] std::atomic<HostTime>& this_threads_last();
  [[nodiscard]] Mark mark() const;
  [[nodiscard]] bool swap_mark(Mark seen, Mark next);
  [[nodiscard]] bool raise(Ceiling& ceiling, const std::atomic<bool>& lost, bool member, Cover seen,
                           Mark wanted);
  [[nodiscard]] bool leave_trail(Cover wanted, Markers seen, const records::HostStatus* status,
                                 const records::VmclockPage& vmclock);
  [[nodiscard]] bool leave_trail(const Shared& shared, const ClockSnapshot& seen, const Reading& reading);
  [[nodiscard]] static bool note_shared(Last& last, HostTime time);
  [[nodiscard]] bool count(Count seen, std::uint32_t agents, std::uint32_t least, bool disrupted, bool alone,
                           std::uint32_t& reported);
  [[nodiscard]] bool is_in_doubt(const Terms& terms, bool from_now);
  [[nodiscard]] bool is_first_to_meet(const ClockSnapshot& seen, Count counted, std::uint64_t met);
  [[nodiscard]] std::uint64_t private_epoch(std::uint64_t spell) const;

  static constexpr unsigned kThreadBits = 8;

  // These two change in one instruction.
  alignas(64) std::atomic<std::uint64_t> cover_{0};
  std::atomic<std::uint64_t> generation_{0};
  std::atomic<Count> count_{};
  std::atomic<std::uint64_t> met_{0};      // Names the last markers that a careful read saw.
  std::atomic<std::uint64_t> doubted_{0};  // A generation in which it runs on alone, with no bound.
  std::atomic<bool> lost_{false};          // For good, even if the files come to look whole again.
  std::uint64_t name_ = draw_name();
  Trail* trail_ = nullptr;
  alignas(64) Latest latest_{0};
  std::array<Last, std::size_t{1} << kThreadBits> lasts_{};

  [[nodiscard]] static std::uint64_t draw_name();
};

// The fence in the counter's read waits for all before it, so all that can comes after. Threads that share a
// physical core pay for each instruction, so each word is loaded where it is used.
template <class Counter, class MayGoOn>
inline bool HandleState::read_quickly(const Page& page, Ceiling& ceiling, Latest& members_latest,
                                      const records::HostStatus& status, const records::VmclockPage& vmclock,
                                      const std::atomic<bool>& lost, const bool& member,
                                      const Counter& counter, MayGoOn may_go_on, Issued& result) {
  const std::uint64_t head = peek(page.head);
  Latest& latest = latest_for(member, members_latest);
  // Other members have these two in their caches. The fence does not wait for a prefetch, so both misses
  // overlap with the counter's read.
  fetch_to_write(latest);
  fetch_to_read(ceiling);
  step(Step::kCounter, nullptr);
  const RawTime now = counter.now();
  const auto* const summaries = &page.slot(head).word(offsetof(Publication, summaries));
  const auto* summary = summaries;
  const auto word = [&](std::size_t offset) { return peek(summary[offset / 8]); };
  const auto since_start = [&] {
    return static_cast<std::uint64_t>(ns(now)) - word(offsetof(Summary, shortcut.start));
  };

  std::uint64_t elapsed = since_start();
  if (rarely(elapsed >= word(offsetof(Summary, fresh)))) {
    while (elapsed >= word(offsetof(Summary, shortcut.span))) {
      summary += sizeof(Summary) / 8;
      if (summary == summaries + sizeof(Publication::summaries) / 8) return false;
      elapsed = since_start();
    }
    if (elapsed >= word(offsetof(Summary, fresh)) && !may_go_on(now)) return false;
  }
  const auto [time, error] = Shortcut::at(now, elapsed, word);
  const std::uint64_t caveats = word(offsetof(Summary, caveats));
  const Count count = load(count_);
  result = {{ns(time), error.count(), static_cast<std::int32_t>(caveats), count.reported,
             word(offsetof(Summary, epoch))},
            head};
  if (rarely(error > kSyncedLimit)) result.reading.status = COTIME_HOLDOVER;
  if (rarely(static_cast<std::uint32_t>(caveats >> 32U) + count.extra != count.reported)) return false;

  // The loads from here on wait for the counter. A host's time that is ahead only because it is read after
  // that is cleared by the careful read.
  const std::uint64_t zero = platform::zero_after(static_cast<std::uint64_t>(ns(now)));
  const std::uint64_t highest =
      static_cast<std::uint64_t>(ns(time)) + static_cast<std::uint64_t>(error.count());
  const auto [signal, host] = peek_pair(platform::moved_by(zero, status.signal_word));
  if (rarely(signal != word(offsetof(Summary, markers.signal))) ||
      rarely(peek(platform::moved_by(zero, vmclock.disruption_marker)) !=
             word(offsetof(Summary, markers.vmclock))) ||
      rarely(static_cast<std::int64_t>(host) > static_cast<std::int64_t>(highest)))
    return false;
  // The loads that follow it show whether its file was still whole.
  const std::uint64_t given = peek(latest);
  const Cover found{peek(platform::moved_by(zero, ceiling))};
  if (rarely(peek(platform::moved_by(zero, page.head)) != head) || rarely((head & Page::kEnded) != 0) ||
      rarely(load(lost)))
    return false;

  const void* const thread = this_thread();
  Last& last = last_of(thread);
  const bool owns = load(last.owner) == thread;
  if (rarely(time < load(last.owners)) && owns) return false;
  const std::uint64_t trace = trace_of(time, result.reading.epoch);
  // A later time may be from a read that overlaps this one, or from before a jump back. The careful read can
  // tell which, since it loads that word before its counter.
  if (rarely(static_cast<std::int64_t>(given - trace) > 0)) return false;
  const Cover wanted = Cover::of(time, head);
  // An observer does not raise the ceiling, so it finds that lower whenever no member is reading.
  const bool covered = found == wanted || (!member && found.may_rise_to(wanted));
  if (rarely(!covered || load(cover_) != wanted.word) &&
      !(leave_trail(wanted, {{signal}, word(offsetof(Summary, markers.vmclock))}, &status, vmclock) &&
        raise(ceiling, lost, member, found, {wanted, head})))
    return false;
  note_latest(latest, given, trace);
  if (rarely(!owns)) return note_shared(last, time);
  store(last.owners, time);
  return true;
}

}  // namespace cotime::clock
