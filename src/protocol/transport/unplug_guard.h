// Keeps a thread's stores out of a device that has taken the address of an unplugged region.
//
// A poll of the region's header holds only until the thread is next held up. So while a guard lasts, a timer
// has the thread look again before its next instruction, whatever kept it from running. If the device has
// gone, all of this process's mappings of it turn into private zeros.
#pragma once

namespace cotime::transport {

// Make one before the poll of the header, and keep it until the last store. Guards may nest.
//
// It does nothing in a process that maps no ivshmem device. Otherwise it takes SIGRTMAX - 2 for its own, so
// keep calls that a signal fails, such as fallocate, outside it.
class UnplugGuard {
 public:
  UnplugGuard();
  UnplugGuard(const UnplugGuard&) = delete;
  UnplugGuard& operator=(const UnplugGuard&) = delete;
  ~UnplugGuard();

 private:
  bool runs_the_timer_;
};

}  // namespace cotime::transport
