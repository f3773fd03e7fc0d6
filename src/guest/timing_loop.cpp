#include "guest/timing_loop.h"

#include <cstdlib>

#include "platform/process.h"

namespace cotime::guest {
namespace {

using clock::Disruption;
using clock::Status;

// After this many rounds without an answer, the guest no longer trusts its idea of the daemon's windows.
constexpr int kLostAfterRounds = 4;

constexpr Nanos kGiveWay{20'000};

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

std::optional<transport::GuestReport> earlier_report(const Link& link, const clock::Writer& writer) {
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
      ledger_(drawn_at_random<std::uint64_t>(), earlier_report(*link_, writer), writer.current()),
      exchanger_(writer.counter(), faults, ledger_.report().discards),
      region_(&link_->region()),
      unanswered_rounds_(kLostAfterRounds),
      rounds_(backlog_for(options.sync.period)) {
  ledger_.report().period = options.sync.period;
  ledger_.report().has_vmclock = options.vmclock.empty() ? 0 : 1;
  report_.write(ledger_.report());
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
  const Disruption disruption = writer_.check();
  if (disruption == Disruption::kNone) return false;
  round_.disruption = disruption;
  unanswered_rounds_ = kLostAfterRounds;
  synchronizer_.disrupt();
  return true;
}

void TimingLoop::exchange() {
  round_.exchange_count = 0;
  const transport::HostInfo& host = round_.host;
  if (host.timescale == 0 || missed_window()) return;
  const ptp::Association association{{host.guest_id, static_cast<std::uint16_t>(host.port)}, host.timescale};
  const auto nonces = drawn_at_random<std::array<std::uint64_t, Burst::kExchanges>>();
  burst_.begin_round();
  bool gave_way = false;
  for (const std::uint64_t nonce : nonces) {
    const auto attempt = burst_.next();
    if (!attempt) break;
    const Outcome outcome =
        exchanger_.run(*link_, association, *attempt, nonce, round_.exchanges[round_.exchange_count]);
    burst_.finished(*attempt, outcome.completed, outcome.took,
                    outcome.saw_late_reply && host.window_period == Nanos::zero());
    if (outcome.completed) {
      ++round_.exchange_count;
    } else if (round_.exchange_count == 0 && host.window_period > Nanos::zero()) {
      // A daemon without a core of its own may be waiting for this one.
      if (std::exchange(gave_way, true)) break;
      platform::sleep_for(kGiveWay);
      if (missed_window()) break;
    }
  }
}

void TimingLoop::estimate() {
  // A stamp from before a pause says nothing about the counter after it, and any of these may be one.
  const bool void_round = disrupted();
  unanswered_rounds_ = std::min(unanswered_rounds_ + 1, kLostAfterRounds);
  for (const ExchangeRecord& record : std::span(round_.exchanges).first(round_.exchange_count)) {
    const ptp::Sample& sample = record.sample;
    ledger_.count_sample(sample);
    const auto discard = void_round ? ptp::Discard::kDisrupted : synchronizer_.observe(sample);
    if (discard) ++ledger_.report().discards[static_cast<std::size_t>(*discard)];
    if (void_round) continue;
    unanswered_rounds_ = 0;
    schedule_.heard(sample.t2, sample.t1 + sample.residence_to_guest);
  }
}

void TimingLoop::publish() {
  const clock::Course before = writer_.current();
  const clock::Course next = synchronizer_.steer(before, writer_.next_switch());
  writer_.publish(next);

  round_.lapsed = ledger_.count_round(before, next, synchronizer_.diagnostics());
  transport::GuestReport& report = ledger_.report();
  report.disruptions = writer_.disruptions();
  report.host_time = schedule_.host_time_at(next.slew.anchor);
  link_->region().report.write(report);
  report_.write(report);
  round_.report = report;
  rounds_.push(round_);  // If the services have fallen behind, they miss a round.
}

void TimingLoop::wait_for_next_round(const std::stop_token& stop) {
  const bool lost = round_.host.window_period > Nanos::zero() && unanswered_rounds_ == kLostAfterRounds;
  if (lost && find_window()) return;
  // In slices, so that a slow guest still stops promptly.
  constexpr Nanos kSlice = std::chrono::milliseconds{100};
  const RawTime now = writer_.counter().now();
  for (Nanos left = schedule_.next_round(now, round_.host) - now;
       left > Nanos::zero() && !stop.stop_requested(); left -= kSlice) {
    platform::sleep_for(std::min(left, kSlice));
  }
}

bool TimingLoop::missed_window() const {
  const Nanos period = round_.host.window_period;
  const HostTime now = schedule_.host_time_at(writer_.counter().now());
  return period > Nanos::zero() && ns(now + period / 16) < link_->region().asleep_until_ns.load();
}

// The daemon publishes its time as each window opens. Returns true at that moment.
bool TimingLoop::find_window() {
  constexpr Nanos kNap{100'000};
  const auto& published = link_->region().notice.host_time_ns;
  const std::int64_t before = published.load();
  if (std::exchange(last_host_time_ns_, before) == before) return false;  // No daemon; look again next round.
  for (Nanos waited{}; waited < round_.host.window_period * 2; waited += kNap) {
    platform::sleep_for(kNap);
    if (const std::int64_t opened = published.load(); opened != before) {
      schedule_.heard(writer_.counter().now(), host_time(opened));
      return true;
    }
  }
  return false;
}

}  // namespace cotime::guest
