// Keeps the kernel from paging out what a round needs, however short of memory the machine is.
//
// The code is locked on every machine. All processes of a program share those pages, and they fit the 8 MiB
// that a plain user may lock. Stacks, the heap and shared memory can only leave for swap space, so they are
// locked once the machine has some. journal/locked-memory.md compares this with a plain mlockall().
#pragma once

namespace cotime::platform {

class MemoryLock {
 public:
  // Locks whatever is not yet locked, and notes a refusal as a shortfall. It may read code from the disk.
  // Call it at every tick, since swap space may be added, or the limit raised.
  void renew();

 private:
  bool has_code_ = false;
  bool has_data_ = false;
};

}  // namespace cotime::platform
