#include "clock/tracker.h"

#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <system_error>

#include "clock/loan.h"
#include "clock/proc_text.h"

namespace cotime::clock {
namespace {

constexpr Nanos kPatienceAtOpening = std::chrono::seconds{1};
constexpr Nanos kPatienceInARead = std::chrono::milliseconds{2};

// A handle that has had a time does not go back to having none, or to a guess that is lower.
bool is_no_worse(const Pair& next, const Pair& from, HostTime reached) {
  const Terms& terms = next.notes.at_opening.terms;
  if (!terms.is_set()) return !from.was_set();
  return !terms.model.free_running || judge(terms, next.look(terms.markers.signal)).reading.time >= reached;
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

}  // namespace

Unobtrusive::Unobtrusive() : errno_(errno) {
  ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state_);
}

Unobtrusive::~Unobtrusive() {
  ::pthread_setcancelstate(cancel_state_, nullptr);
  errno = errno_;
}

Tracker::Tracker(const std::filesystem::path& page)
    : path_(std::filesystem::absolute(page)),
      copy_(beside(page, kCopySuffix)),
      draft_(path_ + kDraftSuffix),
      lender_(beside(page, kLenderSuffix)) {
  MappedPair first;
  int failure = open(nullptr, kPatienceAtOpening / 2, first);
  // The agent answered, but is busy or between two pages.
  for (Nanos waited{}; failure == EBUSY && waited < kPatienceAtOpening / 2 - kRetry; waited += 2 * kRetry) {
    ::usleep(kRetry / std::chrono::microseconds{1});
    failure = open(nullptr, kRetry, first);
  }
  // A handle without the region would miss its markers, unless that is an absent device, which has none.
  if (failure == EBUSY || failure == ENODEV) {
    const Terms& terms = first->notes.at_opening.terms;
    failure = terms.is_set() && !terms.markers.signal.present() ? 0 : ENODEV;
  }
  if (failure != 0) throw std::system_error(failure, std::generic_category());
  pair_ = first.release();
}

Tracker::~Tracker() {
  for (const Pair* pair = pair_; pair != nullptr;)
    Unmap{}(const_cast<Pair*>(std::exchange(pair, pair->notes.earlier)));
}

int Tracker::open(const Pair* earlier, Nanos patience, MappedPair& result) noexcept {
  if (const int failure = Pair::map(path_.c_str(), platform::Access::kRead, earlier, result))
    return failure == ENODEV ? EINVAL : failure;
  result->attach_copy(copy_.c_str());
  Pair& pair = *result;
  if (pair.page.intact() && !pair.notes.at_opening.is_blank() &&
      !pair.vouches_for(pair.page.head(), pair.notes.at_opening))
    return ESTALE;
  const auto attach = [&](std::span<const platform::Descriptor> lent) {
    return pair.attach(pair.notes.at_opening, pair.page.vmclock.c_str(), pair.page.region.c_str(), lent);
  };
  int failure = attach({});
  if (failure == 0) return 0;
  // A filter may kill for a socket. Only the opening may find that out, unless it had rights that are gone.
  if (earlier == nullptr || socket_leave_.covers_this_thread() ||
      (failure == EACCES && SocketLeave::is_as_started())) {
    const Loan loan = borrow(lender_.c_str(), patience);
    if (earlier == nullptr) socket_leave_.note_survival();
    if (loan.failure == EMFILE) return EMFILE;
    if (loan.failure == ETIMEDOUT) return EBUSY;
    if (loan.failure == 0) failure = attach(loan.files);
    if (loan.failure == 0 && failure != 0 && failure != EAGAIN) return EBUSY;
  }
  return failure == ENOENT || failure == EPERM || failure == ENXIO || failure == ESTALE ? ENODEV : failure;
}

Tracker::Liveness Tracker::liveness_of(const Pair& pair, Head head, const Entry& entry, const View& view,
                                       const Reading& reading) {
  if (head.moved() || entry.files != pair.notes.files || pair.notes.cut_short || pair.notes.superseded ||
      pair.notes.own_epoch != 0)
    return Liveness::kLost;
  const RawTime now = view.counter;
  const bool due = look_is_due(now);
  if (due) looked_.store(now);
  // A marker may come with a jump of the counter, which hides the silence.
  const bool silent = std::chrono::abs(now - entry.terms.published_at) >= kSilence;
  if (!silent && view.markers == entry.terms.markers) return Liveness::kSound;

  // An agent that starts after the page was lost cannot reach it, but says so in the region.
  if (const std::uint64_t claimed = pair.claim().page;
      entry.claim != 0 && claimed != entry.claim && claimed != 0 && view.markers.signal.present()) {
    // Nothing keeps this clock's dates in a region that was cut, or whose agent has seen another timescale.
    if (claimed == pair.claim().serving || claimed == records::Claim::kCutShort ||
        view.host.timescale != entry.terms.timescale)
      return Liveness::kLost;
    if (due) return Liveness::kDoubtful;
  }
  if (!due || !silent) return Liveness::kSound;
  // A SYNCED clock can tell how old the daemon's last word is, even if this handle has only now seen it.
  if (reading.status == Status::kSynced && view.host.timescale == entry.terms.timescale &&
      ns(view.host.time) != 0 && view.host.time <= reading.time - kSilence)
    return Liveness::kUnattended;
  if (host_seen_.exchange(view.host.time) != view.host.time) host_since_.store(now);
  const RawTime since =
      view.host.time == entry.terms.host_seen ? entry.terms.published_at : host_since_.load();
  if (std::chrono::abs(now - since) >= kSilence) return Liveness::kUnattended;
  return entry.claim == 0 ? Liveness::kDoubtful : Liveness::kSound;  // An agent of release 0.3.0 leaves none.
}

bool Tracker::has_lost_its_name(const Pair& pair) const noexcept {
  if (pair.notes.region_is_device) return false;  // The host needs no name for it.
  const Unobtrusive unobtrusive;
  const bool hidden = pair.notes.region_file.st_nlink == 0;
  struct stat named{};
  if (::stat(hidden ? path_.c_str() : pair.page.region.c_str(), &named) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return true;
    return (hidden || errno == EACCES) && is_mapped_from_deleted_file(&pair.region_again);
  }
  // A file that is bound into a sandbox by itself stays there when it is deleted.
  const struct stat& file = hidden ? pair.notes.page_file : pair.notes.region_file;
  return !platform::is_same_file(named, file) || named.st_nlink == 0 ||
         (hidden && is_mapped_from_deleted_file(&pair.region_again));
}

bool Tracker::is_found_nameless(const Pair& pair) noexcept {
  if (has_lost_its_name(pair)) return true;
  named_at_.store(pair.notes.counter.now());  // From its end, so that a slow look is not due again at once.
  return false;
}

MappedPair Tracker::find_successor(const Pair& from, Liveness liveness, HostTime reached) noexcept {
  const RawTime now = from.notes.counter.now();
  const RawTime retry_at = retry_at_.load();
  const std::uint64_t news = from.page.head().word + from.copy.turn;  // Changes when the agent ends the page.
  if (&pair() != &from || (now < retry_at && now + kRetry >= retry_at && news == failed_on_)) return nullptr;
  const Unobtrusive unobtrusive;
  // The old file is still mapped, so no other can have its number.
  struct stat named{};
  const bool found = ::stat(path_.c_str(), &named) == 0;
  const bool same = platform::is_same_file(named, from.notes.page_file);
  if (found && (!same || (liveness == Liveness::kLost && !from.page.head().moved()))) {
    MappedPair next;
    // A region that is being made whole again has no signal yet, so its claim has not been checked.
    if (open(&from, kPatienceInARead, next) == 0 && is_no_worse(*next, from, reached) &&
        (!same || next->host_status().signal().present() || next->notes.files != from.notes.files))
      return next;
  }
  if (liveness != Liveness::kLost || ::stat(draft_.c_str(), &named) != 0) {
    drafted_since_.store(RawTime::min());
  } else {
    RawTime none = RawTime::min();
    drafted_since_.compare_exchange_strong(none, now);
  }
  failed_on_.store(news);
  retry_at_.store(liveness == Liveness::kLost ? from.notes.counter.now() + kRetry : RawTime::min());
  return nullptr;
}

bool Tracker::is_superseded() const noexcept {
  const Unobtrusive unobtrusive;
  struct stat named{};
  return ::stat(path_.c_str(), &named) != 0 && errno == ENOENT && ::stat(draft_.c_str(), &named) == 0;
}

void Tracker::adopt(const Pair& from, MappedPair next) noexcept {
  const Unobtrusive unobtrusive;
  next->notes.earlier = &from;
  if (const Pair* expected = &from; pair_.compare_exchange_strong(expected, next.get())) {
    static_cast<void>(next.release());  // NOLINT(bugprone-unused-return-value): `pair_` owns it.
    retry_at_.store(RawTime::min());
    drafted_since_.store(RawTime::min());
    from.release();
  }
  next.reset();
}

}  // namespace cotime::clock
