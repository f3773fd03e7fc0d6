// Checks every record of one thread against the promises that need no knowledge of the faults, and prints
// what the others need. Times are the truth, in nanoseconds. verdict.py reads the output:
//
//   checked PROMISE COUNT
//   breach PROMISE FROM UNTIL COUNT WORST_NS
//   gap LAST_SYNCED FIRST LAST NEXT_SYNCED LAST_CALLED    readings that were not SYNCED; 0 for "none"
//   seen FROM UNTIL                           readings with no silence of 0.5 s
//   disrupted LAST_BEFORE FIRST_AFTER
//   epoch ID LAST_BEFORE FIRST_AFTER
//   overlooked LAST_BEFORE CALLED LATE_UNTIL  a wait trusted its clock, though a disruption had come since.
//                                             The last is its return, or 0 unless it was LATE with a bound
//   undisturbed FIRST LAST                    bounded readings of one handle, with no disruption between
//   stood FIRST LAST                          readings that all had one time, for over 100 ms
//   error NS COUNT                            true error while SYNCED, at the far end of narrow brackets
//   certain NS                                the most by which a SYNCED reading lay outside its bracket
//   leap NS                                   the largest advance that no slew explains
//   bounded COUNT                             readings that had a bound
//   rebounded FIRST                           the first reading that had a bound in a later epoch, for each
//   locked AT                                 a loop under `cotime run` has repeated its period
//   signalled LAST_BEFORE FIRST_AFTER         it was told that the clock is not trusted
//
// Given two times as well, it lists the records between them instead.
#include <cotime.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <set>
#include <sstream>
#include <utility>
#include <vector>

#include "schedules.h"

namespace audit {
namespace {

bool is_private(const Reading& reading) { return static_cast<std::uint64_t>(reading.epoch) >> 48U == 0xFFFF; }

// From one reading to the next. All 0 if they are far apart.
struct Stride {
  double advance = 0, most_elapsed = 0, most_pace = 0;
  Ns error_before = 0;
};

class Inspector {
 public:
  void take(const Record& record) {
    const Reading reading(record);
    const Ns wrong = reading.wrong_by();
    switch (record[kKind]) {
      case kUtc:
      case kLateUtc:
        if (record[kResult] != 0) return;
        synced_translations_ += reading.synced() ? 1 : 0;
        return (record[kKind] == kUtc ? utc_ : late_utc_).check(record[kDeadline], wrong);
      case kFromUtc:
        return from_utc_.check(reading.before, wrong);
      case kStamp:
        return stamps_.check(reading.before, wrong);
      case kTimer:
        return watch_.check(reading.after, record[kResult] == 1 ? record[kDeadline] - ring_within_ : 1);
      case kOpened:
        opened_ = true;
        return event_loop_.take_opening();
      case kBridged:
        if (reading.bounded() || reading.synced()) bridge_.check(record[kPreviousAt], wrong);
        return;
      case kCycleNow:
        return event_loop_.take_look(record);
      case kPolledTick:
        return event_loop_.take_tick(record);
      case kWaking:
        return unchanged_.take(record);
      default:
        take_reading(record, reading, wrong);
    }
  }

  void finish() const {
    unchanged_.finish();
    if (gap_first_ != 0) print_gap(0);
    print_stand();
    print_undisturbed();
    if (seen_from_ != 0) std::cout << "seen " << seen_from_ << ' ' << last_.after << '\n';
    for (std::size_t ns = 0; ns < errors_.size(); ++ns) {
      if (errors_[ns] > 0) std::cout << "error " << ns << ' ' << errors_[ns] << '\n';
    }
    std::cout << "certain " << certain_ << "\nleap " << largest_leap_ << "\nbounded " << bounded_
              << "\nchecked translations_synced " << synced_translations_ << '\n';
  }

