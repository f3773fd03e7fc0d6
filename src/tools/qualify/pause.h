// A guest's pause, made by a process of its own. That process has no terminal and takes no signal, so the
// guest is resumed whether the tool is interrupted, hung up, stopped or killed.
#pragma once

#include <sys/types.h>

#include <functional>

#include "common/base/time.h"
#include "common/platform/descriptor.h"
#include "common/platform/stop_signal.h"

namespace cotime::qualify {

// Both are called in the other process, and throw if they fail. `resume` is called even if `pause` has
// thrown.
struct Pauser {
  std::function<void()> pause;
  std::function<void()> resume;
  std::function<bool()> runs;  // Asked at the end of the pause, which then counts as 0 long. It may be empty.
};

class Pause {
 public:
  // It forks, so construct it before any other thread exists.
  Pause(const Pauser& pauser, Nanos length);
  Pause(const Pause&) = delete;
  Pause& operator=(const Pause&) = delete;
  ~Pause();

  // Once only. Returns how long the guest was paused, after it has been resumed. A signal cuts the pause
  // short.
  [[nodiscard]] Nanos run(const platform::StopSignal& stop);

 private:
  platform::Descriptor line_;
  pid_t process_ = 0;
  bool begun_ = false;
};

}  // namespace cotime::qualify
