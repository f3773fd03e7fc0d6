#include "clock/page/tracker.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <system_error>

#include "clock/page/consent.h"
#include "clock/page/loan.h"
#include "clock/page/met_marker.h"
#include "clock/page/proc_text.h"

namespace cotime::clock {
namespace {

using platform::Access;

// An agent that was too busy to lend its files may soon answer, so the first attempts come quickly.
constexpr Nanos kFirstRetry = std::chrono::microseconds{100};

// A ring is lost on an agent that is not yet asleep, or not yet running again.
constexpr Nanos kRingAgain = std::chrono::milliseconds{2};

// Attaches what is still missing.
int attach(Files& files, const char* ceiling, Role role, std::span<const platform::Descriptor> lent) {
  const Shared& shared = files.notes.shared;
  const Access wanted = role == Role::kObserver ? Access::kRead : Access::kWrite;
  int failure = shared.member ? 0 : files.attach_ceiling(ceiling, wanted, lent);
  if (failure == EACCES || failure == EPERM || failure == EROFS)
    failure = files.attach_ceiling(ceiling, Access::kRead);
  if (failure != 0 || shared.status != nullptr) return failure;
  return files.attach_markers(files.page.vmclock.c_str(), files.page.region.c_str(), lent);
}

// The region is closed to most users, even outside a sandbox.
bool lacks_the_agent(const Files& files, int failure) {
  return failure == ENOENT || failure == EPERM || failure == ENXIO || failure == ESTALE ||
         (failure == EACCES && files.notes.ceiling_file.st_ino != 0);
}

// EBUSY if the loan was refused, or is of other files.
int attach_loan(Files& files, const char* ceiling, Role role, const LentFiles& lent) {
  const int failure = attach(files, ceiling, role, lent);
  const bool refused = std::ranges::all_of(lent, [](const auto& file) { return file.get() < 0; });
  return refused || (failure != 0 && failure != EAGAIN) ? EBUSY : failure;
}

// A seccomp filter may kill for the calls that it takes.
void attach_trails(Files& files, const Files* earlier) {
  const Roster::Name name = files.page.trails.read().value_or(Roster::Name{});
  Shared& shared = files.notes.shared;
  shared.trails = earlier != nullptr ? earlier->notes.shared.trails : nullptr;
  if (shared.trails == nullptr || shared.trails->name().key != name.key) {
    if (SocketPermit::has_no_filter()) files.notes.trails = Trails(name, Access::kRead);
    shared.trails = &files.notes.trails;
  }
  if (!shared.member && shared.status != nullptr) files.handle.leave_trail_in(shared.trails->own());
}

// It writes nothing.
void take_observers_snapshot(const Files& files, ClockSnapshot& seen) {
  Shared shared = files.notes.shared;
  shared.member = false;
  take_snapshot(shared, seen);
}

// The next one is then probably starting, as after an upgrade or a crash.
bool has_just_had_an_agent(const Files& files) {
  ClockSnapshot seen;
  take_observers_snapshot(files, seen);
  return seen.terms.is_set() &&
         std::chrono::abs(seen.view.counter - seen.terms.published_at) < kPatienceAtOpening;
}

// The kernel knows that with no path to the file. False if /proc is hidden.
[[gnu::noinline]] bool is_mapped_from_deleted_file(const void* mapping) {
  const auto wanted = reinterpret_cast<std::uintptr_t>(mapping);
  bool deleted = false;
  for_each_line<1024>("/proc/thread-self/maps", [&](std::string_view start, std::string_view end) {
    std::uintptr_t address = 0;
    std::from_chars(start.begin(), start.end(), address, 16);
    deleted = address == wanted && end.ends_with(" (deleted)");
    return address < wanted;
  });
  return deleted;
}

// A handle that has only been waiting for its device has lost nothing.
void tell_agent(const Files& files, const std::atomic<std::uint64_t>& word) {
  if (files.notes.shared.member && files.notes.shared.status != nullptr)
    static_cast<void>(swap_unless_lost(const_cast<std::atomic<std::uint64_t>&>(word), 0, 1));
}

void note_any_lapse(const Files& files, const ClockSnapshot& seen) {
  const bool has_lapsed =
      seen.verdict.disruption == Disruption::kNone && seen.verdict.reading.status == Status::kHoldover;
  if (!has_lapsed || !files.notes.shared.member) return;
  auto& word = const_cast<std::atomic<std::uint64_t>&>(files.ceiling_file.lapsed);
  if (const std::uint64_t noted = peek(word); noted != seen.terms.generation)
    static_cast<void>(swap_unless_lost(word, noted, seen.terms.generation));
}

// The counter is read again, since a pause may have come between the snapshot's counter and its markers.
void note_marker(const Files& files, const Markers& markers) {
  if (!files.notes.shared.member) return;
  auto& word = const_cast<std::atomic<std::uint64_t>&>(files.ceiling_file.met_marker);
  if (const MetMarker noted{peek(word)}; !noted.names(markers)) {
    const MetMarker met = MetMarker::of(markers, files.notes.shared.counter.now());
    static_cast<void>(swap_unless_lost(word, noted.word, met.word));
  }
}

// Whether the host's consent on the `next` page stood for the `lost` files. A region cannot say, since it may
// be an old copy. An agent that has ended those files has judged their consent too.
[[gnu::noinline]] bool had_consent(const Files& lost, const Page& next, const Terms& first) {
  const auto given = next.consent.read();
  if (!given || (load(lost.page.head) & Page::kEnded) != 0 || Cover{load(lost.ceiling_file.word)}.ended())
    return false;
  const std::optional<EpochNote> note = note_in(lost.page, lost.ceiling_file);
  if (!note || (next.consent_as_of != 0 && note->generation > next.consent_as_of + 1)) return false;
  return note->is_named_by(*given) && (note->consent.heard != given->id || note->consent.clock) &&
         note->epoch != first.next.model.epoch && !lost.handle.has_read_after(note->generation + 1);
}

}  // namespace

Unobtrusive::Unobtrusive() : errno_(errno) {
  ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state_);
}

