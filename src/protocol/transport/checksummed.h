// A value in shared memory with a checksum, for one writer that may stall, die or be hostile.
//
// A reader copies out and then validates, so it never waits and never acts on a torn value. The checksum
// also covers mappings whose stores are weakly ordered. It guards against accidents, not forgery.
//
// The memory may be a device's and uncached. There each access goes to the bus, and a locked one holds up
// every core of the host. So values move sixteen bytes at a time, by plain loads and stores.
#pragma once

#define XXH_INLINE_ALL
#include <emmintrin.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <type_traits>

namespace cotime::transport {

// A private copy of a checksummed value. Splitting the checksum from the copying keeps it off the timed path.
template <class T>
struct Snapshot {
  static_assert(std::is_trivially_copyable_v<T> && sizeof(T) % 8 == 0);
  using Words = std::array<std::uint64_t, sizeof(T) / 8>;

  std::uint64_t checksum = 0;  // Never 0 for a value that was written.
  Words words{};

  [[nodiscard]] static Snapshot of(const T& value) {
    Snapshot snapshot;
    std::memcpy(snapshot.words.data(), &value, sizeof value);
    snapshot.checksum = snapshot.computed();
    return snapshot;
  }

  [[nodiscard]] std::optional<T> value() const {
    if (checksum != computed()) return std::nullopt;
    return std::bit_cast<T>(words);
  }

 private:
  [[nodiscard]] std::uint64_t computed() const { return XXH3_64bits(words.data(), sizeof words) | 1U; }
};

// The checksum and the first word, which one load fetches.
struct Front {
  std::uint64_t checksum = 0;
  std::uint64_t first_word = 0;
};

template <class T>
class alignas(128) Checksummed {
 public:
  [[nodiscard]] std::uint64_t checksum() const {
    std::uint64_t checksum = 0;
    asm volatile("movq %1, %0" : "=r"(checksum) : "m"(pieces_[0].words[0]) : "memory");
    return checksum;
  }
  [[nodiscard]] Front front() const { return std::bit_cast<Front>(load_piece(0)); }

  // The checksum goes last: a reader that has seen it finds the rest.
  void store(const Snapshot<T>& snapshot) {
#pragma GCC unroll 4
    for (std::size_t left = kPieces; left > 0; --left) {
      const std::size_t i = left - 1;
      __m128i piece{};
      std::memcpy(&piece, reinterpret_cast<const std::byte*>(&snapshot) + i * sizeof piece, size_of_piece(i));
      asm volatile("movdqa %1, %0" : "=m"(pieces_[i]) : "x"(piece) : "memory");
    }
  }

  // The same by a `copy(to, from, words)` that stores the last word first, and gives false if it gave up.
  template <class Copy>
  [[nodiscard]] bool store_by(Copy copy, const Snapshot<T>& snapshot) {
    return copy(pieces_.data(), &snapshot, sizeof snapshot / sizeof snapshot.checksum);
  }

  // Spoils the value without changing its checksum, only so that this core owns the cache line. A store()
  // within about 100 ns then lands before the reader's next poll takes the line back.
  void take_line() { asm volatile("movq $0, %0\n\tmfence" : "=m"(pieces_[0].words[1]) : : "memory"); }

  [[nodiscard]] Snapshot<T> load() const { return load_behind(front()); }

  // If the value has been written again since `front` was loaded, the result fails its checksum.
  [[nodiscard]] Snapshot<T> load_behind(const Front& front) const {
    Snapshot<T> snapshot{.checksum = front.checksum, .words{front.first_word}};
#pragma GCC unroll 4
    for (std::size_t i = 1; i < kPieces; ++i) {
      const __m128i piece = load_piece(i);
      std::memcpy(&snapshot.words[2 * i - 1], &piece, size_of_piece(i));
    }
    return snapshot;
  }

  void write(const T& value) { store(Snapshot<T>::of(value)); }

  // Empty if it was never written, is damaged, or its writer stopped half-way.
  [[nodiscard]] std::optional<T> read() const {
    constexpr int kTries = 16;  // Outlasts a write that is under way.
    for (int attempt = 0; attempt < kTries; ++attempt) {
      const Front seen = front();
      if (seen.checksum == 0) break;
      if (auto value = load_behind(seen).value()) return value;
    }
    return std::nullopt;
  }

 private:
  // C++ has no atomic of this width that is not locked. The assembly keeps the accesses in program order, and
  // so does the processor.
  struct alignas(16) Piece {
    std::array<std::uint64_t, 2> words;
  };
  static constexpr std::size_t kPieces = (sizeof(Snapshot<T>) + sizeof(Piece) - 1) / sizeof(Piece);

  [[nodiscard]] static constexpr std::size_t size_of_piece(std::size_t index) {
    return std::min(sizeof(Piece), sizeof(Snapshot<T>) - index * sizeof(Piece));
  }

  [[nodiscard]] __m128i load_piece(std::size_t index) const {
    __m128i piece;
    asm volatile("movdqa %1, %0" : "=x"(piece) : "m"(pieces_[index]) : "memory");
    return piece;
  }

  std::array<Piece, kPieces> pieces_;
};

}  // namespace cotime::transport
