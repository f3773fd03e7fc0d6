#include "clock/trail.h"

#include <sys/mman.h>
#include <sys/shm.h>

#include "platform/nonce.h"

namespace cotime::clock {
namespace {

constexpr int kForEverybody = 0666;

Trail::Attached map_segment(int segment) {
  void* const start = ::shmat(segment, nullptr, 0);
  return Trail::Attached{start == MAP_FAILED ? nullptr : static_cast<Trail*>(start)};
}

// A crowd of guests must leave some for other programs.
bool segments_are_plentiful() {
  shminfo limits{};
  shm_info use{};
  return ::shmctl(0, IPC_INFO, reinterpret_cast<shmid_ds*>(&limits)) >= 0 &&
         ::shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&use)) >= 0 &&
         static_cast<std::uint64_t>(use.used_ids) < limits.shmmni / 2;
}

}  // namespace

// A seccomp filter that came later allows this call, but perhaps not shmdt().
void Trail::Detach::operator()(Trail* trail) const noexcept { ::munmap(trail, sizeof *trail); }

Trail::Attached Trail::make(TrailName& name) noexcept {
  name = {};
  const int segment = segments_are_plentiful() ? ::shmget(IPC_PRIVATE, sizeof(Trail), kForEverybody) : -1;
  if (segment < 0) return nullptr;
  Attached trail = map_segment(segment);
  ::shmctl(segment, IPC_RMID, nullptr);
  if (!trail) return nullptr;
  name = {static_cast<std::uint64_t>(segment), platform::nonce() | 1U};
  trail->key = name.key;
  return trail;
}

Trail::Attached Trail::attach(const TrailName& name) noexcept {
  const auto segment = static_cast<int>(name.segment);
  shmid_ds facts{};
  if (name.key == 0 || ::shmctl(segment, IPC_STAT, &facts) != 0 || facts.shm_segsz != sizeof(Trail))
    return nullptr;
  Attached trail = map_segment(segment);
  if (!trail || trail->key != name.key) return nullptr;
  trail->word += 0;  // So that no read takes a page fault.
  return trail;
}

// A higher word gives way if it is of an earlier generation, as after a consent. No rival can keep this busy.
void Trail::raise(Cover wanted) noexcept {
  constexpr int kAttempts = 16;
  Cover found{word.load()};
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const bool is_recent = ((found.word - wanted.word) & Cover::kTag) < Cover::kTag / 8;
    if ((is_recent && found.foot() >= wanted.foot()) || word.compare_exchange_strong(found.word, wanted.word))
      return;
  }
}

}  // namespace cotime::clock
