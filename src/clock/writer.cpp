#include "clock/writer.h"

#include <algorithm>
#include <string_view>
#include <system_error>

#include "base/errors.h"
#include "clock/prompt_store.h"
#include "platform/owner_lock.h"

namespace cotime::clock {
namespace {

using platform::Point;

// Puts the first mark of an epoch well above every mark of the one before.
constexpr Nanos kEpochMarkGap = std::chrono::hours{24};

constexpr Nanos kRounding{2};

// At the pace of a SYNCED slew, this much lateness makes a step of under a nanosecond.
constexpr Nanos kFreshFor{2000};
// Leaves time to set the timer, which on a VM leaves the guest.
constexpr int kFuseOverFreshness = 10;
// Each attempt allows twice the lateness of the last, so that the slowest machine gets through.
constexpr Nanos kMostAllowed = std::chrono::seconds{1};
// A course that cannot add more than this is not worth a fuse. Few do while the clock is SYNCED.
constexpr Nanos kSlightStep{50};

// Not the page itself, on which any application could hold a read lock and so keep an agent from starting.
platform::Descriptor lock_page(const std::filesystem::path& page) {
  const auto lock = beside(page, ".lock");
  std::filesystem::create_directories(lock.parent_path());
  platform::create_whole(lock, {}, 0, 0600);
  return platform::lock_as_owner(lock, "agent");
}

// The page that an earlier agent left, if its courses are in terms of this boot's counter.
std::optional<platform::Mapping> inherit_page(const std::filesystem::path& path, const Sources& sources) {
  try {
    auto mapping = map_page(path, platform::Access::kWrite);
    if (mapping.as<Page>().header.counter_inode == inode_of(sources.counter)) return mapping;
  } catch (const std::system_error& error) {
    const int code = error.code().value();
    if (code == EINVAL) throw BadInput(path.string() + " exists and is not a clock page");
    // Replacing it would strand the applications that have it open.
    if (code == EPROTO)
      throw BadInput(std::string(error.what()) +
                     "; go back to the earlier release, or stop the applications and delete it");
    if (code != ENOENT && code != ESTALE) throw;
  }
  return std::nullopt;
}

platform::Mapping open_page(const std::filesystem::path& path, const Sources& sources) {
  const MarkFolder marks(path);
  marks.create();
  if (auto mapping = inherit_page(path, sources)) return std::move(*mapping);
  PageHeader header{.boot = this_boot(), .counter_inode = inode_of(sources.counter)};
  header.counter.set(sources.counter);
  if (sources.counter.empty()) {
    header.tick_scale = platform::nominal_tick_scale();
  } else {
    static_cast<void>(map_counter_file(sources.counter));
  }
  std::filesystem::remove(path);
  marks.clear();
  // The zeros after the header are a settled entry of an unset clock.
  platform::create_whole(path, {reinterpret_cast<const char*>(&header), sizeof header}, sizeof(Page), 0644);
  return map_page(path, platform::Access::kWrite);
}

bool is_set(const Course& course) { return course.ceiling != Status::kUnsynced; }

// Whether `next`, shown up to a second late, could be more than slightly ahead of `shown`.
bool could_step(const Course& shown, const Course& next) {
  if (!is_set(shown) || !is_set(next) || shown.epoch != next.epoch) return false;
  for (Nanos late = std::chrono::seconds{1}; late > kFreshFor; late /= 8) {
    const RawTime then = next.slew.anchor + late;
    if (time_at(next, then) - held_time(shown, then) > kSlightStep) return true;
  }
  return false;
}

Disruption difference(const Markers& seen, const Markers& accounted) {
  if (seen.vmclock != accounted.vmclock || seen.region != accounted.region) return Disruption::kMarker;
  return seen.alarm != accounted.alarm ? Disruption::kAlarm : Disruption::kNone;
}

}  // namespace

Writer::Writer(const std::filesystem::path& page, const Sources& sources, platform::FaultPoints& faults)
    : faults_(faults),
      sources_(sources),
      lock_(lock_page(page)),
      mapping_(open_page(page, sources)),
      page_(mapping_.as<Page>()),
      surroundings_(page_),
      marks_(page),
      entry_(page_.load(page_.head().generation())),
      accounted_(entry_.markers),
      latest_(is_set(entry_.course) ? entry_.course.slew.anchor : RawTime::min()) {
  if (!sources.vmclock.empty()) {
    const platform::Mapping vmclock(sources.vmclock, platform::Access::kRead, sizeof(records::VmclockPage));
    if (vmclock.as<records::VmclockPage>().magic != records::VmclockPage::kMagic)
      throw BadInput(sources.vmclock.string() + " is not a vmclock page");
  }
  follow_sources();
  if (!page_.head().settled()) settle();
  if (is_set(entry_.course)) return;
  // What happened before the clock's first setting disrupts nothing.
  entry_.course = {};
  accounted_ = surroundings_.markers();
  write_spare(entry_);
  page_.head_word.store(Head::of(page_.head().generation() + 1, true).word);
}

// A marker in a new file starts from zero, so any other value there is news.
void Writer::follow_sources() {
  const MarkerFiles files{inode_of(sources_.vmclock), inode_of(sources_.region)};
  page_.vmclock.set(sources_.vmclock);
  page_.region.set(sources_.region);
  if (const int failure = surroundings_.follow(page_, files))
    throw std::system_error(failure, std::generic_category(),
                            "cannot map the markers of " + sources_.region.string());
  if (files.vmclock != entry_.files.vmclock) accounted_.vmclock = 0;
  if (files.region != entry_.files.region) accounted_.region = accounted_.alarm = 0;
  entry_.files = files;
}

void Writer::region_replaced() {
  if (unreported_ == Disruption::kNone) unreported_ = difference(surroundings_.markers(), accounted_);
  follow_sources();
  // Readers must not move on to the new file's markers as if nothing had happened in the old one.
  if (unreported_ != Disruption::kNone) hold(surroundings_.markers());
}

Disruption Writer::check() {
  const HostTime host = surroundings_.host_time();
  const RawTime now = counter().now();
  const Markers markers = surroundings_.markers();
  Disruption found = difference(markers, accounted_);
  if (found == Disruption::kNone && now < latest_) found = Disruption::kWentBack;
  if (found == Disruption::kNone && host_is_ahead(host, reading_at(entry_.course, now)))
    found = Disruption::kHostAhead;
  latest_ = now;
  if (found != Disruption::kNone) hold(markers);
  const Disruption earlier = std::exchange(unreported_, Disruption::kNone);
  return found != Disruption::kNone ? found : earlier;
}

// A slew runs from its start whether or not readers can see it yet, so whatever time passes before the flip
// reaches them as a step. A spare that has waited is therefore written afresh.
template <class Write>
void Writer::flip_promptly(bool settled, bool fused, Write write) {
  const Head next = Head::of(page_.head().generation() + 1, settled);
  for (Nanos allowed = kFreshFor;; allowed = std::min(2 * allowed, kMostAllowed)) {
    const PromptStore attempt(fused ? std::optional{kFuseOverFreshness * allowed} : std::nullopt);
    const RawTime written = write();
    PromptStore::watch();
    // The counter and the marks are read only once all can see the new head.
    if (counter().now() - written <= allowed && PromptStore::commit(page_.head_word, next.word)) return;
  }
}

// Publishes an unbounded course that runs on from the highest reading that anyone has had.
void Writer::hold(const Markers& markers) {
  const Entry before = entry_;
  accounted_ = markers;
  flip_promptly(false, true, [&] {
    Entry next = before;
    latest_ = counter().now();
    if (is_set(next.course)) {
      const Line line{latest_, held_time(next.course, latest_), next.course.target.rate};
      next.course = {.target = line, .slew = line, .ceiling = Status::kHoldover, .epoch = next.course.epoch};
    }
    ++next.terms.disruptions;
    next.rebased = 1;
    write_spare(next);
    return latest_;
  });
  settle();
}

RawTime Writer::next_switch() const {
  const RawTime now = counter().now();
  return is_set(entry_.course) ? std::max(now, entry_.course.slew.anchor) : now;
}

void Writer::publish(const Course& course) {
  faults_.at(Point::kPublishBegin);
  const Entry before = entry_;
  const bool continues = is_set(before.course) && (!is_set(course) || course.epoch == before.course.epoch);
  const auto write = [&] { return write_successor(before, course, continues); };
  write();  // Fetches the spare's cache lines, so that the write that counts is quick.
  faults_.at(Point::kPublishWritten);
  flip_promptly(!continues, could_step(before.course, entry_.course), write);
  faults_.at(Point::kPublishFlipped);
  if (continues) settle();
  faults_.at(Point::kPublishEnd);
}

RawTime Writer::write_successor(const Entry& before, const Course& course, bool continues) {
  Entry next = before;
  if (is_set(course)) next.course = course;
  next.rebased = 0;
  const RawTime now = std::max(counter().now(), next.course.slew.anchor);
  const HostTime present = is_set(before.course) ? held_time(before.course, now) : HostTime{};
  if (!continues && is_set(course)) {
    next.terms.mark_bias += (present - course.slew.time + kEpochMarkGap).count();
  } else if (continues && std::chrono::abs(time_at(next.course, now) - present) > kRounding) {
    next.course = restarted(next.course, now, present);
  }
  latest_ = std::max(latest_, now);
  write_spare(next);
  return now;
}

void Writer::write_spare(const Entry& next) {
  Entry entry = next;
  entry.shortcut = shortcut_of(entry.course);
  entry.terms.epoch = entry.course.epoch;
  entry.terms.ceiling = entry.course.ceiling;
  entry.markers = accounted_;
  entry.terms.markers_digest = accounted_.digest();
  entry.terms.files_digest = entry.files.digest();
  page_.store(page_.head().generation() + 1, entry);
  entry_ = entry;
}

void Writer::settle() {
  const std::uint64_t generation = page_.head().generation();
  const Course& course = entry_.course;
  const HostTime highest = is_set(course) ? highest_old_reading() : HostTime::min();
  RawTime now = counter().now();
  for (int reads = 0; held_time(course, now) < highest; ++reads, now = counter().now()) {
    if (highest - held_time(course, now) <= kLongestWait && reads < kMostWaitingReads) continue;
    raise(highest);
    return;
  }
  page_.head_word.store(Head::of(generation, true).word, std::memory_order_release);
}

// A course that is nowhere below the one in force needs no settling.
void Writer::raise(HostTime value) {
  const Entry before = entry_;
  flip_promptly(true, true, [&] {
    const RawTime now = counter().now();
    Entry raised = before;
    if (held_time(before.course, now) < value)
      raised.course = restarted(before.course, std::max(now, before.course.slew.anchor), value);
    latest_ = std::max(latest_, now);
    write_spare(raised);
    return now;
  });
}

// No reading of the old course is later than its value after the flip, unless the counter has gone back. In
// that case the markers keep readers looking at the marks until hold() has done so.
HostTime Writer::highest_old_reading() {
  const RawTime flipped = counter().now();
  const HostTime most = held_time(page_.load(page_.head().generation() - 1).course, flipped);
  faults_.at(Point::kPublishSettling);
  if (entry_.rebased == 0 && most - held_time(entry_.course, flipped) <= kLongestWait) return most;
  const std::int64_t limit = entry_.rebased != 0 ? plausible_mark(entry_, surroundings_.host_time())
                                                 : ns(most) + entry_.terms.mark_bias;
  return host_time(marks_.highest(limit).offered - entry_.terms.mark_bias);
}

}  // namespace cotime::clock