 private:
  void take_reading(const Record& record, const Reading& reading, Ns wrong) {
    const bool opened = std::exchange(opened_, false);
    // The old handle may have counted more than the new one, but only a disruption takes a bound away.
    const bool lost_bound = opened && last_.bounded() && !reading.bounded() && reading.disruptions > 0;
    const std::int64_t disruptions = std::max<std::int64_t>(new_epoch(reading) || lost_bound ? 1 : 0,
                                                            reading.disruptions - last_.disruptions);
    if (opened) last_.disruptions = reading.disruptions;  // A new handle has its own count.
    const bool continues = !opened && last_.set() && !disrupted(reading);
    if (reading.synced()) synced_.check(reading.after, wrong);
    if (reading.status == COTIME_HOLDOVER) holdover_.check(reading.after, wrong);
    if (reading.synced()) quiet_.check(reading.after, record[kSystemCalls]);
    check_order(record, reading, opened);
    check_fields(reading);
    if (record[kKind] == kTick) check_tick(record, reading);
    if (record[kKind] == kWait) check_wait(record, reading);
    if (record[kKind] == kWatch) check_watch(record, reading);
    check_promise(record, reading, continues);
    check_rate(reading, continues);
    // From a disruption to the first bounded reading, and only there, the clock may move in stairs.
    const bool in_stairs = stairs_ || disruptions > 0;
    stairs_ = in_stairs && !reading.bounded();
    check_step(reading, continues && !in_stairs);
    check_lead(reading, disruptions);
    check_overshoot(reading, continues);
    if (!continues || !reading.bounded() || !last_.bounded()) {
      print_undisturbed();
      undisturbed_from_ = reading.after;
    }
    note_gap(reading);
    // A cycle's thread may go long without a tick, so a tick speaks only for its own moment.
    if (record[kKind] == kTick && gap_first_ != 0) end_gap(0);
    note(reading);
    last_ = reading;
  }

  [[nodiscard]] bool new_epoch(const Reading& reading) const {
    return last_.set() && reading.set() && reading.epoch != last_.epoch;
  }

  [[nodiscard]] bool disrupted(const Reading& reading) const {
    return reading.disruptions != last_.disruptions || new_epoch(reading);
  }

  // The last reading was another handle's if this one has just been `opened`.
  void check_order(const Record& record, const Reading& reading, bool opened) {
    if (opened) own_time_ = 0;
    const Ns in_epoch = std::max(record[kFloor], new_epoch(reading) ? 0 : last_.time);
    const Ns in_any = std::max({in_epoch, record[kEarlierFloor], last_.time});
    (own_time_ > 0 ? stays_set_ : starts_set_)
        .check(reading.after, !reading.set() && std::max(in_any, own_time_) > 0 ? 1 : 0);
    if (!reading.set()) return;
    order_.check(reading.after, in_epoch - reading.time);
    if (record[kSyncedFloor] != 0)
      (reading.synced() ? order_ : below_observer_).check(reading.after, record[kSyncedFloor] - reading.time);
    if (new_epoch(reading)) own_order_.check(reading.after, own_time_ - reading.time);
    own_time_ = reading.time;
    const Ns before_epoch = std::max(record[kEarlierFloor], new_epoch(reading) && opened ? last_.time : 0);
    if (before_epoch > 0)
      (is_private(reading) ? order_on_parting_ : order_across_)
          .check(reading.after, before_epoch - reading.time);
  }

  void check_fields(const Reading& reading) {
    if (new_epoch(reading)) {
      const bool back = is_private(last_) && reading.epoch == parted_from_;
      comes_back_.check(reading.after, back ? 1 : 0);
      if (back) left_epochs_.erase(reading.epoch);
      // An observer has the same private epoch after each marker.
      if (!is_private(last_)) left_epochs_.insert(parted_from_ = last_.epoch);
    }
    const bool right = reading.status >= COTIME_UNSYNCED && reading.status <= COTIME_SYNCED &&
                       reading.error >= 0 && (reading.set() || reading.time == 0) &&
                       reading.disruptions >= last_.disruptions && !left_epochs_.contains(reading.epoch);
    fields_.check(reading.after, right ? 0 : 1);
    if (reading.bounded() && std::exchange(left_before_bound_, left_epochs_.size()) < left_epochs_.size())
      std::cout << "rebounded " << reading.after << '\n';
  }

