// Gets the agent its turn beside a real-time task that never yields.
//
// The agent's threads run at normal priority, so they never preempt a controller that leaves them any time.
// This one thread is real-time, and lends them a priority when they are starved, as common/rescue/policy.h
// decides. journal/real-time-agent.md compares this with an agent that is always real-time.
#pragma once

#include <thread>

#include "common/platform/descriptor.h"
#include "common/platform/stop_signal.h"
#include "common/rescue/policy.h"

namespace cotime::rescue {

class Rescuer {
 public:
  // Uses priorities up to `priority`, as far as the process may. With none it does nothing. Construct it
  // before the threads that it is to look after.
  Rescuer(const Pulses& pulses, int priority);
  Rescuer(const Rescuer&) = delete;
  Rescuer& operator=(const Rescuer&) = delete;
  ~Rescuer();

  // After a call at this socket, the other threads get short turns if they are starved.
  // So only those may reach it who may interrupt a controller.
  void listen_for(int calls) const;

 private:
  platform::Descriptor threads_;  // The folder that lists them.
  platform::Descriptor calls_;    // Readable while one waits.
  platform::Doorbell stop_;
  std::jthread thread_;
};

}  // namespace cotime::rescue
