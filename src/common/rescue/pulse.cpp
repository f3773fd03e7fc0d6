#include "common/rescue/pulse.h"

#include <unistd.h>

#include <utility>

namespace cotime::rescue {

// Not inline, so that a test on symbols can show that the timing loop itself reads no clock of the machine.
void Pulse::beat(Nanos rest, Nanos slack) {
  const Time due = std::chrono::steady_clock::now() + rest;
  // The alarm comes first, or a thread that was starved in between would have made a promise that nobody
  // hears.
  if (const Time time = alarm_time(alarm_time_, due, slack); std::exchange(alarm_time_, time) != time)
    alarm_.set(time);
  promise(thread_ == 0 ? ::gettid() : thread_.load(), due, slack);
}

Pulse::Time Pulse::alarm_time(Time present, Time due, Nanos slack) {
  const Time latest = due + slack * 3 / 4;
  return due + slack / 4 < present && present <= latest ? present : latest;
}

void Pulse::promise(pid_t thread, Time due, Nanos slack) {
  thread_ = thread;
  slack_ = slack;
  due_ = due;
}

}  // namespace cotime::rescue