Unobtrusive::~Unobtrusive() {
  ::pthread_setcancelstate(cancel_state_, nullptr);
  errno = errno_;
}

Tracker::Tracker(const std::filesystem::path& page, Nanos patience, Role role)
    : names_{std::filesystem::absolute(page), beside(page, kCeilingSuffix)},
      lender_(beside(page, kLenderSuffix)),
      role_(role) {
  const int failure = open_first(names_, patience);
  if (failure == 0) return;
  // A second name counts only while the page has its first too.
  const std::string second = beside(page, kCoveredSuffix);
  if (platform::facts_of(second).st_nlink < 2 || platform::is_a_strangers(second) ||
      open_first({second, second + kCeilingSuffix}, patience) != 0)
    throw std::system_error(failure, std::generic_category());
}

int Tracker::open_first(const Names& names, Nanos patience) {
  MappedFiles first;
  int failure = open(names, nullptr, patience / 2, first);
  for (Nanos waited{}; failure == ENODEV && waited < patience && has_just_had_an_agent(*first);
       waited += kRetry) {
    ::usleep(kRetry / std::chrono::microseconds{1});
    failure = open(names, nullptr, patience / 2, first);
  }
  // The agent answered, but is busy or between two pages.
  for (Nanos waited{}; failure == EBUSY && waited < patience / 2 - kRetry; waited += 2 * kRetry) {
    ::usleep(kRetry / std::chrono::microseconds{1});
    failure = open(names, nullptr, kRetry, first);
  }
  if (failure == 0 || failure == EBUSY || failure == ENODEV) {
    attach_trails(*first, nullptr);
    ClockSnapshot seen;
    take_observers_snapshot(*first, seen);
    first->handle.begin(seen);
    const Terms& terms = seen.terms;
    // A handle without the region would miss its markers, unless that is an absent device, which has none.
    const bool can_do_without = terms.is_set() && !terms.markers.signal.present();
    const bool whole =
        first->notes.ceiling_file.st_ino != 0 && (first->notes.shared.status || can_do_without);
    failure = !whole ? ENODEV : seen.ceiling.present() ? 0 : ESTALE;
  }
  if (failure == 0) files_ = first.release();
  return failure;
}

Tracker::~Tracker() {
  for (const Files* each = files_; each != nullptr;)
    Unmap{}(const_cast<Files*>(std::exchange(each, each->notes.earlier)));
}

