#include "daemon/serve/responder.h"

#include <sched.h>

#include "common/platform/run_delay.h"
#include "common/platform/scheduling.h"
#include "daemon/serve/cadence.h"
#include "servo/rounds/polling.h"

namespace cotime::host {
namespace {

using rounds::kTick;

// A responder that has not looked for this long has lost its core.
constexpr Nanos kLapse{30'000};

// How soon a responder looks again whether one that was listening still is.
constexpr Nanos kStandBy{250'000};

constexpr int kLatencySmoothing = 16;

// A controller waits while a call is answered. With more guests than this, a visit to each would outlast the
// turn. So it is left to the next, which begins as soon as the core falls free.
constexpr std::size_t kMostVisitedInACall = 256;

// An idle core wakes sooner.
constexpr Nanos kKeptWaiting{200'000};

// A thread that is ready gets a free core sooner. A loop of several kHz keeps it waiting for little more.
constexpr Nanos kBehindATask{25'000};

// A controller is in the way of many turns. The kernel, or a hypervisor below it, holds up only a few.
constexpr int kRecentTurns = 64;
constexpr double kOftenKeptWaiting = 0.25;

// A guest makes up for a single missed round by itself.
constexpr Nanos kUnservedTooLong = 2 * kTick;

// Calls reach a guest far sooner, unless no responder has its core.
constexpr Nanos kOutOfReach = 2 * rounds::kRest;

// A responder then tries normal priority again. Each waits a quarter longer than the one before, so that
// they do not all try at once.
constexpr Nanos kRaisedFor = std::chrono::seconds{2};

// Guests miss a round when the calls end, if they were still needed.
constexpr Nanos kCallsLast = std::chrono::seconds{5};

}  // namespace

Responder::Responder(ResponderGroup& group, std::size_t number, int priority,
                     std::shared_ptr<const PortTable> port_table, platform::FaultPoints& faults)
    : group_(group),
      number_(number),
      port_tables_(std::move(port_table)),
      watch_(group.options, group.reference, faults, group.standing),
      // Only a steered reference can step while this thread runs.
      server_(group.reference, group.standing, faults, group.taken,
              number + (group.is_standby() ? kResponders : 0), group.reference.steered() ? &watch_ : nullptr),
      priority_(priority),
      boost_(group.slots[number].boost) {}

// What came between the time for a turn and its start.
struct Responder::Wait {
  Nanos late;
  Nanos queued;  // The part in which it was ready, and another task had its core.

  // Another task may have been in the way. On a real-time kernel, one holds up a normal thread's timer too.
  [[nodiscard]] bool any() const { return late >= kKeptWaiting || queued >= kBehindATask; }
  // It was no stall of the machine, which a priority would not have shortened.
  [[nodiscard]] bool for_a_task() const { return queued >= std::max(kKeptWaiting, late / 2); }
};

void Responder::run(const std::stop_token& stop) {
  ResponderGroup::Slot& slot = group_.slots[number_];
  platform::RunDelay run_delay;
  for (HostTime wakes = group_.reference.now(); !stop.stop_requested();) {
    if (!due(house_kept_, group_.out_of_reach, kCallsLast)) boost_.scatter_answer();
    const HostTime now = group_.reference.now();
    const Nanos late = std::max<Nanos>(now - wakes, {});
    const auto waits = priority_ > 0 ? run_delay.take() : platform::RunDelay::Waits{};
    const Wait wait{late, std::min(waits.time, late)};
    boost_.pay_for_gaps(now, waits.time, waits.count);
    const bool called = boost_.begin_turn(now, late >= kKeptWaiting);
    group_.main_boost.tend(now);
    const bool only_answers = called && server_.ports().members().size() > kMostVisitedInACall;
    if (!only_answers) heed(now, wait);
    if (called) {
      // It then waits for its core and does not sleep, so that it sees when that falls free.
      slot.wakes.store(wakes = std::min(wakes, now), std::memory_order_relaxed);
      answer_call(now, only_answers);
      static_cast<void>(boost_.end_turn(group_.reference.now()));
      continue;
    }
    if (core_is_taken()) boost_.fall();
    const HostTime wanted = take_turn(now, wait, stop);
    wakes = std::max(wanted, boost_.end_turn(group_.reference.now()));
    slot.listened.store({}, std::memory_order_relaxed);
    slot.wakes.store(wakes, std::memory_order_relaxed);
    boost_.sleep_for(std::min<Nanos>(wakes - group_.reference.now(), kResponders * kTick));
  }
}

// A priority helps only if another task is in the way, and is worth its cost only if a guest suffers.
void Responder::heed(HostTime now, const Wait& wait) {
  latency_ += (std::min(wait.late, kTick) - latency_) / kLatencySmoothing;
  if (priority_ == 0) return;
  // With a limit, UTC and TAI are SYNCED, and last for little more than two ticks. That is too short for a
  // guest's word, and holds for the polls of an idle standby too.
  if (group_.options.steering_limit_ppm > 0 && wait.queued >= kTick / 2) group_.duty.crowded = now;
  const bool crowded = group_.duty.crowded.load() != HostTime{} && !due(now, group_.duty.crowded, kCallsLast);
  if (!crowded && !duty_.in_charge()) boost_.fall();
  const bool guests_suffer = duty_.in_charge() && do_guests_suffer(now, wait);
  if ((crowded || guests_suffer) && !core_is_taken())
    boost_.raise(now, kRaisedFor + kRaisedFor * static_cast<int>(number_) / int{kResponders});
}

// It also notes for the group whether calls are needed.
bool Responder::do_guests_suffer(HostTime now, const Wait& wait) {
  raised_turns_ = boost_.raised() ? std::min(raised_turns_ + 1, kRecentTurns) : 0;
  if (raised_turns_ > 0) kept_waiting_ += ((wait.any() ? 1 : 0) - kept_waiting_) / raised_turns_;
  const bool calls_last = !due(now, group_.kept_apart, kCallsLast);
  if (!wait.any() || !due(now, guests_asked_, kTick)) return calls_last;
  guests_asked_ = now;
  const auto one_goes_unserved = [&](Nanos time) {
    return std::ranges::any_of(server_.ports().members(),
                               [&](const Port* port) { return goes_unserved(*port->region, now, time); });
  };
  // After an outage there is no time to wait for a guest's word. A standby leaves none.
  const bool restarted = !group_.is_standby() && wait.late >= kKeptWaiting && !due(now, started_, kWordLasts);
  if (!restarted && !one_goes_unserved(wait.for_a_task() ? kUnservedTooLong : kOutOfReach)) return calls_last;
  const bool controllers = boost_.raised() && kept_waiting_ >= kOftenKeptWaiting;
  if (controllers) group_.kept_apart = now;
  if (controllers && one_goes_unserved(kOutOfReach)) group_.out_of_reach = now;
  return true;
}

// A core has real-time turns for one responder only: the first of those on it that wants them.
bool Responder::core_is_taken() {
  const int core = ::sched_getcpu();
  group_.slots[number_].core.store(core, std::memory_order_relaxed);
  return std::ranges::any_of(
      std::span(group_.slots).first(number_), [core](const ResponderGroup::Slot& slot) {
        return slot.boost.raised() && slot.core.load(std::memory_order_relaxed) == core;
      });
}

ResponderGroup::Slot* Responder::next_raised() const {
  for (std::size_t step = 1; step < kResponders; ++step) {
    if (ResponderGroup::Slot& slot = group_.slots[(number_ + step) % kResponders]; slot.boost.raised())
      return &slot;
  }
  return nullptr;
}

// Gives the time to wake again. Calls go round the raised responders.
HostTime Responder::take_turn(HostTime now, const Wait& wait, const std::stop_token& stop) {
  const bool calls = boost_.raised() && duty_.in_charge() && !due(now, group_.kept_apart, kCallsLast);
  ResponderGroup::Slot* const next = calls ? next_raised() : nullptr;
  if (next == nullptr || !expect(now, false).awaits(now)) return attend(stop);
  const bool next_is_overdue = now - next->wakes.load(std::memory_order_relaxed) >= kKeptWaiting;
  // After a call it leaves its core to the guests at once.
  if ((wait.any() || next_is_overdue) && next->boost.call(now, priority_)) return now + kStandBy;
  return std::min(attend(stop), now + kStandBy);
}

// Moves `now` on. False if the reference stands still or cannot be read, so that no span would ever end.
bool Responder::work(HostTime& now) {
  server_.work(now);
  const HostTime before = std::exchange(now, group_.reference.now());
  if (now == before) house_kept_ = now - kHousePeriod;
  return now != before;
}

void Responder::answer_call(HostTime now, bool only_answers) {
  if (!keep_house(!only_answers)) return;
  if (!only_answers) expect(now, true);
  // A standby's responder may have given up its priority since the call, and then nothing would end the turn.
  while (boost_.raised() && boost_.goes_on(now) && work(now)) {
  }
}

// From a wake-up to the next sleep. Gives the time to wake again.
HostTime Responder::attend(const std::stop_token& stop) {
  const bool polls = group_.options.mode == Mode::kPoll && number_ == 0;
  bool fine = keep_house();
  // Only one listens at a time: a second would slow every crossing, and spend CPU time for nothing.
  bool relieved = !polls && one_listens(kResponders, house_kept_);
  if (duty_.serves() && !relieved) {
    group_.relief_due = boost_.turn_ends();
    server_.begin_sweep();
    longest_linger_ = expect(house_kept_, true).longest_linger(house_kept_);
  }
  for (Nanos at_least{}; fine && !stop.stop_requested();) {
    relieved = relieved || !listen(at_least);
    const HostTime now = group_.reference.now();
    if (!relieved && due(now, house_kept_, kHousePeriod)) {
      platform::give_way();
      fine = keep_house();
    }
    const rounds::Schedule schedule = expect(now, !relieved);
    if (relieved) return stand_by(now, schedule);
    if (!boost_.goes_on(now)) return server_.holds_request() ? now : next_turn(now, schedule, kStandBy);
    longest_linger_ = schedule.longest_linger(now);
    if (!has_finished(now)) continue;
    if (polls ? schedule.guests == 0 : !schedule.listens(now))
      return next_turn(now, schedule, rounds::kShortestSleep);
    // A poll of the bookings delays whatever arrives meanwhile, so it takes a small share of the time.
    at_least = polls ? kHousePeriod : Nanos{5000 + 20 * schedule.guests};
  }
  return duty_.next_poll(house_kept_);
}

// False if nothing may be served.
bool Responder::keep_house(bool publishes) {
  // The time that is published has been read before the check that vouches for it.
  const HostTime now = house_kept_ = group_.reference.now();
  if (const PortTable& port_table = port_tables_.acquire(); &port_table != port_table_) {
    port_table_ = &port_table;
    server_.adopt(port_table.in_use());
  }
  heartbeats_.store(heartbeats() + 1, std::memory_order_relaxed);
  const bool was_serving = duty_.serves() && !due(now, last_fine_, 2 * kResponders * kTick);
  if (!duty_.follow(now, server_.ports())) return false;
  if (duty_.serves() && !was_serving) server_.ports().forget_appointments();

  const ReferenceStanding::Word standing = watch_.check();
  publisher_.raise_alarms(standing, *port_table_);
  const bool fine = standing.fine() && watch_.settled();
  if (fine) last_fine_ = now;
  duty_.note_check(fine || !standing.fine());
  const HostTime tick = rounds::next_multiple(now, publishing_period(group_.options.mode == Mode::kPoll));
  if (!duty_.serves()) {
    group_.system_clock.stand_by(now);
  } else if (!standing.fine()) {
    group_.system_clock.break_off(*port_table_);
    duty_.note_kept();
  } else if (fine && publishes && group_.published.exchange(tick) != tick &&
             publisher_.publish(now, standing)) {
    group_.sweep_owed = true;
    // The standby's polls follow the ticks, so the samples must too, however often the time is published.
    if (const HostTime whole = rounds::next_multiple(now, kTick); group_.sampled.exchange(whole) != whole) {
      group_.system_clock.keep(now, port_table_->in_use());
      duty_.note_published();
    }
  }

  DaemonReport report = server_.report();
  report.time = last_fine_;
  report_.write(report);
  return fine && duty_.serves();
}

// Serves until there is a lull, or it is time to keep house. False if a responder before this one listens
// too.
bool Responder::listen(Nanos at_least) {
  const HostTime began = group_.reference.now();
  for (HostTime now = began; !due(now, house_kept_, kHousePeriod);) {
    if ((due(now, began, at_least) && has_finished(now)) || !boost_.goes_on(now)) break;
    if (one_listens(number_, now) && !server_.holds_request()) return false;
    group_.slots[number_].listened.store(now, std::memory_order_relaxed);
    if (!work(now)) break;
  }
  return true;
}

// One that cannot rise does not linger: it needs all its share of the CPU for polls.
bool Responder::has_finished(HostTime now) {
  return server_.idle(now) &&
         (priority_ == 0 || !linger_.goes_on(now, server_.last_reply(), longest_linger_));
}

bool Responder::one_listens(std::size_t among_first, HostTime now) const {
  return std::ranges::any_of(std::span(group_.slots).first(among_first),
                             [now](const ResponderGroup::Slot& slot) {
                               return !due(now, slot.listened.load(std::memory_order_relaxed), kLapse);
                             });
}

// At each tick it looks at every lane, for a guest that has started again or is wrong about the time.
rounds::Schedule Responder::expect(HostTime now, bool listens) {
  const bool ticked = listens && group_.sweep_owed.load() && group_.sweep_owed.exchange(false);
  if (ticked) server_.begin_sweep();
  const bool all = ticked || group_.options.mode == Mode::kPoll;
  return {.appointments = server_.ports().expect(now, all ? HostTime::max() : now + kHousePeriod),
          .latency = latency_};
}

// Every guest that is awake spins through a pause between two turns, so the first to stand by comes back just
// as the present turn ends.
HostTime Responder::stand_by(HostTime now, const rounds::Schedule& schedule) {
  const HostTime relief = group_.relief_due.exchange({});
  return relief > now ? relief : next_turn(now + kStandBy, schedule, kStandBy);
}

HostTime Responder::next_turn(HostTime now, const rounds::Schedule& schedule, Nanos apart) const {
  std::array<HostTime, kResponders> promised{};
  for (std::size_t other = 0; other < kResponders; ++other) {
    if (other != number_) promised[other] = group_.slots[other].wakes.load(std::memory_order_relaxed);
  }
  std::ranges::sort(promised);
  return schedule.next_turn(now, promised, apart);
}

}  // namespace cotime::host
