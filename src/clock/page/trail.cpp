#include "clock/page/trail.h"

#include <sys/mman.h>
#include <sys/shm.h>
#include <unistd.h>

#include "common/platform/nonce.h"

namespace cotime::clock {
namespace {

// Null unless the segment is of that size, and allows that access.
template <class Content>
Content* map_segment(int segment, platform::Access access) {
  shmid_ds facts{};
  if (::shmctl(segment, IPC_STAT, &facts) != 0 || facts.shm_segsz != sizeof(Content)) return nullptr;
  void* const start = ::shmat(segment, nullptr, access == platform::Access::kWrite ? 0 : SHM_RDONLY);
  return start == MAP_FAILED ? nullptr : static_cast<Content*>(start);
}

// Gives its id, or -1. It is marked for removal, so it lasts only while it is attached.
template <class Content, class Detach>
int make_segment(int mode, std::unique_ptr<Content, Detach>& attached) {
  const int segment = ::shmget(IPC_PRIVATE, sizeof(Content), mode);
  attached.reset(map_segment<Content>(segment, platform::Access::kWrite));
  ::shmctl(segment, IPC_RMID, nullptr);
  return attached ? segment : -1;
}

// Of all that the system allows.
double share_of_segments_in_use() {
  shminfo limits{};
  shm_info use{};
  const bool told = ::shmctl(0, IPC_INFO, reinterpret_cast<shmid_ds*>(&limits)) >= 0 &&
                    ::shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&use)) >= 0;
  return told && limits.shmmni != 0 ? use.used_ids / static_cast<double>(limits.shmmni) : 1;
}

}  // namespace

// A seccomp filter that came later allows this call, but perhaps not shmdt(). Each segment is one page.
void Trails::Detach::operator()(void* segment) const noexcept { ::munmap(segment, 1); }

Trails::Trails(const Roster::Name& name, platform::Access access) noexcept {
  using platform::Access;
  if (name.key != 0) roster_.reset(map_segment<Roster>(static_cast<int>(name.segment), access));
  if (roster_ && roster_->key != name.key) roster_.reset();
  if (!roster_) return;
  name_ = name;
  const uid_t user = ::geteuid();
  for (std::size_t i = 0; i < trails_.size(); ++i) {
    if (i == Roster::kCommon || roster_->users[i] == user)
      trails_[i].reset(map_segment<Trail>(roster_->segments[i], Access::kWrite));
    if (trails_[i])
      own_ = trails_[i].get();
    else
      trails_[i].reset(map_segment<Trail>(roster_->segments[i], Access::kRead));
  }
}

Trail* Trails::own() const noexcept {
  if (own_ != nullptr) own_->word += 0;  // So that no read takes a page fault.
  return own_;
}

Trails Trails::make() noexcept {
  // A crowd of guests must leave segments for other programs, and a common trail for each of its own.
  const double in_use = share_of_segments_in_use();
  if (in_use >= 1.0 / 2) return {};
  const std::size_t count = in_use < 1.0 / 8 ? Roster::kTrails : 1;

  Trails made;
  const int segment = make_segment(0644, made.roster_);
  if (!made.roster_) return made;
  made.name_ = {static_cast<std::uint64_t>(segment), platform::nonce() | 1U};
  Roster& roster = *made.roster_;
  roster.key = made.name_.key;
  for (std::size_t i = 0; i < Roster::kTrails; ++i) {
    roster.segments[i] = i < count ? make_segment(i == Roster::kCommon ? 0666 : 0644, made.trails_[i]) : -1;
    roster.users[i] = Roster::kFree;
  }
  return made;
}

// It takes no privilege to give a segment away, and its maker keeps an owner's rights.
void Trails::grant(uid_t user) const noexcept {
  for (std::size_t i = Roster::kCommon + 1; roster_ && i < trails_.size(); ++i) {
    if (shmid_ds facts{}; trails_[i] && roster_->users[i] == Roster::kFree &&
                          ::shmctl(roster_->segments[i], IPC_STAT, &facts) == 0) {
      facts.shm_perm.uid = user;
      if (::shmctl(roster_->segments[i], IPC_SET, &facts) == 0) roster_->users[i] = user;
    }
    if (roster_->users[i] == user) return;
  }
}

Cover Trails::highest(const Terms& terms) const noexcept {
  Cover highest;
  for (std::size_t i = 0; i < trails_.size(); ++i) {
    if (!trails_[i] || (i != Roster::kCommon && roster_->users[i] == Roster::kFree)) continue;
    const Cover each{trails_[i]->word};
    const bool recent = each.names(terms.generation) ||
                        (terms.change != Change::kRestart && each.names(terms.generation - 1));
    if (recent && (!highest.present() || each.foot() > highest.foot())) highest = each;
  }
  return highest;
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