  void check_tick(const Record& tick, const Reading& woke) {
    const Ns deadline = tick[kDeadline];
    const Ns period = tick[kPeriod];
    const bool first = tick[kPrevious] == 0;
    const bool was_disrupted =
        woke.disruptions != tick[kPreviousDisruptions] || woke.epoch != tick[kPreviousEpoch];
    // Either thread may get every tick, so it is the two together that must not fall silent.
    if (woke.after - tick[kPreviousAt] <= kSilence)
      std::cout << "seen " << tick[kPreviousAt] << ' ' << woke.after << '\n';
    tick_held_.check(woke.after, tick[kHolders]);
    if (deadline != 0) tick_order_.check(woke.after, tick[kPrevious] + 1 - deadline);
    const Ns skipped = first || deadline == 0 ? 0 : (deadline - tick[kPrevious] - 1) / period;
    tick_missed_.check(woke.after, std::abs(tick[kMissed] - skipped));
    if (tick[kResult] == COTIME_UNTRUSTED) {
      const bool has_cause = first || was_disrupted || !woke.bounded() || woke.error > tick[kMaxError];
      return tick_result_.check(woke.after, has_cause ? 0 : 1);
    }
    const Ns late = woke.time - deadline;
    const bool trusted =
        deadline != 0 && woke.set() && woke.error <= tick[kMaxError] && (first || !was_disrupted);
    const int expected = late <= tick[kTolerance] ? COTIME_ON_TIME : COTIME_LATE;
    tick_result_.check(woke.after,
                       trusted && tick[kResult] == expected && deadline % period == tick[kPhase] ? 0 : 1);
    tick_early_.check(woke.after, -late);
  }

  void check_wait(const Record& wait, const Reading& woke) {
    waits_.check(woke.after, wait_is_right(wait, woke) ? 0 : 1);
    if (!disrupted(woke) || wait[kResult] == COTIME_UNTRUSTED) return;
    const Ns late_until = wait[kResult] == COTIME_LATE && woke.bounded() ? woke.after : 0;
    std::cout << "overlooked " << last_.before << ' ' << woke.before << ' ' << late_until << '\n';
  }

  [[nodiscard]] bool wait_is_right(const Record& wait, const Reading& woke) const {
    const Ns late = woke.time - wait[kDeadline];
    if (!woke.set() || woke.error > wait[kMaxError]) return wait[kResult] == COTIME_UNTRUSTED;
    if (disrupted(woke) && wait[kResult] == COTIME_UNTRUSTED) return true;  // Else it is `overlooked`.
    if (!woke.bounded() && wait[kResult] == COTIME_UNTRUSTED) return true;  // It may stand at a marker.
    return late >= 0 && wait[kResult] == (late <= wait[kTolerance] ? COTIME_ON_TIME : COTIME_LATE);
  }

