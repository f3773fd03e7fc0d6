// The highest time that one handle has given, and the consent under which it did.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace cotime::clock {

// Both change in one instruction, so neither a thread nor a signal handler can lower the mark.
class HighWater {
 public:
  struct Mark {
    std::uint64_t key = 0;  // Times compare only under one.
    HostTime time = HostTime::min();
  };

  explicit HighWater(Mark first) : words_(packed(first)) {}

  // It may be torn, which raise() finds out.
  [[nodiscard, gnu::always_inline]] Mark load() const {
    Uint128 words = 0;
    asm volatile("movdqa %1, %0" : "=x"(words) : "m"(words_) : "memory");
    return unpacked(words);
  }

  // Goes from `seen` to `next`, unless another thread has gone higher under that key. False, with nothing
  // done, if the mark is no longer `seen` and either thread is changing the key.
  [[gnu::target("cx16")]] bool raise(Mark seen, Mark next) {
    for (Uint128 guess = packed(seen);;) {
      const Uint128 found = __sync_val_compare_and_swap(&words_, guess, packed(next));
      if (found == guess) return true;
      if (seen.key != next.key || unpacked(found).key != next.key) return false;
      if (unpacked(found).time >= next.time) return true;
      guess = found;
    }
  }

  // Returns the higher of `next` and the mark, and makes that the mark. Another key starts afresh.
  HostTime highest_with(Mark next) {
    for (;;) {
      const Mark seen = load();
      const Mark higher = seen.key == next.key && seen.time > next.time ? seen : next;
      if (raise(seen, higher)) return higher.time;
    }
  }

 private:
  [[gnu::always_inline]] static Uint128 packed(Mark mark) {
    return Uint128{mark.key} << 64 | static_cast<std::uint64_t>(ns(mark.time));
  }
  [[gnu::always_inline]] static Mark unpacked(Uint128 words) {
    return {static_cast<std::uint64_t>(words >> 64), host_time(static_cast<std::int64_t>(words))};
  }

  alignas(64) Uint128 words_;
};

}  // namespace cotime::clock
