// Decides when a responder that sleeps wakes to poll for requests. It does no I/O and reads no clock, so
// cotime-host, virtual time and the tests share it.
//
// On a full host a guest comes milliseconds after its booking, and a responder that spun until then would
// have used up its share of the CPU just as the guest came. So it polls, and sleeps in between, while the
// guest spins for the next poll. With a poll every P, at a cost of w each, and guests arriving at a rate
// r, the two together spend
//
//   w / P + r P / 2,  which is least at  P = sqrt(2 w / r).
//
// A guest that is t late will come in about t more, so r is the sum of 1 / t over the late guests. So a
// responder polls often for a busy crowd, and in the end forgets a guest that is paused.
// journal/responders.md has the trials.
#pragma once

#include <span>

#include "servo/rounds/timetable.h"

namespace cotime::rounds {

// A shorter sleep would cost as much as listening. A responder listens for this long on either side of a
// booking.
constexpr Nanos kShortestSleep{100'000};

// When one guest is expected. Each booking is paid for with a request, so a guest that only books costs
// nothing.
class Appointment {
 public:
  // `heard` is when a responder last took a request from that guest. `booked()` reads its region, and may
  // give anything. It is called only for a guest that has paid, so the others cost no cache miss.
  template <class Booked>
  [[nodiscard]] HostTime follow(Booked booked, HostTime heard, HostTime now) {
    if (heard < std::min(due_, made_) && made_ <= now) return due_;
    if (const HostTime next = booked(); next != due_) {
      due_ = next;
      made_ = now;
    }
    return due_;
  }

 private:
  HostTime due_{};
  HostTime made_{};
};

struct Schedule {
  std::span<const HostTime> appointments;
  std::int64_t guests = std::ssize(appointments);
  // How late this responder has been waking. It counts as part of w, so one that has used up its share of the
  // CPU polls less often, and then gets its turns on time.
  Nanos latency{};

  // When some responder must poll next, if one polls at `after`. That is about the next tick at the latest.
  [[nodiscard]] HostTime next_poll(HostTime after) const;
  [[nodiscard]] bool listens(HostTime now) const { return next_poll(now) < now + kShortestSleep; }
  // Whether a guest is late, but not yet by so much that it must be paused or dead.
  [[nodiscard]] bool awaits(HostTime now) const;
  // How long to wait for the next guest after a burst: see Linger. It grows with the guests that are due, and
  // is nothing for a responder that is short of CPU time itself.
  [[nodiscard]] Nanos longest_linger(HostTime now) const;

  // When a responder that goes to sleep should wake. `promised` has the others' times, in order. It leaves
  // them the polls that they will take anyway, and takes the next that is `apart` from theirs. So they take
  // turns, and one that is kept from running only doubles a gap.
  [[nodiscard]] HostTime next_turn(HostTime now, std::span<const HostTime> promised, Nanos apart) const;
};

// Guests that wait for one core come one after another, each as soon as the last has finished its round. That
// is just after a responder that polls has gone to sleep, so each would spin for a whole gap. A responder
// therefore lingers after a burst. Guests that each wait for a core of their own do not come like that, so it
// keeps count, and lingers only for as long as that pays.
class Linger {
 public:
  // Call it throughout each lull. `last_reply` is when that began.
  [[nodiscard]] bool goes_on(HostTime now, HostTime last_reply, Nanos longest);

 private:
  HostTime lull_{};
  bool lingers_ = false;
  Nanos saved_{};
};

}  // namespace cotime::rounds
