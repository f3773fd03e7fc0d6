// What the fuzzers share.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string>

namespace cotime::fuzz {

inline void require(bool holds, const char* promise) {
  if (holds) return;
  static_cast<void>(std::fprintf(stderr, "broken: %s\n", promise));
  std::abort();
}

class Input : public FuzzedDataProvider {
 public:
  using FuzzedDataProvider::FuzzedDataProvider;

  [[nodiscard]] bool more() { return remaining_bytes() > 0; }
  int choice(int count) { return ConsumeIntegralInRange(0, count - 1); }

  template <class T>
  T any() {
    std::array<std::byte, sizeof(T)> bytes{};
    ConsumeData(bytes.data(), bytes.size());
    return std::bit_cast<T>(bytes);
  }

  // Overwrites a few bytes. Starting from something valid gets past checks that chance would never pass.
  template <class T>
  void scribble(T& target) {
    const auto bytes = std::as_writable_bytes(std::span{&target, 1});
    const auto rest = bytes.subspan(ConsumeIntegralInRange<std::size_t>(0, bytes.size() - 1));
    ConsumeData(rest.data(), std::min<std::size_t>(rest.size(), choice(17)));
  }

  template <class T>
  T mutated(T value) {
    for (int count = choice(4); count > 0; --count) scribble(value);
    return value;
  }

  // One of the samples, with a few stretches replaced. As on a command line, it has no zero byte.
  std::string text_like(std::initializer_list<std::string> samples) {
    std::string text = samples.begin()[choice(static_cast<int>(samples.size()))];
    for (int count = choice(4); count > 0; --count) {
      const auto at = ConsumeIntegralInRange<std::size_t>(0, text.size());
      const int length = choice(5);
      text.replace(at, length, ConsumeRandomLengthString(200));
    }
    std::erase(text, '\0');
    return text;
  }
};

}  // namespace cotime::fuzz
