// What ends a main thread's wait: a signal to stop, or another thread.
#pragma once

#include "common/base/time.h"
#include "common/platform/descriptor.h"

namespace cotime::platform {

// Catches SIGTERM and SIGINT. Construct it before any other thread exists.
class StopSignal {
 public:
  StopSignal();

  // Waits until the time is up or `also` is readable, and then returns false; or until a signal comes.
  [[nodiscard]] bool wait(Nanos time, int also = -1) const;

 private:
  Descriptor signals_;
};

// Lets any thread end a StopSignal::wait() that was given its descriptor.
class Doorbell {
 public:
  Doorbell();

  void ring() const;
  bool silence() const;  // NOLINT(modernize-use-nodiscard): few callers ask whether it had been rung.
  [[nodiscard]] int descriptor() const { return event_.get(); }

 private:
  Descriptor event_;
};

}  // namespace cotime::platform
