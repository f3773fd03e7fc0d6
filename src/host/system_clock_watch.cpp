#include "host/system_clock_watch.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/kernel_clocks.h"
#include "base/random.h"

namespace cotime::host {
namespace {

// A steered reference's own limit says nothing of the system clock. But the kernel steers all its clocks
// together, so against those the system clock can only step.
std::optional<double> limit_for(const Options& options) {
  if (options.reference == "monotonic" || options.reference == "tai") return 0;
  if (options.reference == "raw" && options.steering_limit_ppm > 0) return options.steering_limit_ppm;
  return std::nullopt;
}

// For want of notes. A guest can write over its own copy, so the majority's stands.
records::Translation left_in(const PortTable& port_table) {
  records::Translation leader;
  int lead = 0;
  for (const Member& member : port_table.members) {
    const auto copy = member.region().translations.last_published();
    if (!copy) continue;
    if (lead == 0) leader = *copy;
    lead += copy->segment.until == leader.segment.until ? 1 : -1;
  }
  return leader;
}

}  // namespace

SystemClockWatch::SystemClockWatch(const Options& options, const Reference& reference,
                                   platform::FaultPoints& faults)
    : declared_ppm_(options.steering_limit_ppm),
      reference_(reference),
      notes_(*reference.news().notes),
      clock_(faults.system_clock()),
      model_(limit_for(options)) {
  model_.doubt_next(reference.news().set_back);
  const auto last = notes_.system_clock.read();
  counter_ = UtcDropoutCounter(last ? last->dropouts : UtcDropouts{.first_daemon = random_word()});
  if (last) {
    model_.inherit(last->translation, last->setting);
    counter_.inherit(last->translation);
    logged_.steps = last->translation.steps;
    const std::uint64_t count = last->dropouts.count;
    logged_dropouts_ = count > 0 && last->dropouts.numbered(count).length == kUnbounded ? count - 1 : count;
  }
  has_inherited_ = last.has_value();
  if (!last) model_.doubt_leap();
  utc_dropouts_.write(counter_.dropouts());
  source_answers_->write({{.program = notes_.time_daemon.read().value_or(records::SourceProgram::kNone)}});
  tend();
}

// The first try runs on cold caches, and any may be interrupted.
std::optional<Look> SystemClockWatch::look() const {
  constexpr int kTries = 4;
  std::optional<Look> best;
  Nanos quickest = kUnbounded;
  HostTime before = reference_.now();
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const Nanos utc = clock_.utc();
    const HostTime after = reference_.now();
    const Nanos tai = clock_.tai();
    const HostTime end = reference_.now();
    if (ns(before) >= 0 && before <= after && after <= end && end - before < quickest) {
      quickest = end - before;
      // The kernel keeps the two a whole number of seconds apart.
      best = {before, after, utc, std::chrono::round<std::chrono::seconds>(tai - utc), reference_.settable()};
    }
    before = end;
  }
  return best;
}

void SystemClockWatch::keep(HostTime now, const PortTable& port_table) {
  if (keeping_.test_and_set(std::memory_order_acquire)) return;
  update(now, port_table);
  keeping_.clear(std::memory_order_release);
}

void SystemClockWatch::break_off(const PortTable& port_table) {
  if (keeping_.test_and_set(std::memory_order_acquire)) return;
  model_.note(clock_.setting());
  if (model_.break_off()) publish(port_table);
  keeping_.clear(std::memory_order_release);
}

void SystemClockWatch::update(HostTime now, const PortTable& port_table) {
  if (std::chrono::abs(now - looked_) < kLookPeriod / 2) return;
  looked_ = now;
  const auto seen = look();
  model_.note(clock_.setting());
  kernel_ = kernel_news_.read().value_or(kernel_);
  if (!seen || !model_.add(*seen, kernel_, reference_.timescale())) return;
  if (const auto& setting = model_.setting()) boot_ = seen->before - (seen->utc - setting->least);
  publish(port_table);
}

void SystemClockWatch::publish(const PortTable& port_table) {
  records::Translation translation = model_.translation();
  translation.steering_limit_ppm = declared_ppm_;  // The model's is 0 against the kernel's steered clocks.
  const records::Segment& segment = translation.segment;

  if (!std::exchange(has_inherited_, true)) counter_.inherit(left_in(port_table));
  counter_.rebase(segment, boot_);
  static_cast<void>(counter_.add(translation, !port_table.members.empty()));
  utc_dropouts_.write(counter_.dropouts());
  translation.utc_dropouts = counter_.dropouts().count;
  if (const auto& setting = model_.setting())
    notes_.system_clock.write({translation, counter_.dropouts(), *setting});

  if (const auto answer = source_answers_->read(); answer && answer->number != answer_.number) {
    answer_ = *answer;
    answer_.source.heard = segment.until;
    notes_.time_daemon.write(answer_.source.program);
  }
  translation.source = answer_.source;

  using Snapshot = transport::Snapshot<records::Translation>;
  const auto snapshot = Snapshot::of(translation);
  for (const Member& member : port_table.members) {
    transport::TranslationPage& page = member.region().translations;
    // Until this daemon has an answer, each guest keeps the last one's.
    if (const auto last = answer_.number == 0 ? page.last_published() : std::nullopt;
        last && last->segment.timescale == segment.timescale) {
      translation.source = last->source;
      page.publish(Snapshot::of(translation), segment);
    } else {
      page.publish(snapshot, segment);
    }
  }
  translation_.store(snapshot);
}

void SystemClockWatch::tend() {
  const Nanos last_asked = std::exchange(asked_, read_clock(CLOCK_MONOTONIC));
  const auto discipline = clock_.discipline();
  const Nanos since_boot = read_clock(CLOCK_BOOTTIME);
  if (since_boot - read_clock(CLOCK_MONOTONIC) >
      std::exchange(most_slept_, since_boot - asked_ + kLookPeriod))
    time_daemon_.note_suspend();
  if (const auto answer = source_answers_->read()) time_daemon_.hear(answer->source);
  kernel_news_.write({time_daemon_.standing(discipline, read_clock(CLOCK_MONOTONIC) - last_asked),
                      calendar_of(discipline), may_leap_today(discipline) ? 1U : 0U});
  const auto now = translation();
  if (!now) return;
  if (now->steps != logged_.steps) spdlog::warn("the system clock stepped, and UTC and TAI with it");
  const bool suspended = now->limit == records::SteeringLimit::kSuspended;
  if (suspended != (logged_.limit == records::SteeringLimit::kSuspended)) {
    if (suspended) {
      spdlog::error(
          "the system clock broke steering_limit_ppm; UTC and TAI hold over until it is kept again");
    } else {
      spdlog::info("the system clock keeps steering_limit_ppm again");
    }
  }
  const UtcDropouts dropouts = utc_dropouts();
  for (; logged_dropouts_ < dropouts.count; ++logged_dropouts_) {
    if (dropouts.count - logged_dropouts_ > dropouts.recent.size()) continue;
    const UtcDropout& dropout = dropouts.numbered(logged_dropouts_ + 1);
    if (dropout.length == kUnbounded) {
      if (std::exchange(logged_as_open_, dropouts.count) != dropouts.count)
        spdlog::warn("UTC and TAI have left SYNCED: {}", dropout.cause_name());
      break;
    }
    spdlog::warn("UTC and TAI were not SYNCED for {:.3f} s: {}", real(dropout.length) / 1e9,
                 dropout.cause_name());
  }
  logged_ = *now;
}

}  // namespace cotime::host
