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
  void send(const cotime_reading& taken) {
    reading = taken;
    ++posted;
  }
};

}  // namespace cotime
