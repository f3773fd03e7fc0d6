#include "rescue/pulse.h"

#include <unistd.h>

namespace cotime::rescue {

// Not inline, so that a test on symbols can show that the timing loop itself reads no clock of the machine.
void Pulse::beat(Nanos rest, Nanos slack) {
  if (thread_ == 0) thread_ = ::gettid();
  slack_ = slack;
  due_ = std::chrono::steady_clock::now() + rest;
}

}  // namespace cotime::rescue
