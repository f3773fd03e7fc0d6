// The words from outside a guest that every read of its clock checks. The host writes them, with locked
// instructions, since its own mapping is cached. A guest's may not be, so it has raise_own_marker().
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <ctime>

#include "common/base/random.h"
#include "common/base/time.h"

namespace cotime::records {

// The start of Linux's vmclock page (/dev/vmclock0).
struct VmclockPage {
  static constexpr std::uint32_t kMagic = 0x4b4c4356;

  std::uint32_t magic;
  std::uint32_t size;
  std::uint16_t version;
  std::uint8_t counter_id;
  std::uint8_t time_type;
  std::uint32_t seq_count;
  std::atomic<std::uint64_t> disruption_marker;
};
static_assert(offsetof(VmclockPage, disruption_marker) == 16);

// All that can void a guest's clock, in one word, since each load from a device may cost a microsecond.
struct Signal {
  // Random, because a count could meet its own saved value after a restore. 0 until the first mark.
  static constexpr std::uint64_t kMarker = (std::uint64_t{1} << 40) - 1;
  static constexpr std::uint64_t kOneAlarm = std::uint64_t{1} << 40;
  // A *warning* is an alarm that says nothing against the bounds before it. Those count in the upper byte.
  static constexpr std::uint64_t kOneWarning = std::uint64_t{1} << 48;
  static constexpr std::uint64_t kAlarms = std::uint64_t{0xFFFF} << 40;
  static constexpr std::uint64_t kMarking = std::uint64_t{1} << 56;  // The marker's time is yet to come.
  static constexpr std::uint64_t kHeld = std::uint64_t{1} << 57;     // The alarm stands until it is cleared.
  static constexpr std::uint64_t kVoid = std::uint64_t{1} << 58;     // The host has given up this region.
  static constexpr std::uint64_t kBlind = std::uint64_t{1} << 59;  // The last warning was for a failed read.
  // The top four bits are fixed, so that an absent device's zeros or ones are never a signal.
  static constexpr std::uint64_t kPattern = std::uint64_t{0xF} << 60;
  static constexpr std::uint64_t kFresh = std::uint64_t{0xA} << 60;

  std::uint64_t word = kFresh;

  [[nodiscard]] constexpr std::uint64_t marker() const { return word & kMarker; }
  [[nodiscard]] constexpr std::uint64_t alarms() const { return word & kAlarms; }
  [[nodiscard]] constexpr bool present() const { return (word & kPattern) == kFresh; }
  [[nodiscard]] constexpr bool marking() const { return present() && (word & kMarking) != 0; }
  [[nodiscard]] constexpr bool held() const { return present() && (word & kHeld) != 0; }
  [[nodiscard]] constexpr bool voided() const { return present() && (word & kVoid) != 0; }
  // No clock has a bound while this is false.
  [[nodiscard]] constexpr bool sound() const { return present() && !held() && !voided(); }

  [[nodiscard]] constexpr Signal alarmed(std::uint64_t one = kOneAlarm) const {
    return {(word & ~kAlarms) | ((word + one) & kAlarms)};
  }
  // The alarms that are no warnings.
  [[nodiscard]] constexpr std::uint64_t findings() const { return alarms() % kOneWarning; }
  [[nodiscard]] constexpr bool blind() const { return (word & kBlind) != 0; }

  friend bool operator==(const Signal&, const Signal&) = default;
};

// A time that the reference has passed. Timescale 0 means that none is known.
struct Dated {
  std::uint64_t timescale = 0;
  HostTime time{};
};

// At kHostStatusOffset in the guest's private region. A new region has Signal::kFresh in `signal`, and zeros.
struct alignas(64) HostStatus {
  struct SharedDate {
    std::atomic<std::uint64_t> timescale;
    std::atomic<std::int64_t> time_ns;

    // The second look finds a time that store() has written for another timescale.
    [[nodiscard]] Dated load() const {
      const Dated date{timescale.load(), host_time(time_ns.load())};
      return date.timescale == timescale.load() ? date : Dated{};
    }
    void store(const Dated& date) {
      if (timescale.load() != date.timescale) timescale.store(0);
      time_ns.store(ns(date.time));
      timescale.store(date.timescale);
    }
    // The same for one of several writers. False if another has written since `seen` was loaded.
    [[nodiscard]] bool replace(const Dated& seen, const Dated& date) {
      const auto swap = [](auto& word, auto from, auto to) { return word.compare_exchange_strong(from, to); };
      constexpr std::uint64_t kNone = 0;
      if (seen.timescale != date.timescale && !swap(timescale, seen.timescale, kNone)) return false;
      if (!swap(time_ns, ns(seen.time), ns(date.time))) return false;
      return seen.timescale == date.timescale || swap(timescale, kNone, date.timescale);
    }
  };

