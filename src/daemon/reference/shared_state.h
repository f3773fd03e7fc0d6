// A value that threads of the daemon and its standby change, though any may be stopped at any instruction.
//
// A writer copies the value, changes its copy, stores that in a place of its own, and commits it by swapping
// the version. So nobody waits, and a writer that was overtaken meanwhile changes nothing.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "protocol/transport/checksummed.h"

namespace cotime::host {

// All zeros is version 0, which has no value.
template <class T, std::size_t kWriters>
class SharedState {
 public:
  [[nodiscard]] const std::atomic<std::uint64_t>& version() const { return version_; }

  // Empty if that version has been written over since, or is damaged.
  [[nodiscard]] std::optional<T> read(std::uint64_t version) const {
    const auto copy = places_[version % kPlaces].load().value();
    return copy && copy->version == version ? std::optional{copy->value} : std::nullopt;
  }

  // Gives the new version, or nothing if `seen` is no longer the present one. One thread at a time may call
  // it as each writer.
  [[nodiscard]] std::optional<std::uint64_t> commit(std::size_t writer, std::uint64_t seen, const T& value) {
    const std::uint64_t first = 2 * writer;
    const std::uint64_t place = seen % kPlaces == first ? first + 1 : first;
    const std::uint64_t next = (seen / kPlaces + 1) * kPlaces + place;
    places_[place].write({next, value});
    return version_.compare_exchange_strong(seen, next) ? std::optional{next} : std::nullopt;
  }

 private:
  static constexpr std::uint64_t kPlaces =
      2 * kWriters;  // Each writer has two, so that it never overwrites the present value.

  struct Versioned {
    std::uint64_t version;
    T value;
  };

  std::atomic<std::uint64_t> version_;  // Its remainder names the place.
  std::array<transport::Checksummed<Versioned>, kPlaces> places_;
};

}  // namespace cotime::host
