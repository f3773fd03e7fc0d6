#include "agent/timing_loop.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "agent/counter_watch.h"
#include "agent/failure_note.h"
#include "clock/page/epoch.h"
#include "common/base/random.h"
#include "common/platform/scheduling.h"
#include "storage/events/status_changes.h"

namespace cotime::guest {
namespace {

using clock::Disruption;
using clock::Status;

// The other threads have this long to end, before the rescuer lifts them all over a controller.
constexpr Nanos kSlackAtAStop = std::chrono::milliseconds{200};

std::optional<records::GuestReport> earlier_report(const Link& link, const clock::Publisher& writer) {
  return writer.inherited().ceiling == Status::kUnsynced ? std::nullopt : link.region().report.read();
}

// A report that a death has torn has each word from one of the last two rounds, which is good enough for
// counts.
std::optional<records::GuestReport> earlier_counts(const Link& link, const clock::Publisher& writer,
                                                   bool follows_an_agent) {
  if (auto whole = earlier_report(link, writer)) return whole;
  if (follows_an_agent && writer.inherited().ceiling == Status::kUnsynced && writer.had_earlier_page())
    return link.region().report.read();
  const auto torn = std::bit_cast<records::GuestReport>(link.region().report.load().words);
  const auto boot = EvidenceKeeper::recall_boot(EvidenceKeeper::Area(writer.agent_area()));
  const bool ours = writer.inherited().ceiling != Status::kUnsynced && torn.first_agent_id == boot;
  return ours ? std::optional{torn} : std::nullopt;
}

clock::SavedState saved_state_of(const sync::Memory& memory) {
  static_assert(sizeof memory <= sizeof(clock::SavedState));
  clock::SavedState saved_state{};
  std::memcpy(saved_state.data(), &memory, sizeof memory);
  return saved_state;
}

// The notes in the region and on the disk come later than the ceiling's. The frequency is measured again.
sync::Memory memory_without_page(const Options& options, transport::GuestRegion& region,
                                 const clock::Publisher& writer) {
  sync::Memory left;
  std::memcpy(static_cast<void*>(&left), writer.inherited_state().data(), sizeof left);
  if (left.failures.all == sync::Failures{})
    left.failures = noted_failures(options, region, writer.former_boot(), writer.has_lost_its_notes());
  return {.failures = left.failures, .epochs = left.epochs};
}

}  // namespace

TimingLoop::TimingLoop(const Options& options, Handoff<Link>& links, clock::Publisher& writer,
                       platform::FaultPoints& faults, rescue::Pulses& pulses, bool follows_an_agent)
    : links_(links),
      link_(&links.acquire()),
      region_(&link_->region()),
      writer_(writer),
      faults_(faults),
      pulses_(pulses),
      paths_(options.paths),
      last_disrupted_(region_),
      statistics_(random_word(), earlier_counts(*link_, writer, follows_an_agent), writer.inherited()),
      machine_(options.sync, statistics_.report().discards),
      consents_(machine_.synchronizer()),
      exchanger_(writer.counter(), faults, statistics_.report().discards) {
  if (const auto dating = region_->dating.read())
    statistics_.inherit(std::bit_cast<Statistics::Dating>(*dating));
  statistics_.report().period = options.sync.period;
  if (const std::uint64_t counted = statistics_.report().disruptions; counted > writer.disruptions())
    disruptions_on_lost_pages_ = counted - writer.disruptions();
  report_.write(statistics_.report());
  const EvidenceKeeper::Area area(writer.agent_area());
  const std::optional<sync::Evidence> kept = keeper_.recall(area);
  std::optional<sync::Memory> memory = keeper_.recall_memory(area);
  if (!memory && !kept && writer.had_earlier_page()) memory = memory_without_page(options, *region_, writer);
  machine_.synchronizer().resume(writer.current(), kept ? &*kept : nullptr, memory ? &*memory : nullptr);
  if (const auto earlier = earlier_report(*link_, writer);
      earlier && earlier->epoch == writer.inherited().epoch)
    machine_.synchronizer().take_over(earlier->sync);
}

void TimingLoop::run(const std::stop_token& stop) {
  platform::prepare_timing_thread(-1);
  faults_.at(platform::Point::kRoundBegin);
  unplug_guard_.emplace();
  begin_round();
  bool in_round = false;
  for (rounds::Action action = wake(); in_round || !stop.stop_requested();) {
    in_round = !std::holds_alternative<rounds::Sleep>(action);
    action = std::visit([this](const auto& asked) { return perform(asked); }, action);
  }
  // They end with this process, and the next agent inherits the report.
  records::GuestReport last = report_.read();
  if (std::exchange(last.shortfalls, 0) != 0 && link_->plugged_in()) write_report(last);
  unplug_guard_.reset();
  pulses_.timing.beat({}, kSlackAtAStop);
}

rounds::Action TimingLoop::perform(const rounds::Sleep& chosen) {
  const RawTime began = writer_.counter().now();
  const rounds::Sleep sleep =
      fitter_.fit(chosen, machine_.period(), !machine_.samples().empty(), ::sched_getcpu(), began);
  book(sleep.booking);  // First, since the daemon is waiting for it.
  if (!std::exchange(kept_model_, false)) {
    fitter_.read_cycles(writer_.cycles(), began);
    end_round();
  }
  unplug_guard_.reset();
  beat(sleep.time, began);
  circumstances_.slept += sleep.time;
  // Any user can ring, so a ring never ends two sleeps in a row.
  const bool listens = machine_.synchronizer().sleeps_long() && !was_rung_;
  const Nanos left = sleep.time - std::clamp(writer_.counter().now() - began, Nanos::zero(), sleep.time);
  was_rung_ = faults_.sleep_for(left, listens ? writer_.bell() : platform::Bell{});
  faults_.at(platform::Point::kRoundBegin);
  unplug_guard_.emplace();
  if (may_skim()) return start_exchanges(false, true);
  begin_round();
  return wake();
}

rounds::Action TimingLoop::perform(const rounds::Exchange& exchange) {
  const records::HostInfo& host = round_.host;
  const ptp::Association association{{host.guest_id, static_cast<std::uint16_t>(host.port)}, host.timescale};
  if (nonces_left_ == 0) {
    ::arc4random_buf(nonces_.data(), sizeof nonces_);
    nonces_left_ = nonces_.size();
  }
  rounds::Exchanged event = exchanger_.run(*link_, association, exchange, nonces_[--nonces_left_], exchange_);
  if (event.sample != nullptr) tap_.offer(exchange_);
  event.marked = skimmed_ && !writer_.has_same_markers();
  return machine_.on(event);
}

rounds::Action TimingLoop::perform(const rounds::Check& /*check*/) {
  // Not before this round has read the host's timescale, since a new one would void the calibration.
  if (const NumberedCalibration& offer = offered_.value();
      std::exchange(offer_adopted_, offer.number) != offer.number)
    offer_was_used_ = machine_.synchronizer().adopt(offer.calibration);
  const bool found = disrupted();
  // The round's samples may be from beyond a marker too, and there is no page to publish on.
  if (!writer_.has_checked())
    return machine_.on(rounds::Published{published_time(), writer_.counter().now()});
  faults_.took_snapshot(platform::SnapshotPoint::kBeforeSteering);
  return machine_.on(rounds::Checked{found, writer_.current(), writer_.next_switch()});
}

rounds::Action TimingLoop::perform(const rounds::Publish& publish) {
  const clock::ClockModel before = writer_.current();
  const EvidenceKeeper::Area area(writer_.agent_area());
  keeper_.keep(area, machine_.synchronizer().memory());
  keeper_.keep(area, machine_.synchronizer().evidence());
  clock::ClockModel model = *publish.model;
  writer_.permit(consents_.apply(writer_.note().consent, before, model));
  circumstances_.dropped = !writer_.publish(model, saved_state_of(machine_.synchronizer().memory()));
  if (writer_.note().epoch != before.epoch) machine_.synchronizer().end_consent();

  circumstances_.disruption = round_.disruption;
  circumstances_.handed_over = writer_.take_handover();
  circumstances_.in_force = writer_.next_switch();
  circumstances_.reference_is_fine = round_.host.reference == records::ReferenceState::kFine;
  circumstances_.steering_limit_ppm = round_.host.steering_limit_ppm;
  count_samples();
  if (const auto wrong = writer_.take_retracted())
    statistics_.count_wrong_stretch(wrong->from, wrong->until, model.drifted != 0);
  // A dropout starts from the offset that held before its disruption.
  const bool wants_utc = !clock::names_timescale(before.epoch, writer_.note().epoch) ||
                         (round_.disruption == Disruption::kNone && statistics_.wants_utc());
  if (wants_utc && link_->plugged_in()) {
    if (const auto translation = region_->translations.latest())
      statistics_.note_utc({translation->segment.timescale, translation->segment.offset});
  }
  // The page may know better than the synchronizer, as it does under an alarm that is held.
  const bool withheld = writer_.current().bound.initial == kUnbounded;
  statistics_.count_round(before, withheld ? unbounded(model) : model, machine_.synchronizer().diagnostics(),
                          circumstances_);
  circumstances_.slept = {};
  offer_counted_ = offer_adopted_;
  followed_ = {round_.host.timescale, round_.host.boot_id};
  const HostTime published = published_time();
  if (link_->plugged_in())
    region_->host_status.followed_timescale.store(round_.host.timescale, std::memory_order_relaxed);
  return machine_.on(rounds::Published{published, writer_.counter().now()});
}

rounds::Action TimingLoop::perform(const rounds::Keep& /*keep*/) {
  kept_model_ = true;
  const HostTime published = published_time();
  return machine_.on(rounds::Published{published, writer_.counter().now()});
}

void TimingLoop::beat(Nanos sleep, RawTime now) {
  const rounds::Booker& booker = machine_.booker();
  const Nanos crowd =
      rescue::room_for_a_crowd(link_->shares_the_hosts_kernel() ? booker.guests_per_core() : 1);
  pulses_.crowd.store(crowd, std::memory_order_relaxed);
  const rescue::Deadline::Round round{.cut = was_cut(),
                                      .sleep = sleep,
                                      .period = booker.period(),
                                      .promised = booker.promised_gap(),
                                      .holdover_margin = machine_.synchronizer().holdover_margin(),
                                      .crowd = crowd};
  pulses_.timing.beat(sleep, deadline_.slack_after(round, now));
}

// No priority would mend a silent daemon or a slow path. The count costs a system call, so it is read only
// after slow exchanges, and the first such round may be blamed for an earlier one's preemption.
bool TimingLoop::was_cut() {
  const auto is_slow = [](const ptp::Sample& sample) { return sample.round_trip() > 2 * kSyncedLimit; };
  if (machine_.samples().empty() || !std::ranges::all_of(machine_.samples(), is_slow)) return false;
  const long preemptions = platform::preemptions();
  return std::exchange(preemptions_, preemptions) != preemptions;
}

void TimingLoop::count_samples() {
  for (const ptp::Sample& sample : machine_.spot_checks()) {
    round_.add(sample);
    statistics_.count_spot_check(sample, circumstances_);
  }
  for (const ptp::Sample& sample : machine_.samples()) {
    round_.add(sample);
    statistics_.count_sample(sample);
  }
}

// What else a round looks at can wait for the next model, as it waits for the next round of a slow guest.
bool TimingLoop::may_skim() {
  const bool published = writer_.has_checked() && !circumstances_.dropped;
  if (!published || round_.disruption != Disruption::kNone || !writer_.has_same_markers()) return false;
  follow_host();
  return machine_.may_skim(round_.host, assurances_, writer_.counter().now());
}

void TimingLoop::begin_round() {
  if (writer_.has_checked()) round_.disruption = Disruption::kNone;  // Otherwise it has yet to be counted.
  nonces_left_ = 0;  // A guest that is restored from a saved state must not use them a second time.
  circumstances_.has_stragglers = writer_.has_stragglers();

  link_ = &links_.acquire();
  region_ = &link_->region();
  offered_.follow(offer_);
  take_consents();
  if (recalled_.follow(noted_)) machine_.synchronizer().recall(recalled_.value());
}

void TimingLoop::book(const rounds::Booking& booking) {
  if (!link_->plugged_in()) return;
  region_->unserved_since_ns.store(ns(booking.unserved_since), std::memory_order_relaxed);
  region_->next_round_ns.store(ns(booking.next_round), std::memory_order_relaxed);
}

void TimingLoop::end_round() {
  records::GuestReport& report = statistics_.report();
  report.period = machine_.period();
  report.epoch =
      writer_.note().epoch;  // The host's consent names it, so it is never that of a dropped model.
  report.disruptions = writer_.disruptions() + disruptions_on_lost_pages_;
  report.page_lost = page_lost_.load() ? 1 : 0;
  if (link_->plugged_in()) write_report(report);
  report_.write(report);
  offer_reported_.store(offer_counted_, std::memory_order_release);
  consents_.end_round(writer_.note(), plugged_region());
  consent_stands_ = writer_.note().consent.stands();
  const sync::FailureRecord& failures = machine_.synchronizer().memory().failures;
  const bool failed = std::exchange(round_.failures, failures) != failures;
  if (failed || events::has_news(round_.report, report) || rounds_.write_available() == kQueuedRounds) {
    round_.report = report;
    rounds_.push(round_);  // If the services have fallen behind, they miss a round.
  }
  const bool news = std::exchange(timescale_is_new_, false) || failed;
  if (writer_.take_call_for_mending() || round_.disruption != Disruption::kNone || news) doorbell_.ring();
}

void TimingLoop::write_report(const records::GuestReport& report) {
  if (report_checksum_ != 0 && region_->report.checksum() != report_checksum_) {
    if (const auto found = region_->report.read(); found && found->agent_id != report.agent_id)
      statistics_.note_rival();
  }
  const auto checksummed = transport::Snapshot<records::GuestReport>::of(report);
  EvidenceKeeper::keep_boot(EvidenceKeeper::Area(writer_.agent_area()), report.first_agent_id);
  const auto dating = transport::Snapshot<transport::DatingWords>::of(
      std::bit_cast<transport::DatingWords>(statistics_.dating()));
  if (region_->dating.checksum() != dating.checksum) region_->dating.store(dating);
  region_->state_version(report.agent_id, writer_.counter().tick_scale());
  region_->report.store(checksummed);
  report_checksum_ = checksummed.checksum;
}

rounds::Action TimingLoop::wake() {
  const bool found = disrupted();
  follow_host();
  return start_exchanges(found, false);
}

void TimingLoop::follow_host() {
  // A region that has been replaced says nothing until the daemon has found it.
  if (link_->plugged_in() && host_.follow(region_->host) && host_.value().timescale != 0) {
    timescale_is_new_ |= round_.host.timescale != host_.value().timescale;
    round_.host = host_.value();
  }
  launch_.follow(region_->launch);
  own_.follow(own_counter_);
  OwnCounter own = own_.value();
  own.tick_scale = writer_.counter().tick_scale();
  if (own.request != poll_requests_.load()) own.suspending = 1;
  const Vouched vouched = vouch(own, launch_.value(), round_.host);
  statistics_.report().vouching = vouched.causes;
  assurances_ = vouched.assurances;
}

rounds::Action TimingLoop::start_exchanges(bool disrupted, bool skimmed) {
  skimmed_ = skimmed;
  const bool plugged_in = link_->plugged_in();
  // A guest that has no ring uses its lane, whatever it was told.
  const bool ring = paths_.ring && link_->has_ring();
  const HostTime published = published_time();
  return machine_.on(
      rounds::Woke{.disrupted = disrupted,
                   .host = round_.host,
                   .assurances = assurances_,
                   .paths = {.ring = plugged_in && ring, .lane = plugged_in && (paths_.lane || !ring)},
                   .published = published,
                   .now = writer_.counter().now(),
                   .skimmed = skimmed});
}

bool TimingLoop::disrupted() {
  circumstances_.marker = region_->host_status.marker.load();
  circumstances_.alarm = region_->host_status.alarm.load();
  const Disruption disruption = writer_.check();
  if (disruption == Disruption::kNone) return false;
  // A move that nobody marked counts as an unmarked pause, since neither host's reference is at fault.
  round_.disruption =
      disruption == Disruption::kAlarm && has_changed_host() ? Disruption::kHostAhead : disruption;
  const records::HostStatus& status = region_->host_status;
  circumstances_.region_lost = !status.signal().present() || status.signal().voided();
  const bool several = circumstances_.marker - statistics_.report().marker > 1;
  circumstances_.marked = status.signal().marker() != status.dated_marker.load()
                              ? records::Dated{}
                              : (several ? status.marked_before : status.marked).load();
  circumstances_.lapse_was_read = writer_.lapse_was_read();
  circumstances_.marker_was_met = writer_.marker_was_met();
  if (hook_may_have_run()) request_poll();
  return true;
}

// The same mapping shows another timescale, with another kernel behind it or with no alarm. A daemon that
// changes the timescale of a region raises an alarm there first.
bool TimingLoop::has_changed_host() {
  const records::HostStatus& status = region_->host_status;
  const std::uint64_t timescale = status.timescale;
  const auto host = region_->host.read();
  if (region_ != last_disrupted_ || timescale == 0 || followed_.timescale == 0 ||
      timescale == followed_.timescale)
    return false;
  return status.alarm <= statistics_.report().alarm || (host && host->boot_id != followed_.boot_id);
}

// A hook that gets no answer from the agent raises the guest's own marker. Only the main thread can find its
// cause. The host may have marked over it since, or it may have been in the region before this one.
bool TimingLoop::hook_may_have_run() {
  const records::HostStatus& status = region_->host_status;
  const bool moved = std::exchange(last_disrupted_, region_) != region_;
  return moved || status.signal().marker() != status.dated_marker.load() ||
         status.marker.load() - statistics_.report().marker > 1;
}

void TimingLoop::take_consents() {
  clock::Consent standing = consents_.begin_round(writer_.note(), plugged_region());
  writer_.permit(standing);
  consent_slot_.take([&](clock::Consent given) {
    if (!writer_.permit(standing | given)) return false;
    standing = standing | given;
    consent_stands_ = true;
    return true;
  });
  if (standing.clock) machine_.synchronizer().start_new_epoch();
}

transport::GuestRegion* TimingLoop::plugged_region() const { return link_->plugged_in() ? region_ : nullptr; }

HostTime TimingLoop::published_time() const {
  return host_time(region_->host_status.host_time_ns.load(std::memory_order_acquire));
}

}  // namespace cotime::guest
