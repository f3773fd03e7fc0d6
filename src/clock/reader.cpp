#include "clock/reader.h"

#include <pthread.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <system_error>

namespace cotime::clock {
namespace {

// How far an unordered read of the counter may run ahead of the load of the head before it.
constexpr Nanos kStampLead{5000};

void distrust(Reading& reading) {
  reading.error = kUnbounded;
  reading.status = std::min(reading.status, Status::kHoldover);
}

void move_to(Reading& reading, HostTime time) {
  const Nanos distance = std::chrono::abs(time - reading.time);
  reading.time = time;
  reading.error = distance < kUnbounded - reading.error ? reading.error + distance : kUnbounded;
  if (reading.error > kSyncedLimit) reading.status = Status::kHoldover;
}

struct Verdict {
  Reading reading;
  bool disrupted;
};

// A counter that went back leaves the clock at the course's start.
Verdict judge(const Entry& entry, const Stamp& stamp) {
  const Course& course = entry.course;
  const Reading reading = reading_at(course, std::max(stamp.counter, course.slew.anchor));
  return {reading, stamp.markers_digest != entry.terms.markers_digest || stamp.counter < course.slew.anchor ||
                       host_is_ahead(stamp.host, reading)};
}

// Hides a read's rare system calls from the caller: errno stays, and the thread is not cancelled in them.
class Unobtrusive {
 public:
  Unobtrusive() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state_); }
  Unobtrusive(const Unobtrusive&) = delete;
  Unobtrusive& operator=(const Unobtrusive&) = delete;
  ~Unobtrusive() {
    ::pthread_setcancelstate(cancel_state_, nullptr);
    errno = errno_;
  }

