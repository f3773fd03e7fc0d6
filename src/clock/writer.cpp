#include "clock/writer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

#include "base/errors.h"
#include "clock/page_file.h"
#include "clock/prompt_store.h"
#include "clock/settling.h"
#include "platform/owner_lock.h"

namespace cotime::clock {
namespace {

using platform::Point;

// At the pace of a SYNCED slew, this much lateness makes a step of under a nanosecond.
constexpr Nanos kFreshFor{2000};
// Leaves time to set the timer, which on a VM leaves the guest.
constexpr int kTimerOverFreshness = 10;
// Each attempt allows twice the lateness of the last, so that the slowest machine gets through.
constexpr Nanos kMostAllowed = std::chrono::seconds{1};
// A model that cannot add more than this is not worth a timer. Few do while the clock is SYNCED.
constexpr Nanos kSlightStep{50};
// Nor is one that falls behind the last by no more than this, which readers wait out.
constexpr Nanos kSlightGap{2000};

constexpr std::size_t kMostDeletedPages = 64;

// Not the page itself, on which any application could hold a read lock and so keep an agent from starting.
platform::Descriptor lock_page(const std::filesystem::path& page) {
  const auto lock = beside(page, ".lock");
  std::filesystem::create_directories(lock.parent_path());
  platform::create_whole(lock, {}, 0, 0600);
  return platform::lock_as_owner(lock, "agent");
}

bool still_locks(const platform::Descriptor& lock, const std::filesystem::path& page) {
  struct stat held{};
  struct stat named{};
  return ::fstat(lock.get(), &held) == 0 && ::stat(beside(page, ".lock").c_str(), &named) == 0 &&
         held.st_ino == named.st_ino;
}

// Whether `next`, shown up to a second late, could be more than slightly ahead of `shown`, or behind it.
bool lateness_matters(const ClockModel& shown, const ClockModel& next) {
  for (Nanos late = std::chrono::seconds{1}; late > kFreshFor; late /= 8) {
    const RawTime then = next.slew.anchor + late;
    const Nanos ahead = time_at(next, then) - held_time(shown, then);
    if (ahead > kSlightStep || -ahead > kSlightGap) return true;
  }
  return false;
}

}  // namespace

void retire_earlier_page(const std::filesystem::path& page) {
  if (!std::filesystem::is_regular_file(page)) return;
  const platform::Descriptor lock = lock_page(page);
  void_earlier_page(page);
}

RegionName RegionName::of(const platform::Mapping& region) {
  const bool device = std::filesystem::is_character_file(region.path());
  return {device ? file_identity(region.path()) : region.inode(), text_of(region.path())};
}

Writer::Writer(const std::filesystem::path& page, const Sources& sources, platform::FaultPoints& faults)
    : faults_(faults),
      path_(std::filesystem::absolute(page)),
      lock_(lock_page(page)),
      mapping_(take_page(page, sources)),
      page_(mapping_.as<Page>()),
      twin_(map_page(page, platform::Access::kWrite)),
      inputs_(page_),
      counter_(inputs_.counter()),
      entry_(page_.load(page_.head().generation())),
      wanted_{{file_identity(sources.vmclock), file_identity(sources.region)},
              text_of(sources.vmclock),
              text_of(sources.region)} {
  if (!sources.vmclock.empty()) {
    const platform::Mapping vmclock(sources.vmclock, platform::Access::kRead, sizeof(records::VmclockPage));
    if (vmclock.as<records::VmclockPage>().magic != records::VmclockPage::kMagic)
      throw BadInput(sources.vmclock.string() + " is not a vmclock page");
  }
  if (const int failure = follow_wanted())
    throw std::system_error(failure, std::generic_category(),
                            "cannot map the markers of " + sources.region.string());
  page_.vmclock.set(wanted_.vmclock);
  page_.region.set(wanted_.region);
  if (!entry_.terms.is_set()) {
    // What happened before the clock's first setting disrupts nothing.
    flip(true, false, [&](const Snapshot& snapshot) {
      return Entry{
          {.markers = snapshot.markers, .published_at = snapshot.counter, .disruptions = disruptions()},
          wanted_.identities};
    });
  } else if (entry_.files != wanted_.identities) {
    // Nobody can tell any more what the old files said.
    unreported_ = change_files(false);
  } else {
    look();
    settle();
  }
  current_ = entry_.terms.model;
  lender_ = std::make_unique<Lender>(lent_, beside(path_, kLenderSuffix));
}

void Writer::region_replaced(const RegionName& region) {
  wanted_.identities.region = region.identity;
  wanted_.region = region.path;
}

bool Writer::mend() {
  const bool unlocked = !still_locks(lock_, path_);
  if (unlocked) lock_ = lock_page(path_);
  const bool unreachable = lender_->lost();
  if (unreachable) lender_ = std::make_unique<Lender>(lent_, beside(path_, kLenderSuffix));
  if (!is_orphan(page_, path_.c_str())) return unlocked || unreachable;
  const std::lock_guard moving(moving_);
  deleted_.push_back(std::exchange(twin_, move_page(page_, path_)));
  if (deleted_.size() > kMostDeletedPages) deleted_.erase(deleted_.begin());
  repeat_in_deleted_pages();
  return true;
}

// This comes before the snapshot by which an entry is settled, so that the wait covers these readers too.
void Writer::repeat_in_deleted_pages() {
  const Head head = page_.head();
  for (const platform::Mapping& mapping : deleted_) {
    Page& page = mapping.as<Page>();
    if (page.head().generation() != head.generation()) {
      page.region.set(wanted_.region);
      page.store(head.generation(), entry_);
    }
    page.head_word.store(head.word | Head::kMoved);
  }
}

int Writer::follow_wanted() {
  const auto open = [](const PathText& path) {
    return platform::Descriptor{::open(path.data(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  };
  MarkerDescriptors opened{open(wanted_.vmclock), open(wanted_.region)};
  // Without the paths, so that what is lent has been seen to be the wanted file.
  if (const int failure = inputs_.follow(wanted_.identities, {}, {}, opened)) return failure;
  if (lent_[1].get() < 0) {
    lent_ = std::move(opened);
  } else {
    ::dup3(opened[1].get(), lent_[1].get(),
           O_CLOEXEC);  // The number stays, since the lender's thread uses it.
  }
  return 0;
}

const Snapshot& Writer::look() {
  snapshot_ = inputs_.look(inputs_.view(), entry_.terms.markers.signal);
  return snapshot_;
}

Snapshot Writer::recall() const {
  Snapshot snapshot = snapshot_;
  snapshot.counter = counter_.now();
  return snapshot;
}

Verdict Writer::verdict_on(const Snapshot& snapshot) const {
  const Head head = page_.head();
  return head.settled() ? judge(entry_.terms, snapshot)
                        : judge_unsettled(page_.load(head.generation() - 1).terms, entry_.terms, snapshot);
}

Disruption Writer::check() {
  const std::unique_lock staying(moving_, std::try_to_lock);
  if (!staying) return Disruption::kNone;
  const auto note = [&](Disruption found) {
    if (unreported_ == Disruption::kNone) unreported_ = found;
  };
  note(account_for_disruption());
  if (entry_.files != wanted_.identities && follow_wanted() == 0) {
    page_.region.set(wanted_.region);
    note(change_files(true));
  }
  return std::exchange(unreported_, Disruption::kNone);
}

Disruption Writer::account_for_disruption() {
  const Snapshot first = look();
  settle();
  Disruption found = verdict_on(first).disruption;
  current_ = model_in_force(entry_.terms, first);
  if (found == Disruption::kNone) return found;
  const Terms before = entry_.terms;
  flip(true, true, [&](const Snapshot& snapshot) {
    Verdict verdict = verdict_on(snapshot);
    if (verdict.disruption != Disruption::kNone) found = verdict.disruption;
    verdict.disruption = found;
    return Entry{disrupted(before, snapshot, verdict), entry_.files};
  });
  retract(before, found);
  return found;
}

// The inputs already show the new files. A region that nobody has marked yet disrupts nothing.
Disruption Writer::change_files(bool old_files_accounted_for) {
  Terms before = entry_.terms;
  before.model = old_files_accounted_for ? current_ : before.model;
  const Head head = page_.head();
  if (!head.settled())
    outwait(page_.load(head.generation() - 1).terms, before, {counter_.now(), before.markers}, counter_);
  Disruption found = Disruption::kNone;
  flip(true, true, [&](const Snapshot& snapshot) {
    Terms next = before;
    next.markers.signal = snapshot.markers.signal;
    Verdict verdict = judge(next, snapshot);
    if (!old_files_accounted_for || snapshot.markers.signal != records::Signal{})
      verdict.disruption = snapshot.markers.signal.marker() != 0 ? Disruption::kMarker : Disruption::kAlarm;
    found = verdict.disruption;
    return Entry{found == Disruption::kNone ? next : disrupted(next, snapshot, verdict), wanted_.identities};
  });
  return found;
}

// A slew runs from its start whether or not readers can see it yet, so whatever time passes before the flip
// reaches them as a step. A spare that has waited is therefore written afresh.
template <class Next>
bool Writer::flip(bool settled, bool timed, Next next) {
  const std::uint64_t generation = page_.head().generation() + 1;
  for (Nanos allowed = kFreshFor;; allowed = std::min(2 * allowed, kMostAllowed)) {
    const PromptStore attempt(timed ? std::optional{kTimerOverFreshness * allowed} : std::nullopt);
    const Snapshot snapshot = look();
    std::optional<Entry> entry = next(snapshot);
    if (!entry) return false;
    const bool same_hold = entry_.agent_leads != 0 && entry->terms.markers == entry_.terms.markers;
    entry->agent_leads = entry->terms.follows_host && (entry->files != entry_.files || same_hold) ? 1 : 0;
    page_.store(generation, *entry);
    if (!commit(Head::of(generation, settled), snapshot, allowed)) continue;
    entry_ = *entry;
    current_ = entry_.terms.model;
    repeat_in_deleted_pages();
    return true;
  }
}

// Readers that have seen a marker stand where the entry in force puts them, so no other may slip in after it.
bool Writer::commit(Head head, const Snapshot& snapshot, Nanos allowed) {
  PromptStore::watch();
  const Nanos late = counter_.now() - snapshot.counter;
  return inputs_.view().markers() == snapshot.markers && late >= Nanos::zero() && late <= allowed &&
         PromptStore::commit(page_.head_word, head.word);
}

RawTime Writer::next_switch() const {
  const RawTime now = counter_.now();
  return entry_.terms.is_set() ? std::max(now, current_.slew.anchor) : now;
}

// A flip whose lateness could leave a gap wider than readers wait out has a timer, and so is never late by
// much.
void Writer::publish(const ClockModel& model) {
  faults_.at(Point::kPublishBegin);
  const std::unique_lock staying(moving_, std::try_to_lock);
  if (!staying || entry_.files != wanted_.identities || !page_.head().settled()) return;
  const Terms before = entry_.terms;
  const auto next = [&](const Snapshot& snapshot) -> std::optional<Entry> {
    const auto terms = continued(before, snapshot, model);
    return terms ? std::optional{Entry{*terms, entry_.files}} : std::nullopt;
  };
  const auto draft = next(recall());
  if (!draft) return;
  page_.store(page_.head().generation() + 1,
              *draft);  // Fetches the spare's cache lines, so that the write that counts is quick.
  faults_.at(Point::kPublishWritten);
  const bool sets = sets_clock(before, draft->terms);
  if (!flip(sets, !sets && lateness_matters(before.model, draft->terms.model), next)) return;
  faults_.at(Point::kPublishFlipped);
  settle();
  if (entry_.terms.is_set() && page_.is_set.load() == 0) page_.is_set.store(1);
  retract(before, Disruption::kNone);
  faults_.at(Point::kPublishEnd);
}

// It leaves the entry unsettled if the clock stands. The entry that accounts for that replaces it.
void Writer::settle() {
  for (Head head = page_.head(); !head.settled(); look()) {
    const Snapshot snapshot = recall();
    faults_.at(Point::kPublishSettling);
    const Verdict verdict = judge(entry_.terms, snapshot);
    if (verdict.stands && verdict.disruption != Disruption::kNone) return;
    outwait(page_.load(head.generation() - 1).terms, entry_.terms, snapshot, counter_);
    const PromptStore attempt(std::nullopt);
    if (commit(Head::of(head.generation(), true), {counter_.now(), snapshot.markers}, kMostAllowed)) {
      repeat_in_deleted_pages();
      return;
    }
  }
}

// Takes back every entry that rested on the same last exchange as `before`.
void Writer::retract(const Terms& before, Disruption cause) {
  const auto stretch = found_wrong(before, entry_.terms, cause);
  if (!stretch) return;
  retracted_ = stretch;
  const RawTime checked = before.model.checked_at;
  std::uint64_t generation = page_.head().generation() - 1;
  do {
    for (const platform::Mapping& mapping : deleted_) mapping.as<Page>().retract(generation);
    page_.retract(generation--);
  } while (checked != RawTime::min() && page_.holds(generation) &&
           page_.load(generation).terms.model.checked_at == checked);
}

}  // namespace cotime::clock
