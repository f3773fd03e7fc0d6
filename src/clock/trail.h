// The *trail* is to observers what the ceiling is to members: a cover of what they have read. Anybody may
// write it, so judge() believes it only at a marker with no date, and only as far as the counter bears it
// out.
//
// It is System V memory, since its writers could cut or grow a file, and a memfd would end with its agent.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "clock/cover.h"

namespace cotime::clock {

struct TrailName {
  std::uint64_t segment = 0;
  std::uint64_t key = 0;  // Random, since another namespace has other segments. 0 for no trail.

  friend bool operator==(const TrailName&, const TrailName&) = default;
};

struct Trail {
  struct Detach {
    void operator()(Trail* trail) const noexcept;
  };
  using Attached = std::unique_ptr<Trail, Detach>;

  std::atomic<std::uint64_t> word;
  std::atomic<std::uint64_t> key;

  // These give null where the system has none to offer. It lasts for as long as any process has it attached.
  [[nodiscard]] static Attached make(TrailName& name) noexcept;
  [[nodiscard]] static Attached attach(const TrailName& name) noexcept;

  // The caller must then look at the markers again.
  void raise(Cover wanted) noexcept;
};

}  // namespace cotime::clock