  // A read takes these two in one load.
  std::atomic<std::uint64_t> signal_word;
  std::atomic<std::int64_t> host_time_ns;  // A time that the reference has passed, or 0.

  std::atomic<std::uint64_t> timescale;  // Of host_time_ns. 0 until a daemon has served the region.
  // Which clock that is, so that a marker can be dated without the daemon: a clockid_t, or
  // kPtpDevice + N for /dev/ptpN.
  std::atomic<std::int64_t> reference;
  SharedDate marked;                        // When the marker was raised. See last_with_a_date().
  std::atomic<std::uint64_t> dated_marker;  // The marker that `marked` belongs to.
  SharedDate before_alarm;                  // The latest host_time_ns that an alarm has taken away.
  // How often each was raised, for people. Clocks look at the signal alone.
  std::atomic<std::uint64_t> marker;
  std::atomic<std::uint64_t> alarm;
  // A timescale that the host's operator has told the guest to take, however far behind it is.
  std::atomic<std::uint64_t> consented_timescale;
  // Twice what the daemon's time namespace adds to the monotonic clocks, plus 1. It is 0 until a daemon has
  // served the region.
  std::atomic<std::int64_t> namespace_word;
  SharedDate marked_before;  // The latest date that a later marker has taken the place of.
  // The agent writes this one: the timescale that it last saw here.
  std::atomic<std::uint64_t> followed_timescale;

  static constexpr std::int64_t kPtpDevice = 1000;
  static constexpr std::int64_t kUnknownReference = -1;

  [[nodiscard]] Signal signal() const { return {signal_word.load()}; }

  // The name of the last marker that had a date, which is that date, or 0 if it is not known. A marker with
  // no date leaves the time in `marked`.
  [[nodiscard]] std::uint64_t last_with_a_date() const {
    return static_cast<std::uint64_t>(marked.time_ns.load());
  }

  // The first half of transport::raise_marker(): a new marker, which it returns, and then its date. Readers
  // wait until kMarking is cleared.
  template <class Date>
  std::uint64_t begin_marker(Date date) {
    std::uint64_t drawn = 0;
    while (drawn == 0 || drawn == signal().marker()) drawn = random_word() & Signal::kMarker;
    if (!signal().marking()) keep(marked_before, marked.load());
    change([&](std::uint64_t word) { return (word & ~Signal::kMarker) | drawn | Signal::kMarking; });
    // A held alarm says that the reference may have stood still.
    const Dated dated = signal().held() ? Dated{} : date();
    const Dated none{0, host_time(static_cast<std::int64_t>(last_with_a_date()))};
    marked.store(dated.timescale != 0 ? dated : none);
    dated_marker.store(drawn);
    return drawn;
  }

  // A guest calls this after it has suspended itself. It cannot read the host's clock, so the marker has no
  // date.
  void raise_own_marker() {
    static_cast<void>(change_marker({}));
    marker.store(marker.load() + 1, std::memory_order_relaxed);
  }

  // The same for the readers alone, and gives what it makes of `seen`. A plain store to the marker's low half
  // locks no bus, and undoes nothing that the host changes meanwhile.
  [[nodiscard]] Signal change_marker(Signal seen) {
    const auto low_half = [](std::uint64_t word) { return static_cast<std::uint32_t>(word); };
    std::uint32_t drawn = 0;
    while (drawn == 0 || drawn == low_half(signal_word.load()) || drawn == low_half(dated_marker.load()))
      drawn = low_half(random_word());
    asm volatile("movl %1, %0\n\tmfence" : "+m"(signal_word) : "r"(drawn) : "memory");
    return {seen.word - low_half(seen.word) + drawn};
  }

  // The reference stepped, broke its steering limit or failed. Guests start again from fresh evidence.
  void raise_alarm() { alarm_with(0); }

  // Raises a warning that the reference could not be read. It may have been right throughout.
  void warn_of_blindness() { alarm_with(Signal::kBlind, Signal::kOneWarning); }

  // Raises a warning when it is not known whether the reference was right.
  void raise_warning() { alarm_with(0, Signal::kOneWarning); }

  // An alarm, and no guest has a bound until clear_alarm().
  void hold_alarm() { alarm_with(Signal::kHeld); }
  // Raises a warning and holds it, before anything has happened, as when the host is about to suspend.
  void hold_warning() { alarm_with(Signal::kHeld, Signal::kOneWarning); }
  void clear_alarm() {
    change([](std::uint64_t word) { return word & ~Signal::kHeld; });
  }