int Tracker::open(const Names& names, const Files* earlier, Nanos patience, MappedFiles& result) noexcept {
  if (const int failure = Files::map(names.page.c_str(), Access::kRead, earlier, result))
    return failure == ENODEV ? EINVAL : failure;
  int failure = attach(*result, names.ceiling.c_str(), role_, {});
  // Whatever keeps this process from writing the ceiling, it is the agent who knows the members.
  if (failure == 0 && result->notes.shared.member) return 0;
  // An observer loses nothing if it follows with no answer.
  const int unanswered = failure == 0 && earlier != nullptr && !earlier->notes.shared.member ? 0 : EBUSY;
  // A filter may kill for a socket. Only the opening may find that out, unless it had rights that are gone.
  if (earlier == nullptr || socket_permit_.covers_this_thread() ||
      (failure == EACCES && SocketPermit::is_as_started())) {
    const Loan loan = borrow(lender_.c_str(), patience, result->notes.shared.counter);
    if (earlier == nullptr) socket_permit_.note_survival();
    if (loan.failure == EMFILE) return EMFILE;
    if (loan.failure == 0) failure = attach_loan(*result, names.ceiling.c_str(), role_, loan.files);
    if (loan.failure == ETIMEDOUT || failure == EBUSY) return unanswered;
  } else if (failure != 0 && result->notes.ceiling_file.st_ino != 0 && result->share_markers(*earlier)) {
    return 0;
  }
  return lacks_the_agent(*result, failure) ? ENODEV : failure;
}

Tracker::Advice Tracker::attend(const Files& from, const HandleState::Careful& read) noexcept {
  const auto following = [&](bool lost) { return follow(from, lost) ? Advice::kFollowed : Advice::kKeep; };
  if (read.lost) {
    tell_agent(from, from.ceiling_file.found_lost);
    return following(true);
  }
  if (from.notes.shared.status == nullptr) return has_just_failed(from) ? Advice::kKeep : following(true);
  const Terms& terms = read.seen.terms;
  const View& view = read.seen.view;
  const bool due = poll_is_due(view.counter);
  if (due) polled_.store(view.counter);
  // A marker may come with a jump of the counter, which hides the silence.
  const bool silent = std::chrono::abs(view.counter - terms.published_at) >= kSilence;
  if (!silent && view.markers == terms.markers) return Advice::kKeep;
  note_any_lapse(from, read.seen);
  if (read.seen.verdict.disruption == Disruption::kMarker) {
    note_marker(from, view.markers);
    wake_agent(from, view.counter);
  }

  // An agent that starts after both its files were lost cannot reach them, but says so in the region.
  if (const std::uint64_t claimed = from.claim().page;
      claimed != from.notes.header.claim && claimed != 0 && view.markers.signal.present()) {
    from.notes.lost = true;
    return Advice::kRenew;
  }
  if (!due || !silent || !is_unattended(read)) return Advice::kKeep;
  if (read.reading.status != COTIME_SYNCED && follow(from, false)) return Advice::kFollowed;
  if (read.reading.error_ns == COTIME_UNBOUNDED) return Advice::kKeep;

  // A handle with a bound asks only four times a second, for as long as its files have their names.
  if (!has_passed(kSilence / 2, named_at_.load(), view.counter)) return Advice::kKeep;
  if (has_lost_its_name(from)) {
    tell_agent(from, from.ceiling_file.doubted);
    return follow(from, false) ? Advice::kFollowed : Advice::kDoubt;
  }
  // The poll may take milliseconds, and a wait must not be on time by a reading from before it.
  named_at_.store(from.notes.shared.counter.now());
  return read.reading.status == COTIME_SYNCED ? Advice::kRenew : Advice::kKeep;
}

// A settled agent sleeps for 125 ms, and a VM's timers stand still while it is frozen. The manual does not
// ask a seccomp filter to allow the call.
void Tracker::wake_agent(const Files& mapped, RawTime now) noexcept {
  if (!has_passed(kRingAgain, rang_at_.load(), now)) return;
  rang_at_.store(now);
  const Unobtrusive unobtrusive;
  if (SocketPermit::has_no_filter()) mapped.page.bell().ring();
}

