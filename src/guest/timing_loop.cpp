#include "guest/timing_loop.h"

#include <algorithm>
#include <cstdlib>

#include "platform/process.h"
#include "ptp/message.h"

namespace cotime::guest {
namespace {

using clock::Disruption;
using clock::Status;

// After this many rounds without an answer, the guest no longer trusts its idea of the daemon's windows.
constexpr int kLostAfterRounds = 4;

constexpr Nanos kGiveWay{20'000};

// Far beyond any crossing, and less than a thread takes to come back after it has lost its core.
constexpr Nanos kQuickRoundTrip{20'000};

// A guest as slow as this can spare no round.
constexpr Nanos kSlowPeriod = std::chrono::milliseconds{30};

bool was_quick(const ExchangeRecord& record) {
  const ptp::Sample& sample = record.sample;
  return sample.t2 - sample.t3 - sample.residence_to_host - sample.residence_to_guest < kQuickRoundTrip;
}

// A reply is late either because it was queued, which its residence shows, or because the daemon was not
// running. Spinning for longer helps only the first, and may be the cause of the second.
bool were_queued(const transport::Replies& replies) {
  Nanos residence{};
  for (const transport::GeneralFrame* frame : {&replies.delay_resp, &replies.follow_up}) {
    const auto packet = frame->read();
    if (const auto reply = packet ? ptp::decode(packet->bytes) : std::nullopt)
      residence += reply->correction.floor();
  }
  return residence > kQuickRoundTrip;
}

template <class T>
T drawn_at_random() {
  T value;
  ::arc4random_buf(&value, sizeof value);
  return value;
}

// Half a second of rounds, which the services drain ten times a second.
std::size_t backlog_for(Nanos period) {
  return static_cast<std::size_t>(std::chrono::milliseconds{500} / period) + 4;
}

std::optional<records::GuestReport> earlier_report(const Link& link, const clock::Writer& writer) {
  return writer.current().ceiling == Status::kUnsynced ? std::nullopt : link.region().report.read();
}

}  // namespace

TimingLoop::TimingLoop(const Options& options, Handoff<Link>& links, clock::Writer& writer,
                       platform::FaultPoints& faults)
    : links_(links),
      link_(&links.acquire()),
      writer_(writer),
      faults_(faults),
      synchronizer_(options.sync),
      schedule_(options.sync.period),
      burst_(options.paths),
      statistics_(drawn_at_random<std::uint64_t>(), earlier_report(*link_, writer), writer.current()),
      exchanger_(writer.counter(), faults, statistics_.report().discards),
      region_(&link_->region()),
      unanswered_rounds_(kLostAfterRounds),
      rounds_(backlog_for(options.sync.period)) {
  statistics_.report().period = options.sync.period;
  statistics_.report().has_vmclock = options.vmclock.empty() ? 0 : 1;
  report_.write(statistics_.report());
  if (writer.current().ceiling != Status::kUnsynced) synchronizer_.resume(writer.current());
}

void TimingLoop::run(const std::stop_token& stop) {
  platform::prepare_timing_thread(-1);
  while (!stop.stop_requested()) {
    faults_.at(platform::Point::kRoundBegin);
    round_.disruption = Disruption::kNone;
    take_requests();
    static_cast<void>(disrupted());
    read_host();
    exchange();
    estimate();
    publish();
    wait_for_next_round(stop);
  }
}

void TimingLoop::supervise() {
  constexpr Nanos kMargin = std::chrono::milliseconds{70};
  const records::GuestReport latest = report();
  cores_.supervise(latest.rounds, latest.period + kMargin);
}

void TimingLoop::take_requests() {
  link_ = &links_.acquire();
  if (std::exchange(region_, &link_->region()) != region_) writer_.region_replaced();
  if (const std::uint64_t seal = calibration_.seal(); seal != adopted_seal_) {
    adopted_seal_ = seal;
    if (const auto calibration = calibration_.read()) synchronizer_.adopt(*calibration);
  }
  if (new_epoch_.load() && new_epoch_.exchange(false)) synchronizer_.start_new_epoch();
}

void TimingLoop::read_host() {
  const auto host = link_->region().host.read();
  if (!host) return;
  round_.host = *host;
  synchronizer_.follow({.id = host->timescale, .steering_limit_ppm = host->steering_limit_ppm});
  writer_.translate(host->translation);
}

bool TimingLoop::disrupted() {
  circumstances_.marker = region_->notice.marker.load();
  circumstances_.alarm = region_->notice.alarm.load();
  const Disruption disruption = writer_.check();
  if (disruption == Disruption::kNone) return false;
  round_.disruption = disruption;
  unanswered_rounds_ = kLostAfterRounds;
  synchronizer_.disrupt();
  return true;
}

void TimingLoop::exchange() {
  const bool last_answered = std::exchange(round_.exchange_count, 0) > 0;
  if (round_.host.timescale == 0 || !vigil_.worth_trying(last_answered, presence(), round_.host.sleeps()))
    return;
  if (round_.host.sleeps()) {
    meet_in_window();
  } else {
    // Without samples, this is all that a guest has by which to date its wait.
    const HostTime published = presence().published;
    if (unanswered_rounds_ == kLostAfterRounds && published != HostTime{})
      schedule_.heard(writer_.counter().now(), published);
    burst_.begin_round();
    run_burst();
  }
}

void TimingLoop::meet_in_window() {
  if (unanswered_rounds_ == kLostAfterRounds && !presence().listening() && !find_window()) return;
  WindowWait wait(host_now(), round_.host, urgent());
  std::optional<HostTime> window;
  for (;;) {
    const Presence daemon = presence();
    const auto nap = wait.next(host_now(), daemon);
    if (!nap) return;
    platform::sleep_for(*nap);
    if (*nap > Nanos::zero()) continue;
    if (std::exchange(window, daemon.published) != daemon.published) burst_.begin_round();
    run_burst();
    if (round_.exchange_count > 0) return;
    wait.unanswered();
    if (attendance_.trusts(platform::current_core()) || !change_core()) platform::sleep_for(kGiveWay);
  }
}

// With a daemon that sleeps, it breaks off at the first sign that the daemon is not there.
void TimingLoop::run_burst() {
  const records::HostInfo& host = round_.host;
  const ptp::Association association{{host.guest_id, static_cast<std::uint16_t>(host.port)}, host.timescale};
  for (const std::uint64_t nonce : drawn_at_random<std::array<std::uint64_t, Burst::kExchanges>>()) {
    const auto attempt = burst_.next();
    if (!attempt) return;
    const Outcome outcome =
        exchanger_.run(*link_, association, *attempt, nonce, round_.exchanges[round_.exchange_count]);
    burst_.finished(*attempt, outcome.completed, outcome.took,
                    outcome.saw_late_reply && !host.sleeps() && were_queued(region_->replies[attempt->path]));
    if (outcome.completed) {
      ++round_.exchange_count;
    } else if (host.sleeps() && (round_.exchange_count == 0 || !presence().listening())) {
      return;
    }
  }
}

void TimingLoop::estimate() {
  // A stamp from before a pause says nothing about the counter after it, and any of these may be one.
  const bool void_round = disrupted();
  unanswered_rounds_ = std::min(unanswered_rounds_ + 1, kLostAfterRounds);
  for (const ExchangeRecord& record : std::span(round_.exchanges).first(round_.exchange_count)) {
    const ptp::Sample& sample = record.sample;
    statistics_.count_sample(sample);
    const auto discard = void_round ? ptp::Discard::kDisrupted : synchronizer_.observe(sample);
    if (discard) ++statistics_.report().discards[static_cast<std::size_t>(*discard)];
    if (void_round) continue;
    unanswered_rounds_ = 0;
    schedule_.heard(sample);
  }
}

void TimingLoop::publish() {
  const clock::Course before = writer_.current();
  const clock::Course next = synchronizer_.steer(before, writer_.next_switch());
  writer_.publish(next);

  circumstances_.disruption = round_.disruption;
  circumstances_.reference_is_fine = round_.host.reference == records::ReferenceState::kFine;
  statistics_.count_round(before, next, synchronizer_.diagnostics(), circumstances_);
  records::GuestReport& report = statistics_.report();
  report.disruptions = writer_.disruptions();
  report.host_time = schedule_.host_time_at(next.slew.anchor);
  link_->region().report.write(report);
  report_.write(report);
  round_.report = report;
  rounds_.push(round_);  // If the services have fallen behind, they miss a round.
}

void TimingLoop::wait_for_next_round(const std::stop_token& stop) {
  const auto exchanges = std::span(round_.exchanges).first(round_.exchange_count);
  const bool served = std::ranges::any_of(exchanges, was_quick);
  if (attendance_.note_round(served, presence().published, platform::current_core())) change_core();

  const RawTime now = writer_.counter().now();
  const RawTime next = schedule_.next_round(now, round_.host);
  say_waiting_since(attendance_.waiting_since(schedule_.host_time_at(next), urgent()));
  // In slices, so that a slow guest still stops promptly.
  constexpr Nanos kSlice = std::chrono::milliseconds{100};
  for (Nanos left = next - now; left > Nanos::zero() && !stop.stop_requested(); left -= kSlice) {
    platform::sleep_for(std::min(left, kSlice));
  }
}

// Watches for the next window to open, and learns the host's time from it.
bool TimingLoop::find_window() {
  const HostTime before = presence().published;
  if (std::exchange(searched_after_, before) == before) return false;  // No daemon since the last search.
  say_waiting_since(before);
  for (Nanos waited{}; waited < round_.host.window_period * 2; waited += WindowWait::kNap) {
    const RawTime looked = writer_.counter().now();
    platform::sleep_for(WindowWait::kNap);
    if (const HostTime opened = presence().published; opened != before) {
      schedule_.heard(looked, opened);  // A guest that is early can wait; one that is late cannot.
      return true;
    }
  }
  return false;
}

bool TimingLoop::change_core() {
  const bool moved = cores_.leave_core();
  if (moved) attendance_.changed_core();
  return moved;
}

bool TimingLoop::urgent() const {
  return attendance_.missed_last_round() || writer_.current().ceiling != Status::kSynced ||
         round_.report.period > kSlowPeriod;
}

// An unchanged line stays in the daemon's cache.
void TimingLoop::say_waiting_since(HostTime since) {
  auto& said = link_->region().waiting_since_ns;
  if (said.load(std::memory_order_relaxed) != ns(since)) said.store(ns(since), std::memory_order_relaxed);
}

Presence TimingLoop::presence() const {
  return {host_time(region_->notice.host_time_ns.load()), host_time(region_->asleep_until_ns.load())};
}

HostTime TimingLoop::host_now() const { return schedule_.host_time_at(writer_.counter().now()); }

}  // namespace cotime::guest