  // Under a held alarm: another, which leaves the present time. That ties the guest's clock until the host
  // publishes again.
  void date_alarm(const Dated& now) {
    keep(before_alarm, now);
    raise_alarm();
  }

  // Ends a held alarm with a dated one, since the reference may have stood still.
  void lift_alarm(const Dated& now) {
    date_alarm(now);
    clear_alarm();
  }

  // Does nothing if the signal or the time is no longer as it was seen. Every alarm leaves a time of 0, so
  // the time alone would let a writer that was held up follow an alarm with a time from before it.
  void swap_time(Signal seen, std::int64_t before, HostTime now) {
    asm volatile("lock cmpxchg16b %0"
                 : "+m"(signal_word), "+a"(seen.word), "+d"(before)
                 : "b"(seen.word), "c"(ns(now))
                 : "memory", "cc");
  }

  // While no daemon or standby runs. Nobody would have seen the reference step back, so it may be below its
  // last time.
  void withdraw_time() {
    if (const std::int64_t last = host_time_ns.load(); last != 0)
      keep(before_alarm, {timescale.load(), host_time(last)});
    host_time_ns.store(0);
  }

  // Call this before the region is deleted or replaced. Whoever still maps it never has a bound again.
  void make_void() { alarm_with(Signal::kVoid); }

  // Only a reference that can be set ends its timescale by a step.
  [[nodiscard]] bool is_steady() const {
    const std::int64_t clock = reference.load();
    return clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME;
  }

  // An unknown reference is neither.
  [[nodiscard]] bool is_settable() const {
    const std::int64_t clock = reference.load();
    return clock == CLOCK_TAI || clock >= kPtpDevice;
  }

  // The daemon calls this when it admits the guest, or begins another timescale. `unstepped` is a timescale
  // that is known to have ended with no step, or 0.
  void serve(std::uint64_t new_timescale, std::int64_t new_reference, std::uint64_t unstepped = 0) {
    const std::uint64_t before = timescale.load();
    if (before != 0 && before != new_timescale) {
      alarm_with(0, is_steady() || before == unstepped ? Signal::kOneWarning : Signal::kOneAlarm);
      timescale.store(0);
    }
    change([](std::uint64_t word) { return word; });
    reference.store(new_reference);
    timescale.store(new_timescale);
  }

 private:
  // Readers may have been lifted to a time that is kept, and a silent agent does not know it yet. So that
  // time only rises, and does not give way to one that is of no use to their clock.
  [[nodiscard]] bool supersedes(const Dated& next, const Dated& kept) const {
    if (next.timescale == 0) return false;
    if (next.timescale == kept.timescale) return next.time > kept.time;
    return kept.timescale == 0 || kept.timescale != followed_timescale.load();
  }

  void keep(SharedDate& place, const Dated& date) const {
    Dated kept = place.load();
    while (supersedes(date, kept) && !place.replace(kept, date)) kept = place.load();
  }

  [[nodiscard]] static Signal whole(std::uint64_t word) {
    return Signal{word}.present() ? Signal{word} : Signal{};
  }

  template <class Change>
  void change(Change changed) {
    std::uint64_t word = signal_word.load();
    while (!signal_word.compare_exchange_weak(word, changed(whole(word).word))) {
    }
  }

  // The signal changes and the host's time goes in one step. So no reader has seen a later time than is kept.
  void alarm_with(std::uint64_t flags, std::uint64_t one = Signal::kOneAlarm) {
    for (;;) {
      bool raised = false;
      std::uint64_t word = signal_word.load();
      const std::uint64_t served = timescale.load();
      std::int64_t last = host_time_ns.load();
      // Another thread may begin a new timescale meanwhile.
      if (last != 0 && served == timescale.load()) keep(before_alarm, {served, host_time(last)});
      // Under a hold, nobody has a bound to be wrong about.
      const Signal next = whole(word).alarmed(Signal{word}.held() ? Signal::kOneWarning : one);
      asm volatile("lock cmpxchg16b %1"
                   : "=@ccz"(raised), "+m"(signal_word), "+a"(word), "+d"(last)
                   : "b"((next.word & ~Signal::kBlind) | flags), "c"(std::int64_t{0})
                   : "memory");
      if (raised) break;
    }
    alarm.fetch_add(1);
  }
};
static_assert(sizeof(HostStatus) == 128);

constexpr std::size_t kHostStatusOffset = 128;

}  // namespace cotime::records