// Whether the daemon has been silent too.
bool Tracker::is_unattended(const HandleState::Careful& read) {
  const Terms& terms = read.seen.terms;
  const View& view = read.seen.view;
  // A clock with a bound can tell how old the daemon's last word is, even if this handle has only now seen
  // it.
  if (read.reading.error_ns < Cover::kFarthest && view.host.timescale == terms.next.timescale &&
      ns(view.host.time) != 0 &&
      view.host.time <= host_time(read.reading.time_ns - read.reading.error_ns) - kSilence)
    return true;
  if (host_seen_.exchange(view.host.time) != view.host.time) host_since_.store(view.counter);
  const RawTime since = view.host.time == terms.host_seen ? terms.published_at : host_since_.load();
  return std::chrono::abs(view.counter - since) >= kSilence;
}

// True if no marker might reach the region. The path that led to it at the opening must lead to it still. If
// none did, the page's must, and the region must not be deleted.
bool Tracker::has_lost_its_name(const Files& mapped) const noexcept {
  if (mapped.notes.region_is_device) return false;  // The host needs no name for it.
  const Unobtrusive unobtrusive;
  const bool hidden = mapped.notes.region_file.st_nlink == 0;
  struct stat named{};
  if (::stat(hidden ? names_.page.c_str() : mapped.page.region.c_str(), &named) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return true;
    return (hidden || errno == EACCES) && is_mapped_from_deleted_file(mapped.notes.region);
  }
  // A file that is bound into a sandbox by itself stays there when it is deleted.
  const struct stat& file = hidden ? mapped.notes.page_file : mapped.notes.region_file;
  return !platform::is_same_file(named, file) || named.st_nlink == 0 ||
         (hidden && is_mapped_from_deleted_file(mapped.notes.region));
}

bool Tracker::has_just_failed(const Files& from) const {
  return !has_passed(pause_.load(), failed_at_.load(), from.notes.shared.counter.now());
}

// Opens the page's path again, unless that has only just failed on the same file. It looks at the path each
// time, since others may read on a new page as soon as that has its name. True if `from` is no longer in use.
bool Tracker::follow(const Files& from, bool lost) noexcept {
  if (&files() != &from) return true;
  const Unobtrusive unobtrusive;
  // The old file is still mapped, so no other can have its number. But one that was cut may be whole again.
  struct stat named{};
  const bool found = ::stat(names_.page.c_str(), &named) == 0;
  if (lost && named.st_ino == failed_on_.load() && has_just_failed(from)) return &files() != &from;
  const bool same = platform::is_same_file(named, from.notes.page_file);
  if (found && (!same || lost)) {
    MappedFiles next;
    // A region that is being made whole again has no signal yet, so its claim has not been checked.
    if (open(names_, &from, kPatienceInARead, next) == 0 &&
        (!same || next->host_status().signal().present() || from.notes.shared.status == nullptr) &&
        adopt(from, next))
      return true;
  }
  if (lost) {
    failed_on_.store(named.st_ino);
    failed_at_.store(from.notes.shared.counter.now());
    pause_.store(std::clamp(2 * pause_.load(), kFirstRetry, kRetry));
  }
  return &files() != &from;
}

[[gnu::noinline]] bool Tracker::adopt(const Files& from, MappedFiles& next) noexcept {
  ClockSnapshot first;
  take_observers_snapshot(*next, first);
  // A handle that has had a time does not go back to having none.
  if (first.ended || (!first.terms.is_set() && from.handle.has_had_a_time())) return false;
  attach_trails(*next, &from);
  next->handle.take_over(from.handle, first.terms);
  if (had_consent(from, next->page, first.terms)) next->handle.release_if_far_ahead(first);
  // A ceiling that was cut short has kept nothing that it was told.
  if (from.notes.shared.status != nullptr &&
      platform::is_same_file(next->notes.page_file, from.notes.page_file))
    tell_agent(*next, next->ceiling_file.doubted);
  next->notes.earlier = &from;
  next->notes.settled = settled_on(from.page);
  if (const Files* expected = &from; files_.compare_exchange_strong(expected, next.get())) {
    pause_.store({});
    from.release(*next.release());  // `files_` owns it.
  }
  return true;
}

}  // namespace cotime::clock
