// Every access of the protocol to a word that others may change goes through these. The drawn histories
// define COTIME_STEPPED, and may then switch threads or pause the guest before each one.
#pragma once

#include <emmintrin.h>

#include <atomic>
#include <cstdint>
#include <utility>

#include "common/platform/lost_pages.h"

namespace cotime::clock {

enum class Step : std::uint8_t { kLoad, kStore, kSwap, kCounter };

#ifdef COTIME_STEPPED
void step(Step what, const void* word);
const void* this_thread();
#else
inline void step(Step /*what*/, const void* /*word*/) {}
[[gnu::always_inline]] inline const void* this_thread() { return __builtin_thread_pointer(); }
#endif

// Loads stay in program order, and so do stores. The protocol needs no more than that, and its swaps.
template <class T>
[[nodiscard, gnu::always_inline]] inline T load(const std::atomic<T>& word) {
  step(Step::kLoad, &word);
  return word.load(std::memory_order_acquire);
}

template <class T>
[[gnu::always_inline]] inline void store(std::atomic<T>& word, T value) {
  step(Step::kStore, &word);
  word.store(value, std::memory_order_release);
}

// If the word is not as `seen`, it is left alone, and `seen` gets its value.
template <class T>
[[nodiscard, gnu::always_inline]] inline bool swap_if(std::atomic<T>& word, T& seen, T value) {
  step(Step::kSwap, &word);
  return word.compare_exchange_strong(seen, value);
}

// The quick read uses these three on its files. They need no recovery point, so their result counts only if
// the files are not lost afterwards.
[[nodiscard, gnu::always_inline]] inline std::uint64_t peek(const std::atomic<std::uint64_t>& word) {
  step(Step::kLoad, &word);
  std::uint64_t value = 0;
  asm volatile(COTIME_SKIPPED_IF_LOST("movq %1, %0") : "=r"(value) : "m"(word));
  return value;
}

// With the word after it, in one access, since a device's memory may be uncached and slow.
[[nodiscard, gnu::always_inline]] inline std::pair<std::uint64_t, std::uint64_t> peek_pair(
    const std::atomic<std::uint64_t>& first) {
  step(Step::kLoad, &first);
  __m128i words;
  asm volatile(COTIME_SKIPPED_IF_LOST("movdqa %1, %0") : "=x"(words) : "m"(first));
  return {_mm_cvtsi128_si64(words), _mm_cvtsi128_si64(_mm_unpackhi_epi64(words, words))};
}

// Starts to bring a word into this core's cache. These are only hints, and never fault.
[[gnu::always_inline]] inline void fetch_to_read(const std::atomic<std::uint64_t>& word) {
  asm volatile("prefetcht0 %0" : : "m"(word));
}
[[gnu::always_inline]] inline void fetch_to_write(const std::atomic<std::uint64_t>& word) {
  asm volatile("prefetchw %0" : : "m"(word));
}

// Returns what the word held.
[[nodiscard, gnu::always_inline]] inline std::uint64_t swap_unless_lost(std::atomic<std::uint64_t>& word,
                                                                        std::uint64_t seen,
                                                                        std::uint64_t value) {
  step(Step::kSwap, &word);
  asm volatile(COTIME_SKIPPED_IF_LOST("lock cmpxchgq %2, %1")
               : "+a"(seen), "+m"(word)
               : "r"(value)
               : "memory", "cc");
  return seen;
}

}  // namespace cotime::clock
