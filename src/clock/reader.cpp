#include "clock/reader.h"

#include <pthread.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <system_error>

#include "clock/lender.h"
#include "clock/margin.h"
#include "clock/page_file.h"
#include "clock/settling.h"
#include "clock/spare_descriptors.h"

namespace cotime::clock {
namespace {

constexpr Nanos kPatienceAtOpening = std::chrono::seconds{1};
constexpr Nanos kPatienceInARead = std::chrono::milliseconds{2};

void distrust(Reading& reading) {
  reading.error = kUnbounded;
  reading.status = std::min(reading.status, Status::kHoldover);
}

cotime_reading to_c(const Reading& reading, const Terms& terms, std::uint32_t disruptions) {
  return {ns(reading.time), reading.error.count(), static_cast<std::int32_t>(reading.status), disruptions,
          terms.model.epoch};
}

// `then` is the stamp's own entry if that has been `kept`, and otherwise the one in force.
cotime_reading reading_of_stamp(const Stamp& stamp, const Entry& then, bool kept, std::uint32_t extra) {
  const Terms& terms = then.terms;
  const ClockModel& model = terms.model;
  if (!terms.is_set()) return to_c({}, terms, terms.disruptions + extra);
  Reading reading{stamp.host, kUnbounded, Status::kHoldover};
  bool disrupted = stamp.kind == Stamp::Kind::kDisrupted;
  if (stamp.kind == Stamp::Kind::kBounded && kept) {
    reading = reading_at(model, stamp.counter);
    disrupted = host_is_ahead(stamp.host, reading);
    if (disrupted || then.retracted != 0) distrust(reading);
  } else if (stamp.kind == Stamp::Kind::kBounded) {
    reading.time = host_time(static_cast<std::int64_t>(model.target.at(stamp.counter)));
  }
  return to_c(reading, terms, terms.disruptions + extra + (disrupted ? 1 : 0));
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
      plain_(page_.header.plain_scale != 0),
      inputs_(page_),
      path_(std::filesystem::absolute(page)),
      lender_(beside(page, kLenderSuffix)) {
  int failure = follow_files(entry().files, {});
  // Twice, since the agent may be moving to another region.
  for (int tries = 0; tries < 2 && failure != 0; ++tries) {
    const Loan loan = borrow(lender_.c_str(), kPatienceAtOpening / 2);
    failure = follow_files(entry().files, loan.files);
  }
  // A handle without the region would miss its markers, unless that is an absent device, which has none.
  const bool absent = !entry().terms.markers.signal.present() && entry().terms.is_set();
  if (failure == 0 || absent) return;
  const bool hidden = failure == ENOENT || failure == EPERM || failure == ENXIO || failure == ESTALE;
  throw std::system_error(hidden ? ENODEV : failure, std::generic_category(),
                          "cannot map the markers of " + page.string());
}

Entry Reader::entry() const noexcept {
  for (;;) {
    const std::uint64_t generation = page_.head().generation();
    const Entry entry = page_.load(generation);
    if (page_.holds(generation)) return entry;
  }
}

void Reader::read_otherwise(cotime_reading& result) noexcept {
  if (read_quickly([this](const Page&) { return counter().now(); }, result)) return;
  std::optional<cotime_reading> reading;
  while (!reading) reading = reading_of(read_carefully());
  result = *reading;
}

void Reader::stamp_otherwise(cotime_stamp& result) noexcept {
  if (stamp_quickly([this](const Page&) { return counter().now_unordered(); }, result)) return;
  const Finding found = read_carefully();
  const Reading& reading = found.verdict.reading;
  Stamp stamp{found.head, found.snapshot.host.time, found.snapshot.counter, Stamp::Kind::kBounded};
  if (reading.error == kUnbounded) {
    stamp.host = reading.time;
    stamp.kind =
        found.verdict.disruption == Disruption::kNone ? Stamp::Kind::kUnbounded : Stamp::Kind::kDisrupted;
  }
  result = std::bit_cast<cotime_stamp>(stamp);
}

Outlook Reader::outlook() noexcept {
  for (;;) {
    const Finding found = read_carefully();
    const bool synced = found.verdict.reading.status == Status::kSynced;
    if (const auto reading = reading_of(found))
      return {*reading, synced ? synced_until(found.entry.terms.model) : HostTime{}, found.verdict.stands};
  }
}

Reader::Finding Reader::read_carefully() noexcept {
  Finding found;
  // A try fails only if the writer or the clock itself has made progress.
  while (!try_read(found) || follow_page(found) || !keep_order(found)) {
  }
  return found;
}

bool Reader::try_read(Finding& found) {
  auto& [head, entry, snapshot, verdict] = found;
  head = page_.head();
  page_.load_into(head.generation(), entry);
  if (page_.head() != head) return false;
  if (inputs_.view().files != entry.files) find_files(entry.files);
  const View& view = inputs_.view();
  const bool blind = view.files != entry.files;
  // Before the counter: what another thread found speaks only for later values of it.
  const bool outwaited = outwaited_.load() == head.generation();
  snapshot =
      blind ? Snapshot{counter().now(), entry.terms.markers} : inputs_.look(view, entry.terms.markers.signal);
  if (entry.agent_leads != 0 && snapshot.markers == entry.terms.markers) snapshot.host = {};
  const Page& page_afterwards = platform::after(static_cast<std::uint64_t>(ns(snapshot.counter)), page_);
  if (page_afterwards.head() != head) return false;

  if (head.settled()) {
    verdict = judge(entry.terms, snapshot);
  } else {
    const Terms before = page_.load(head.generation() - 1).terms;
    if (page_.head() != head) return false;
    verdict = judge_unsettled(before, entry.terms, snapshot);
    if (!outwaited && !verdict.stands) {
      outwait(before, entry.terms, snapshot, counter());
      outwaited_.store(head.generation());
      return false;
    }
  }
  if (blind) {
    // It ends SYNCED before its time, which only a disruption may do.
    if (verdict.disruption == Disruption::kNone) verdict.disruption = Disruption::kAlarm;
    distrust(verdict.reading);
  }
  return true;
}

int Reader::follow_files(const MarkerFiles& files, std::span<const platform::Descriptor> lent) noexcept {
  return inputs_.follow(files, page_.vmclock.get(), page_.region.get(), lent);
}

// A reader without the files would run on where the others stand at a marker, so it tries every way.
void Reader::find_files(const MarkerFiles& files) noexcept {
  const Unobtrusive unobtrusive;
  if (follow_files(files, {}) != 0) {
    if (std::chrono::abs(counter().now() - borrowed_.load()) < back_off_.load()) return;
    const auto lacks_room = [&] {
      const Loan loan = borrow(lender_.c_str(), kPatienceInARead);
      return follow_files(files, loan.files) != 0 && loan.no_room;
    };
    if (lacks_room()) with_spare_descriptors([&] { return follow_files(files, {}) == 0 || lacks_room(); });
  }
  borrowed_.store(counter().now());
  back_off_.store(inputs_.view().files == files
                      ? Nanos::zero()
                      : std::clamp(2 * back_off_.load(), kPatienceInARead, kSilence));
}

// An agent that finds its page deleted says where it has gone. One that starts afterwards cannot.
bool Reader::follow_page(const Finding& found) noexcept {
  const RawTime now = found.snapshot.counter;
  const Terms& terms = found.entry.terms;
  const bool silent =
      std::chrono::abs(now - std::min(terms.published_at, terms.model.slew.anchor)) >= kSilence;
  // Two heads cannot move together, so order is certain only among the readers of one page.
  const bool urgent = found.head.moved() && !stranded_.load();
  if (!urgent && !((found.head.moved() || silent) && look_is_due(now))) return false;
  looked_.store(now);
  const Unobtrusive unobtrusive;
  errno = 0;
  bool mapped = map_successor(page_, path_.c_str());
  if (!mapped && errno == EMFILE)
    with_spare_descriptors([&] { mapped = map_successor(page_, path_.c_str()); });
  if (!mapped) {
    if (found.head.moved() && !page_.head().moved()) return true;  // Another thread was quicker.
    stranded_.store(found.head.moved());
    return false;
  }
  stranded_.store(false);
  if (found.head.moved()) return true;
  // The other agent knew nothing of this page's readings, or of its count.
  wary_.store(true);
  high_water_.raise(terms.model.epoch, found.verdict.reading.time);
  for (Count seen = count_.load();
       !count_.compare_exchange_weak(seen, {seen.extra + terms.disruptions + 1, seen.reported});) {
  }
  return true;
}

// Makes doubt last until the agent has published again, and lifts the reading to this handle's highest.
// False if another thread has merely read a little later, so that a fresh try will pass it.
bool Reader::keep_order(Finding& found) {
  Verdict& verdict = found.verdict;
  Reading& reading = verdict.reading;
  const ClockModel& model = found.entry.terms.model;
  if (reading.status == Status::kUnsynced) return true;
  const bool doubted = doubted_.load() == found.head.generation();
  if (verdict.disruption != Disruption::kNone && !doubted) doubted_.store(found.head.generation());
  if (verdict.disruption == Disruption::kNone && doubted) {
    verdict.disruption = Disruption::kHostAhead;
    distrust(reading);
  }
  const bool bounded = reading.error != kUnbounded;
  if (!wary_.load()) {
    if (bounded) return true;
    wary_.store(true);
  }
  const HostTime mark = high_water_.raise(model.epoch, reading.time);
  if (bounded && mark == reading.time) {
    wary_.store(false);
    if (doubted_.load() == page_.head().generation()) wary_.store(true);
    return true;
  }
  if (bounded && (held_time(model, counter().now()) >= mark || page_.head() != found.head)) return false;
  reading.time = mark;
  distrust(reading);
  return true;
}

// Empty if another thread has counted a disruption that came after this reading, which must not carry it.
std::optional<cotime_reading> Reader::reading_of(const Finding& found) {
  const Terms& terms = found.entry.terms;
  const bool disrupted = terms.is_set() && found.verdict.disruption != Disruption::kNone;
  const std::uint64_t digest = digest_of(found.snapshot.markers, 0);
  const bool news =
      disrupted && counted_digest_.load() != digest && counted_digest_.exchange(digest) != digest;
  for (Count seen = count_.load();;) {
    Count next = seen;
    const std::uint32_t known = terms.disruptions + seen.extra;
    if (disrupted) {
      next.reported = std::max(known + 1, seen.reported + (news ? 1 : 0));
    } else if (known < seen.reported && page_.head() == found.head &&
               doubted_.load() != found.head.generation()) {
      next.extra += seen.reported - known;
    } else if (known < seen.reported && found.verdict.reading.error != kUnbounded) {
      return std::nullopt;
    }
    const bool same = next.extra == seen.extra && next.reported == seen.reported;
    if (same || count_.compare_exchange_weak(seen, next))
      return to_c(found.verdict.reading, terms, std::max(known, next.reported));
  }
}

// Stamps in a row mostly share an entry, so it is fetched once for them.
void Reader::convert(std::span<const cotime_stamp> stamps, cotime_reading* readings) const noexcept {
  const std::uint32_t extra = count_.load(std::memory_order_relaxed).extra;
  for (auto next = stamps.begin(); next != stamps.end();) {
    const auto generation_of = [](const cotime_stamp& stamp) {
      return std::bit_cast<Stamp>(stamp).head.generation();
    };
    const std::uint64_t generation = generation_of(*next);
    Entry then = page_.load(generation);
    const bool kept = page_.holds(generation);
    if (!kept) then = entry();
    for (; next != stamps.end() && generation_of(*next) == generation; ++next)
      *readings++ = reading_of_stamp(std::bit_cast<Stamp>(*next), then, kept, extra);
  }
}

}  // namespace cotime::clock
