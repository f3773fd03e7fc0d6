#include "sim/virtual/machine.h"

#include <algorithm>
#include <cmath>

#include "sim/scenario/gap_draws.h"

namespace cotime::sim {
namespace {

using namespace std::chrono_literals;

// Error and bound are at their worst where a model begins or ends, and readings are always taken there and
// on both sides of each fault. These others fill in.
constexpr Range kReadingGapNs{2e6, 14e6};
constexpr Nanos kAgentStartUp = 5ms;

}  // namespace

Machine::Machine(const Scenario& scenario, std::size_t guest, Daemon& daemon, ReaderLog& log,
                 TranslationLog& translations)
    : scenario_(scenario),
      guest_(guest),
      daemon_(daemon),
      log_(log),
      oscillator_(Oscillator::of_guest(scenario, guest)),
      random_(scenario.seed, {kMachineStream, guest}) {
  if (has_system_clock(scenario))
    translations_ =
        std::make_unique<Translations>(scenario, kVirtualTimescale, daemon.outages(), translations);
  edges_.push_back({scenario.guests.at(guest).start + kAgentStartUp, kOff, -1});
  for (const Event& event : scenario.events) {
    if (event.guests[guest]) plan(event);
  }
  for (const Nanos alarm : daemon.outages().alarms()) edges_.push_back({alarm, kAlarm});
  // Where one hold ends as another begins, the guest does not run in between.
  std::ranges::stable_sort(edges_, {}, [](const Edge& edge) { return std::pair{edge.at, -edge.change}; });
  edges_.push_back({Nanos::max(), kAlarm});
}

void Machine::plan(const Event& event) {
  const auto hold = [&](Hold kind, Nanos start_up) {
    for (const Span& span : event.occurrences()) {
      // A rogue's own clock is not promised anything, so only its reboot matters here.
      edges_.push_back({event.as<Rogue>() != nullptr ? span.until : span.at, kind, 1, event.as<Pause>()});
      edges_.push_back({span.until + start_up, kind, -1, event.as<Pause>()});
    }
  };
  if (event.as<Pause>() != nullptr) hold(kPaused, 0ns);
  if (event.stops(Process::kAgent) && event.as<Hang>() != nullptr) hold(kAgentHung, 0ns);
  if (event.stops(Process::kAgent) && event.as<Kill>() != nullptr) hold(kAgentDead, kAgentStartUp);
  if (event.stops(Process::kGuest) || event.as<PowerLoss>() != nullptr || event.as<Rogue>() != nullptr)
    hold(kOff, kAgentStartUp);
  // Readers read on, since a guest's other vCPUs might.
  for (const Span& gap : virtual_gaps(scenario_, event, guest_))
    edges_.insert(edges_.end(), {{gap.at, kAgentHung, 1}, {gap.until, kAgentHung, -1}});
}

void Machine::sleep_for(Nanos span, bool wakes_at_marker) {
  const Nanos due = now_ - frozen_for_ + span;
  const std::uint64_t deaths = deaths_;
  if (wakes_at_marker && scenario_.guests[guest_].reads_per_s > 0) slept_on_ = markers_;
  do {
    run_until(due + frozen_for_);
  } while (now_ < due + frozen_for_ && deaths == deaths_ && !over() && !is_rung());
  slept_on_.reset();
}

void Machine::run_through_events(Nanos time) {
  for (;;) {
    const Edge& edge = edges_[next_edge_];
    undisturbed_until_ = std::min({edge.at, next_reading_, scenario_.length});
    const bool held = holds_ != decltype(holds_){};
    if (!held && time < undisturbed_until_) break;
    now_ = std::max(now_, undisturbed_until_);
    if (over()) break;
    read();
    if (edge.at <= now_) {
      const std::uint64_t deaths = deaths_;
      cross(edge);
      ++next_edge_;
      read();
      if (is_rung()) time = now_;
      if (deaths != deaths_) time = now_;  // Its successor does not finish its sleep.
    } else {
      next_reading_ = now_ + Nanos{static_cast<std::int64_t>(random_.within(kReadingGapNs))};
    }
  }
  now_ = std::max(now_, time);
}

void Machine::cross(const Edge& edge) {
  if (edge.hold == kAlarm) {
    markers_.signal = markers_.signal.alarmed();
    slept_on_.reset();
    return;
  }
  holds_.at(edge.hold) += edge.change;
  if (edge.pause != nullptr) cross_pause(*edge.pause, edge.change);
  if (edge.change > 0 && (edge.hold == kOff || edge.hold == kAgentDead)) ++deaths_;
  if (edge.hold == kOff && holds_[kOff] == 0) boot();
}

void Machine::cross_pause(const Pause& pause, int change) {
  if (pause.frozen && freezes_ == 0) frozen_at_ = now_;
  if (pause.frozen) freezes_ += change;
  if (change > 0) return;
  if (pause.frozen && freezes_ == 0) {
    counter_base_ -= oscillator_.count_at(now_) - oscillator_.count_at(frozen_at_);
    frozen_for_ += now_ - frozen_at_;
  }
  counter_base_ += pause.jump;
  if (!pause.bumps_marker() || !scenario_.guests[guest_].pauses_are_marked) return;
  state_rate();
  if (scenario_.has_vmclock()) ++markers_.vmclock;
  if (!scenario_.marks_region()) return;
  ++markers_.signal.word;
  marked_ = {kVirtualTimescale, kVirtualStart + now_};
}

void Machine::boot() {
  frozen_at_ = now_;
  counter_base_ = counter_at_boot(scenario_, guest_, boots_++) - oscillator_.count_at(now_);
  page_ = {};
  log_.begin();
  state_rate();
}

void Machine::state_rate() {
  const double ratio = std::ldexp(1 + oscillator_.ppm_at(now_) * sync::kPpm, records::StatedRate::kShift);
  rate_ = {.ratio = static_cast<std::uint64_t>(std::llround(ratio)), .rounding = 1};
}

void Machine::read() {
  if (holds_[kOff] > 0 || holds_[kPaused] > 0 || over()) return;
  const clock::Reading reading = page_.read(view());
  const HostTime truth = kVirtualStart + now_;
  log_.observe({.before = truth,
                .after = truth,
                .reading = reading,
                .disruptions = page_.disruptions(),
                .synced_until = page_.synced_until(reading)});
  if (translations_) translations_->judge(now_, reading, page_.current().epoch);
}

}  // namespace cotime::sim
