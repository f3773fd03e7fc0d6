// Memory that a VM shares with a judge on its host.
#pragma once

#include <cotime.h>

#include <atomic>
#include <cstdint>

namespace cotime {

// The VM reads only after its last reading was judged, so the judge's own clock brackets each one.
struct Post {
  std::atomic<std::uint64_t> posted;
  std::atomic<std::uint64_t> judged;
  cotime_reading reading;

  [[nodiscard]] bool is_free() const { return judged == posted; }
  // For the VM. The emulator drops LFENCE, so the host's CPU could read the TSC before it has this answer.
  // PAUSE makes the emulator run more instructions than a CPU can have in flight.
  [[nodiscard]] bool may_read() const {
    if (!is_free()) return false;
    __builtin_ia32_pause();
    return true;
  }
  void send(const cotime_reading& taken) {
    reading = taken;
    ++posted;
  }
};

}  // namespace cotime