  // Until the clock reaches the latest answer, it is SYNCED and no answer is earlier, short of a disruption.
  void check_promise(const Record& record, const Reading& reading, bool continues) {
    if (!continues) promised_ = 0;
    const bool answers = record[kKind] == kPromise || record[kKind] == kWatch;
    const Ns until = record[kDeadline];
    if (reading.time < promised_) {
      const Ns owed = promised_ - reading.time;
      promise_.check(reading.after, !reading.synced() ? owed : answers ? promised_ - until : 0);
    }
    if (!answers || !continues) return;
    // Between two close readings that agree, the answer must agree too.
    if (record[kKind] == kPromise && reading.after - last_.before < 20'000 && reading.status == last_.status)
      promise_.check(reading.after, (reading.synced() ? until >= last_.time : until == 0) ? 0 : 1);
    promised_ = std::max(promised_, until);
  }

  void check_watch(const Record& record, const Reading& reading) {
    const Ns left = record[kDeadline] - reading.time;
    int expected = left > record[kTolerance] ? COTIME_WATCH_STEADY : COTIME_WATCH_ENDING;
    ring_within_ = std::min(record[kMaxError], left > record[kTolerance] ? left - record[kTolerance] : left);
    // SYNCED may have begun within the call, but not if the reading before it was SYNCED with a promise left.
    if (!reading.synced() || (record[kDeadline] == 0 && reading.time >= promised_)) {
      expected = COTIME_WATCH_NOT_SYNCED;
      ring_within_ = record[kMaxError];
    }
    if (last_.set() && disrupted(reading)) {
      expected = COTIME_WATCH_DISRUPTED;
      ring_within_ = 1;
    }
    watch_.check(reading.after, record[kResult] == expected ? 0 : 1);
  }

  // An unbounded clock leads by no more than its last bound and the drift that markers allow for: 1% of the
  // time since, and at most 100 ms for each. However wide the bound, they add a second at most.
  void check_lead(const Reading& reading, std::int64_t disruptions) {
    since_bounded_ = reading.bounded() ? 0 : since_bounded_ + disruptions;
    if (reading.set() && !reading.bounded() && last_bounded_.set()) {
      constexpr Ns kQuantum = 65'536;
      const Ns drift = (reading.after - last_bounded_.before) / 2000;
      const Ns lift = std::max<std::int64_t>(1, since_bounded_) * (kQuantum + 2000);
      lead_.check(reading.after, reading.off() - std::max<Ns>(last_bounded_.off(), 0) - lift - drift);
    }
    if (reading.bounded()) last_bounded_ = reading;
    bounded_ += reading.bounded() ? 1 : 0;
  }

  // Compares with every earlier reading of the stretch, by keeping the one that is tightest on each side.
  // Times are whole nanoseconds, hence 2 to spare.
  void check_rate(const Reading& reading, bool continues) {
    constexpr Ns kPer = 2000;  // 500 ppm is one part in this.
    const auto gained = [&](const Reading& from) {
      const Ns most = reading.after - from.before;
      return reading.time - from.time - most - most / kPer;
    };
    const auto lost = [&](const Reading& from) {
      const Ns least = reading.before - from.after;
      return least - least / kPer - (reading.time - from.time);
    };
    if (continues && last_.bounded() && reading.bounded())
      half_speed_.check(reading.after, lost(last_) - (reading.before - last_.after) / 2 - 2);
    if (!continues || !last_.synced() || !reading.synced()) {
      lowest_ = highest_ = reading;
      return;
    }
    rate_.check(reading.after, std::max(gained(lowest_), lost(highest_)) - 2);
    if (gained(reading) >= gained(lowest_)) lowest_ = reading;
    if (lost(reading) >= lost(highest_)) highest_ = reading;
  }

  // A leap is an advance between two close readings that the pace just before and after cannot explain. It
  // is a step if it makes over half of the correction.
  void check_step(const Reading& reading, bool continues) {
    Stride stride;
    if (continues && reading.after - last_.before < 20'000) {
      const auto advance = static_cast<double>(reading.time - last_.time);
      stride = {advance, static_cast<double>(reading.after - last_.before),
                std::max(1.0, advance / static_cast<double>(std::max<Ns>(1, reading.before - last_.after))),
                std::abs(last_.off())};
    }
    const auto [earlier, middle] = strides_;
    strides_ = {middle, stride};
    if (earlier.most_pace == 0 || middle.most_pace == 0 || stride.most_pace == 0) return;
    const double pace = std::max(earlier.most_pace, stride.most_pace);
    const auto leap = static_cast<Ns>(std::max(0.0, middle.advance - pace * middle.most_elapsed));
    largest_leap_ = std::max(largest_leap_, leap);
    steps_.check(reading.after, leap - std::max<Ns>(1000, middle.error_before / 2));
  }

  // From an error of over 10 us, until 100 ms after it has first come within 1 us. An unbounded clock is not
  // correcting, and one that stands ahead at a marker is passed by the truth.
  void check_overshoot(const Reading& reading, bool continues) {
    if (!continues || !reading.bounded() || (arrived_ != 0 && reading.before - arrived_ > 100'000'000))
      side_ = 0;
    if (!reading.set() || (stairs_ && reading.off() > 0)) return;
    if (side_ == 0 && std::abs(reading.off()) > 10'000) {
      side_ = reading.off() > 0 ? 1 : -1;
      arrived_ = 0;
    }
    if (side_ == 0) return;
    overshoot_.check(reading.after, -side_ * reading.off() - 250);
    if (arrived_ == 0 && side_ * reading.off() < 1000) arrived_ = reading.after;
  }

  void note_gap(const Reading& reading) {
    if (!reading.synced()) {
      if (gap_first_ == 0) gap_first_ = reading.after;
      gap_called_ = reading.before;
      return;
    }
    if (gap_first_ != 0) end_gap(reading.after);
    last_synced_ = reading.before;
  }

  void end_gap(Ns next_synced) {
    print_gap(next_synced);
    gap_first_ = last_synced_ = 0;
  }

  void note(const Reading& reading) {
    if (seen_from_ != 0 && reading.after - last_.after > kSilence) {
      std::cout << "seen " << seen_from_ << ' ' << last_.after << '\n';
      seen_from_ = reading.after;
    }
    if (seen_from_ == 0) seen_from_ = reading.after;
    if (last_.after != 0 && disrupted(reading))
      std::cout << "disrupted " << last_.before << ' ' << reading.after << '\n';
    if (new_epoch(reading))
      std::cout << "epoch " << reading.epoch << ' ' << last_.before << ' ' << reading.after << '\n';
    if (!reading.set() || reading.time != last_.time) {
      print_stand();
      standing_from_ = reading.after;
    }
    if (!reading.synced()) return;
    certain_ = std::max(certain_, std::abs(reading.off()));
    const Ns far = std::max(std::abs(reading.time - reading.before), std::abs(reading.time - reading.after));
    if (reading.after - reading.before <= 150) ++errors_[std::min<std::size_t>(far, errors_.size() - 1)];
  }

  void print_undisturbed() const {
    if (last_.before > undisturbed_from_)
      std::cout << "undisturbed " << undisturbed_from_ << ' ' << last_.before << '\n';
  }

  void print_stand() const {
    if (last_.before - standing_from_ > 100'000'000)
      std::cout << "stood " << standing_from_ << ' ' << last_.before << '\n';
  }

  void print_gap(Ns next_synced) const {
    std::cout << "gap " << last_synced_ << ' ' << gap_first_ << ' ' << std::max(gap_first_, last_.before)
              << ' ' << next_synced << ' ' << gap_called_ << '\n';
  }

  Tally order_{"never_backwards"}, synced_{"synced_within_1us"}, holdover_{"holdover_honest"};
  Tally rate_{"rate_500ppm"}, half_speed_{"half_speed"}, steps_{"no_step"}, overshoot_{"no_overshoot"};
  Tally fields_{"fields"}, waits_{"waits"}, stamps_{"stamps"}, utc_{"utc"};
  Tally late_utc_{"late_utc"}, from_utc_{"from_utc"}, promise_{"synced_until"}, watch_{"watch"};
  Tally lead_{"no_leap_ahead"}, stays_set_{"stays_set"}, order_across_{"order_across_epochs"};
  Tally starts_set_{"starts_set"}, own_order_{"own_order"}, order_on_parting_{"order_on_parting"};
  Ns own_time_ = 0;  // The last that the handle in use gave.
  Tally quiet_{"no_system_call"}, tick_held_{"tick_held"}, tick_result_{"tick_result"};
  Tally tick_early_{"tick_early"}, tick_order_{"tick_order"}, tick_missed_{"tick_missed"};
  Tally bridge_{"bridge"};
  EventLoopInspector event_loop_;
  UnchangedInspector unchanged_;
  std::set<std::int64_t> left_epochs_;
  std::int64_t parted_from_ = 0;  // The last epoch that it left, but for private ones.
  std::size_t left_before_bound_ = 0;
  Tally comes_back_{"comes_back"}, below_observer_{"below_observer"};
  Reading last_, lowest_, highest_, last_bounded_;
  bool opened_ = false, stairs_ = false;
  Ns promised_ = 0, ring_within_ = 0, standing_from_ = 0, undisturbed_from_ = 0;
  std::int64_t bounded_ = 0, since_bounded_ = 0, synced_translations_ = 0;
  std::pair<Stride, Stride> strides_;
  Ns largest_leap_ = 0, side_ = 0, arrived_ = 0;
  Ns seen_from_ = 0, last_synced_ = 0, gap_first_ = 0, gap_called_ = 0, certain_ = 0;
  std::vector<std::int64_t> errors_ = std::vector<std::int64_t>(1200);
};

void list(std::string_view bytes, Ns from, Ns until) {
  for (Record record{}; decode(bytes, record);) {
    if (record[kBefore] < from || record[kBefore] > until) continue;
    for (const std::int64_t field : record) std::cout << field << ' ';
    std::cout << '\n';
  }
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  std::ifstream file(argc == 2 || argc == 4 ? argv[1] : "", std::ios::binary);
  if (!file) {
    std::cerr << "usage: audit-inspector FILE.rec [FROM UNTIL]\n";
    return 2;
  }
  std::ostringstream whole;
  whole << file.rdbuf();
  std::string_view bytes = whole.view();
  if (argc == 4) {
    audit::list(bytes, std::stoll(argv[2]), std::stoll(argv[3]));
    return 0;
  }
  audit::Inspector inspector;
  for (audit::Record record{}; audit::decode(bytes, record);) inspector.take(record);
  inspector.finish();
}
