// A *trail* is to one user's observers what the ceiling is to members: a cover of what they have read. That
// user can write anything there, so judge() believes it only at a marker with no date, and only as far as the
// counter bears it out. Whoever can write a page can also free it, so users share none while there are
// enough.
//
// They are System V memory, since a writer could cut or grow a file, and a memfd would end with its agent.
#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>

#include "clock/page/terms.h"
#include "common/platform/mapping.h"

namespace cotime::clock {

struct Trail {
  std::atomic<std::uint64_t> word;

  // Raises the trail to `wanted`. The caller must then read the markers again.
  void raise(Cover wanted) noexcept;
};

// Which segment is whose trail. Only the agent can write it.
struct Roster {
  static constexpr uid_t kFree = static_cast<uid_t>(-1);
  static constexpr std::size_t kCommon = 0;  // For every user that has none of the others.
  static constexpr std::size_t kTrails = 9;

  struct Name {
    std::uint64_t segment = 0;
    std::uint64_t key = 0;  // Random, since another namespace has other segments. 0 for no roster.
  };

  std::uint64_t key;
  std::array<int, kTrails> segments;
  std::array<std::atomic<uid_t>, kTrails> users;
};

// All of a guest's, or none where the system has none to offer. They last as long as any process has them.
class Trails {
 public:
  Trails() = default;
  // Attaches the trails. grant() needs them to be attached with kWrite.
  Trails(const Roster::Name& name, platform::Access access) noexcept;
  [[nodiscard]] static Trails make() noexcept;

  [[nodiscard]] const Roster::Name& name() const { return name_; }

  // Gives `user` one of its own for good, if any is left. Only one thread may call it.
  void grant(uid_t user) const noexcept;

  // The one that this process raises. It may be null.
  [[nodiscard]] Trail* own() const noexcept;
  // The highest of the trails that were raised on the clock of these `terms`. Their users can make this call
  // wait for a page fault.
  [[nodiscard]] Cover highest(const Terms& terms) const noexcept;

 private:
  struct Detach {
    void operator()(void* segment) const noexcept;
  };

  Roster::Name name_;
  std::unique_ptr<Roster, Detach> roster_;
  std::array<std::unique_ptr<Trail, Detach>, Roster::kTrails> trails_;
  Trail* own_ = nullptr;
};

}  // namespace cotime::clock
