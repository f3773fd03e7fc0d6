// A value in shared memory with a checksum, for one writer that may stall, die or be hostile.
//
// A reader copies out and then validates, so it never waits and never acts on a torn value. The checksum
// also covers mappings whose stores are weakly ordered. It guards against accidents, not forgery.
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <type_traits>

namespace cotime::transport {

// A private copy of a sealed value. Splitting the checksum from the copying keeps it off the timed path.
template <class T>
struct Image {
  static_assert(std::is_trivially_copyable_v<T> && sizeof(T) % 8 == 0);
  using Words = std::array<std::uint64_t, sizeof(T) / 8>;

  std::uint64_t seal = 0;  // Never 0 for a value that was written.
  Words words{};

  [[nodiscard]] static Image of(const T& value) {
    Image image;
    std::memcpy(image.words.data(), &value, sizeof value);
    image.seal = image.checksum();
    return image;
  }

  [[nodiscard]] std::optional<T> value() const {
    if (seal != checksum()) return std::nullopt;
    return std::bit_cast<T>(words);
  }

 private:
  [[nodiscard]] std::uint64_t checksum() const { return XXH3_64bits(words.data(), sizeof words) | 1U; }
};

template <class T>
class alignas(128) Sealed {
 public:
  [[nodiscard]] std::uint64_t seal() const { return seal_.load(std::memory_order_acquire); }

  void store(const Image<T>& image) {
    for (std::size_t i = 0; i < words_.size(); ++i)
      words_[i].store(image.words[i], std::memory_order_relaxed);
    seal_.store(image.seal, std::memory_order_release);  // Pairs with seal(): the words come first.
  }

  // Spoils the value without changing its seal, only so that this core owns the cache line. A store()
  // within about 100 ns then lands before the reader's next look takes the line back.
  void take_line() { words_[0].exchange(0); }

  [[nodiscard]] Image<T> load() const {
    Image<T> image{.seal = seal()};
    for (std::size_t i = 0; i < words_.size(); ++i)
      image.words[i] = words_[i].load(std::memory_order_relaxed);
    return image;
  }

  void write(const T& value) { store(Image<T>::of(value)); }

  // Empty if it was never written, is damaged, or its writer stopped half-way.
  [[nodiscard]] std::optional<T> read() const {
    constexpr int kTries = 16;  // Outlasts a write that is under way.
    for (int attempt = 0; attempt < kTries && seal() != 0; ++attempt) {
      if (auto value = load().value()) return value;
    }
    return std::nullopt;
  }

 private:
  std::atomic<std::uint64_t> seal_;
  std::array<std::atomic<std::uint64_t>, sizeof(T) / 8> words_;
};

}  // namespace cotime::transport
