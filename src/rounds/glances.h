// When a responder looks for requests. No I/O and no clock, so cotime-host, virtual time and the tests share
// it.
//
// On a full host a guest comes milliseconds after its booking, and a responder that spun until then would
// have used up its share of the CPU just as the guest came. So it glances, and sleeps in between, while the
// guest spins for the next glance. With a glance every P, at a cost of w each, and guests arriving at a rate
// r, the two together spend
//
//   w / P + r P / 2,  which is least at  P = sqrt(2 w / r).
//
// A guest that is t late will come in about t more, so r is the sum of 1 / t over the late guests. That one
// rule listens for a punctual guest, glances for a busy one, and in the end forgets one that is paused.
#pragma once

#include <span>

#include "rounds/timetable.h"

namespace cotime::rounds {

// A sleep costs about as much as spinning for this long. A responder listens through any shorter gap.
constexpr Nanos kShortestSleep{60'000};

// When one guest is expected. Each booking is paid for with a request, so a guest that only books costs
// nothing.
class Appointment {
 public:
  // `booked` may hold anything. `heard` is when a responder last took a request from that guest.
  [[nodiscard]] HostTime follow(HostTime booked, HostTime heard, HostTime now) {
    if (booked != due_ && (heard >= std::min(due_, made_) || made_ > now)) {
      due_ = booked;
      made_ = now;
    }
    return due_;
  }

 private:
  HostTime due_{};
  HostTime made_{};
};

// When somebody must look next, if somebody looks at `after`. It is the next tick at the latest.
[[nodiscard]] HostTime next_glance(HostTime after, std::span<const HostTime> appointments);

// When a responder that goes to sleep should wake. `promised` has the others' times, in order. It leaves them
// the glances that they will take anyway, and takes the one after. So they take turns, and one that is kept
// from running only doubles the gap.
[[nodiscard]] HostTime next_turn(HostTime now, std::span<const HostTime> appointments,
                                 std::span<const HostTime> promised);

}  // namespace cotime::rounds