 private:
  int errno_ = errno;
  int cancel_state_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace

Reader::Reader(const std::filesystem::path& page)
    : mapping_(map_page(page, platform::Access::kRead)),
      page_(mapping_.as<const Page>()),
      surroundings_(page_),
      folder_(page),
      marks_(folder_) {
  // A region that is being replaced costs trust until the agent has followed it. Other failures would last.
  const int failure = surroundings_.follow(page_, entry().files);
  if (failure != 0 && failure != ENOENT && failure != ESTALE)
    throw std::system_error(failure, std::generic_category(), "cannot map the markers of " + page.string());
  // Takes the page faults now, not in reads.
  for (std::size_t i = 0; i < Page::kEntries; i += 4096 / sizeof(Entry))
    static_cast<void>(page_.load<std::uint64_t>(i));
}

Entry Reader::entry() const noexcept {
  for (;;) {
    const std::uint64_t generation = page_.head().generation();
    const Entry entry = page_.load(generation);
    if (page_.holds(generation)) return entry;
  }
}

Stamp Reader::ordered_stamp(Head head) const {
  const HostTime host = surroundings_.host_time();
  const RawTime counter = surroundings_.counter().now();
  _mm_lfence();
  return {head, host, counter, surroundings_.markers().digest()};
}

void Reader::read_otherwise(cotime_reading& result) noexcept {
  if (!read_quickly(counter(), result)) result = read_carefully();
}

void Reader::stamp_otherwise(cotime_stamp& result) noexcept {
  if (!stamp_quickly(counter(), result)) result = std::bit_cast<cotime_stamp>(stamp_carefully());
}

cotime_reading Reader::read_carefully() noexcept {
  const Unobtrusive unobtrusive;
  const std::uint32_t number = marks_.number();
  // A try fails only if the writer, the hypervisor or the clock itself has made progress.
  for (;;) {
    if (const auto reading = try_read(number)) return *reading;
  }
}

std::optional<cotime_reading> Reader::try_read(std::uint32_t number) {
  const Head head = page_.head();
  const Entry entry = page_.load(head.generation());
  if (page_.head() != head) return std::nullopt;
  const bool blind = surroundings_.follow(page_, entry.files) != 0;
  if (entry.course.ceiling == Status::kUnsynced) return to_c({}, entry.terms, entry.terms.disruptions);

  Mark& mark = marks_[number];
  const std::int64_t own_mark = mark.given.load();
  // Before the counter: what another thread found speaks only for later values of it.
  const std::uint64_t cleared = cleared_.load();
  Stamp stamp = ordered_stamp(head);
  if (page_.head() != head) return std::nullopt;
  const std::uint64_t markers = stamp.markers_digest;
  if (blind) stamp.markers_digest = entry.terms.markers_digest;
  auto [reading, disrupted] = judge(entry, stamp);
  std::int64_t value = ns(reading.time) + entry.terms.mark_bias;
  disrupted = disrupted || (head.settled() && value < own_mark) || doubted_.load() == head.generation();

  // Never 0, and different for each state that could hide a reading ahead of the course.
  const std::uint64_t state = (head.word + std::rotl(markers, 11)) * 4 + (disrupted ? 3 : 1);
  const bool in_doubt = disrupted || blind || !head.settled();
  if (value < own_mark || (in_doubt && (cleared != state || stamp.counter < entry.course.slew.anchor))) {
    std::int64_t limit = plausible_mark(entry, stamp.host);
    if (!disrupted && !blind && entry.rebased == 0 && outwait_old_course(entry, stamp, limit) &&
        limit >= own_mark) {
      cleared_.store(state);
      return std::nullopt;
    }
    const auto lifted = above_marks(entry, stamp, limit, state);
    if (!lifted) return std::nullopt;
    reading = *lifted;
    value = ns(reading.time) + entry.terms.mark_bias;
  }

  if (number == MarkFile::kShared) {
    raise_to(mark.offered, value);
  } else {
    mark.offered.store(value);
  }
  if (surroundings_.markers().digest() != markers || page_.head() != head) return std::nullopt;
  raise_to(mark.given, value);

  if (disrupted) doubted_.store(head.generation());
  if (disrupted || blind) distrust(reading);
  return to_c(reading, entry.terms, count_disruptions(entry, stamp, disrupted));
}

// A fresh reading, lifted to the highest that any thread has given out. Empty if the read must start again.
std::optional<Reading> Reader::above_marks(const Entry& entry, const Stamp& stamp, std::int64_t limit,
                                           std::uint64_t state) {
  const HighestMarks all = folder_.highest(limit);
  const HighestMarks own = marks_.highest();
  // Other threads' marks rise while they are looked up, so they are compared with a later value.
  const RawTime later = surroundings_.counter().now();
  if (later < stamp.counter || page_.head() != stamp.head) return std::nullopt;
  Reading reading = reading_at(entry.course, std::max(later, entry.course.slew.anchor));
  const std::int64_t value = ns(reading.time) + entry.terms.mark_bias;
  if (std::max(all.offered, own.offered) <= value) cleared_.store(state);
  move_to(reading, host_time(std::max({value, all.given, own.given}) - entry.terms.mark_bias));
  return reading;
}

// No reading of the old course is later than its value now, which becomes `limit`. True once the new course
// has passed that; false, at once, if it would take more than a moment.
bool Reader::outwait_old_course(const Entry& entry, const Stamp& stamp, std::int64_t& limit) const {
  const Course old = page_.load(stamp.head.generation() - 1).course;
  if (page_.head() != stamp.head) return false;
  const HostTime highest = held_time(old, stamp.counter);
  limit = ns(highest) + entry.terms.mark_bias;
  if (highest - time_at(entry.course, stamp.counter) > kLongestWait) return false;
  for (int reads = 0; reads < kMostWaitingReads; ++reads) {
    if (held_time(entry.course, surroundings_.counter().now()) >= highest) return true;
  }
  return false;
}

std::uint32_t Reader::count_disruptions(const Entry& entry, const Stamp& stamp, bool disrupted) {
  const bool news = disrupted && counted_markers_.load() != stamp.markers_digest &&
                    counted_markers_.exchange(stamp.markers_digest) != stamp.markers_digest;
  for (Count seen = count_.load();;) {
    Count next = seen;
    const std::uint32_t known = entry.terms.disruptions + seen.extra;
    if (disrupted) {
      next.reported = std::max(known + 1, seen.reported + (news ? 1 : 0));
    } else if (known < seen.reported && doubted_.load() < stamp.head.generation()) {
      next.extra += seen.reported - known;
    }
    const bool same = next.extra == seen.extra && next.reported == seen.reported;
    if (same || count_.compare_exchange_weak(seen, next)) return std::max(known, next.reported);
  }
}

Stamp Reader::stamp_carefully() noexcept {
  const Unobtrusive unobtrusive;
  for (;;) {
    const Head head = page_.head();
    const Entry current = entry();
    const bool blind = surroundings_.follow(page_, current.files) != 0;
    Stamp stamp = ordered_stamp(head);
    if (blind || doubted_.load() == head.generation()) stamp.markers_digest = ~current.terms.markers_digest;
    if (page_.head() == head) return stamp;
  }
}

cotime_reading Reader::convert(const Stamp& stamp) const noexcept {
  const std::uint64_t generation = stamp.head.generation();
  const Entry then = page_.load(generation);
  const std::uint32_t extra = count_.load(std::memory_order_relaxed).extra;
  if (!page_.holds(generation)) {
    const Entry current = entry();
    const Int128 guess = current.course.target.at(stamp.counter);
    const Reading reading{host_time(static_cast<std::int64_t>(guess)), kUnbounded, Status::kHoldover};
    return to_c(current.course.ceiling == Status::kUnsynced ? Reading{} : reading, current.terms,
                current.terms.disruptions + extra);
  }
  if (then.course.ceiling == Status::kUnsynced) return to_c({}, then.terms, then.terms.disruptions);
  // A counter just short of the course's start was read early. The start lies within the call all the same,
  // since the call saw this entry.
  Stamp in_order = stamp;
  const RawTime start = then.course.slew.anchor;
  if (stamp.counter < start && stamp.counter >= start - kStampLead) in_order.counter = start;
  auto [reading, disrupted] = judge(then, in_order);
  if (disrupted) distrust(reading);
  return to_c(reading, then.terms, then.terms.disruptions + extra + (disrupted ? 1 : 0));
}

}  // namespace cotime::clock
