#include "library/api/sleeper.h"

#include <poll.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>

#include "common/base/kernel_clocks.h"
#include "common/platform/lost_pages.h"

namespace cotime::clock {
namespace {

using namespace std::chrono_literals;

// A backup leaves it to the other thread to notice a marker soon.
constexpr Nanos kBackupSlice = 10ms;
// For the way from the wake-up back to the caller, while it is cold.
constexpr Nanos kWarmUp = 5us;
// A wait shorter than this is not worth a late end to find out whether it could sleep.
constexpr Nanos kShortestWait = 45us;
constexpr Nanos kLeastLateness = 2us;  // Below this the steps would round to nothing.
// Only a sleep shows how late wake-ups are now. A quarter of the 200 ms that RealtimeKit allows without one.
constexpr Nanos kStale = 50ms;
// After that, the soonest of so many is the new median. One alone is too often disturbed.
constexpr int kTrials = 3;
// By default the kernel stops real-time threads that sleep for under a twentieth of the time. In a VM, half
// of a short sleep still counts as running.
constexpr int kTimeForEachSleep = 7;
// Several margins' worth. A clock that still has not got there is holding, and may for long.
constexpr std::uint64_t kMostSpins = 200'000;

// A plain sleep is seldom later than this, unless its core is taken.
constexpr Nanos kHeldUp = 100us;
// A thread gives way once it has had kMostHoldUps more than one in kEndsPerHoldUp. One long stall, or one end
// of a slow loop, counts as up to kMostWeight of them. Before its first spell it bears kPatience times as
// many, since a lone thread under a noisy hypervisor is better off spinning.
constexpr std::int64_t kEndsPerHoldUp = 32;
constexpr std::int64_t kPatience = 4;
constexpr std::int64_t kMostHoldUps = 16;
constexpr std::int64_t kMostWeight = 4;
// Each try at spinning costs some late ticks, so a spell lasts for many waits. It is kSpellGrowth times as
// long as the last, less the time that the thread has since got by without one.
constexpr int kWaitsInSpell = 100;
constexpr int kSpellGrowth = 4;
constexpr Nanos kShortestSpell = 250ms;
constexpr Nanos kLongestSpell = 8s;
// After a spell, the latest wake-ups are more likely to be the neighbours' doing than the machine's.
constexpr int kMostPromptWakeUps = 3;

// For each CPU. Threads whose long spins have won them a core are never held up themselves, and learn of the
// crowd only from this.
constinit std::array<HeldUpThreads, 64> held_up_on{};
constexpr Nanos kHeededFor = 1s;

HeldUpThreads& held_up_here() {
  return held_up_on[static_cast<unsigned>(::sched_getcpu()) % held_up_on.size()];
}

constinit thread_local WakeUps wake_ups;
constinit thread_local Crowding crowding;
constinit thread_local int interrupter = -1;

// Settles where one sample in `odds` is higher.
Nanos follow_quantile(Nanos estimate, Nanos sample, int odds) {
  const Nanos step = estimate / 8;
  return std::clamp(sample > estimate ? estimate + step : estimate - step / (odds - 1), kLeastLateness,
                    kMostLateness);
}

}  // namespace

bool WakeUps::stale(RawTime now) const { return !learned_ || std::chrono::abs(now - *learned_) > kStale; }

void WakeUps::learn(Nanos lateness, RawTime now) {
  if (stale(now)) {
    trials_ = kTrials;
    median_ = kMostLateness;
  }
  rested_until_ = std::clamp((learned_ ? rested_until_ : now + kStale) +
                                 kTimeForEachSleep * (kShortestSleep + std::min(lateness, kMostLateness)),
                             now - kStale, now + 2 * kStale);
  if (lateness <= kMostLateness) {
    lateness = std::max(lateness, kLeastLateness);
    median_ = trials_ > 0 ? std::min(median_, lateness) : follow_quantile(median_, lateness, 2);
    margin_ = follow_quantile(margin_, lateness, 200);
    prompt_ = std::max(lateness < prompt_ ? prompt_ - prompt_ / 8 : prompt_ + prompt_ / 56, kLeastLateness);
    trials_ = std::max(trials_ - 1, 0);
  }
  learned_ = now;
}

Nanos WakeUps::lead(Nanos span, Punctuality punctuality, RawTime now) const {
  // With no recent sleep to go by, hope for the best. That leads to one.
  const Nanos usual = stale(now) || trials_ > 0 ? Nanos::zero() : median_;
  if (punctuality == Punctuality::kBackup) return usual;
  // A short wait gives up part of its margin to sleep for a third of its length, but never so much that a
  // usual wake-up would be late.
  const Nanos given_up = span < kShortestWait ? span / 3 : std::max(span / 3, kShortestSleep + kWarmUp);
  const Nanos lead = std::max(std::min(margin_, span - given_up), usual * 3 / 2) + kWarmUp;
  // A late tick does less harm than the throttle, which stops the core's other real-time threads too.
  const bool must_sleep = !stale(now) && now > rested_until_ && span >= kShortestWait;
  return must_sleep ? std::min(lead, span - kShortestSleep) : lead;
}

void HeldUpThreads::note(const void* thread, RawTime now) {
  auto* entry = std::ranges::find(entries_, thread, [](const Entry& each) { return each.thread.load(); });
  if (entry == entries_.end())
    entry = std::ranges::min_element(entries_, {}, [](const Entry& each) { return each.time.load(); });
  entry->thread = thread;
  entry->time = now;
}

RawTime HeldUpThreads::crowded_since() const {
  RawTime oldest = RawTime::max();
  for (const Entry& entry : entries_) oldest = std::min(oldest, entry.time.load());
  return oldest;
}

void Crowding::note_end(Nanos late, Nanos span) {
  if (gives_way() || span <= Nanos::zero()) return;
  const std::int64_t weight = std::clamp<std::int64_t>(span / kNotice, 1, kMostWeight);
  if (late > kHeldUp) {
    hold_ups_ += kEndsPerHoldUp * (weight + std::min(late / span, kMostWeight - weight));
  } else {
    hold_ups_ = std::max<std::int64_t>(
        hold_ups_ - weight * (state_ == State::kWary || is_in_crowd_ ? 1 : kPatience), 0);
  }
}

// A lead hides a late wake-up from the wait's end. So in a crowd the wake-up itself counts. A thread that
// outranks the crowd wakes promptly, and goes on as before.
void Crowding::note_wake_up(Nanos delay, RawTime crowded_since) {
  is_in_crowd_ = crowded_since > began_ + spell_ && std::chrono::abs(asked_ - crowded_since) < kHeededFor;
  if (is_in_crowd_) note_end(delay, kNotice);
}

Nanos Crowding::limit(Nanos wanted, Nanos prompt, Nanos span, RawTime now) {
  asked_ = now;
  const auto next_spell = [&] { return kSpellGrowth * spell_ - (std::chrono::abs(now - began_) - spell_); };
  if (hold_ups_ >= kMostHoldUps * kEndsPerHoldUp) {
    const Nanos for_many_waits = kWaitsInSpell * std::min(span, kLongestSpell);
    spell_ = std::min(std::max({next_spell(), for_many_waits, kShortestSpell}), kLongestSpell);
    began_ = now;
    hold_ups_ = 0;
  }
  const bool was_crowded = next_spell() > Nanos::zero();
  state_ = std::chrono::abs(now - began_) < spell_ ? State::kGivingWay
           : was_crowded                           ? State::kWary
                                                   : State::kFree;
  if (state_ == State::kFree) return wanted;
  return state_ == State::kWary ? std::min(wanted, kMostPromptWakeUps * prompt + kWarmUp)
                                : std::min(prompt, span / 3);
}

Nanos lead_for(const Reader& reader, Nanos span, Punctuality punctuality) {
  const RawTime now = reader.counter().now_unordered();
  return crowding.limit(wake_ups.lead(span, punctuality, now), wake_ups.prompt(), span, now);
}

void tell_agent(const Reader& reader, const PeriodicWait& wait) noexcept {
  const Files& files = reader.files();
  if (!files.notes.shared.member) return;
  const auto post = [&] {
    const RawTime now = files.notes.shared.counter.now_unordered();
    const SleepPattern pattern{now + wait.left - wait.lead, wait.period, wait.spare - wait.lead,
                               ::sched_getcpu()};
    const_cast<CycleTable&>(files.ceiling_file.cycles).post(pattern, wait.phase, now);
    return true;
  };
  platform::unless_unmendable(post, [] { return false; });
}

Nanos Approach::next_sleep(const Reader& reader, Nanos left, Punctuality punctuality) {
  span_ns = std::max(span_ns, left.count());
  const Nanos spare = left - lead_for(reader, Nanos{span_ns}, punctuality);
  if (spare < kShortestSleep) return ++spins < kMostSpins ? Nanos::zero() : kSlice;
  // Equal slices, so that the last is not a sliver that costs a whole wake-up.
  const Nanos slice = punctuality == Punctuality::kBackup || crowding.gives_way() ? kBackupSlice : kSlice;
  return left <= kNotice ? spare : spare / (spare / slice + 1);
}

void Approach::end(Nanos late) const {
  crowding.note_end(late, Nanos{span_ns});
  if (late > kHeldUp && span_ns > 0 && crowding.gives_way())
    held_up_here().note(&crowding, crowding.last_asked());
}

// AddressSanitizer does not see a cancellation unwind this frame, and would leave it poisoned.
[[gnu::no_sanitize("address")]] bool sleep_slice(const Reader& reader, Nanos span,
                                                 const BlockedSignals& blocked) {
  const RawTime due = reader.counter().now() + span;
  const timespec timeout = to_timespec(span);
  pollfd signals{interrupter, POLLIN, 0};
  const int ready = ::ppoll(&signals, interrupter < 0 ? 0 : 1, &timeout, &blocked.usual());
  if (ready > 0 || (ready < 0 && errno == EINTR)) return false;
  const RawTime woke = reader.counter().now();
  wake_ups.learn(woke - due, woke);
  crowding.note_wake_up(woke - due - wake_ups.prompt(), held_up_here().crowded_since());
  return true;
}

void interrupt_on(int descriptor) { interrupter = descriptor; }

// The newest words on the stack point to the code that the callers will return to, and to their data.
// Prefetching cannot fault, so the other words do no harm; and the stack is read only within this page.
[[gnu::noinline, gnu::no_sanitize("address", "thread")]] void warm_callers() {
  constexpr std::size_t kWords = 128;
  const auto* const frame = static_cast<const char* const*>(__builtin_frame_address(0));
  const std::size_t in_page = (4096 - reinterpret_cast<std::uintptr_t>(frame) % 4096) / sizeof *frame;
  for (std::size_t i = 0; i < std::min(kWords, in_page); ++i) {
    // The compiler would drop a function that had only __builtin_prefetch in it.
    for (std::size_t line = 0; line < 4; ++line)
      asm volatile("prefetcht0 (%0,%1)" : : "r"(frame[i]), "r"(64 * line));
  }
}

}  // namespace cotime::clock
