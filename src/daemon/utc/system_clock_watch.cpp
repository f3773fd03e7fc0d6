#include "daemon/utc/system_clock_watch.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "common/base/kernel_clocks.h"
#include "common/base/random.h"
#include "monitor/duty.h"

namespace cotime::host {
namespace {

// A steered reference's own limit says nothing of the system clock. But the kernel steers all its clocks
// together, so against those the system clock can only step.
std::optional<double> limit_for(const Options& options) {
  if (options.reference == "monotonic" || options.reference == "tai") return 0;
  if (options.reference == "raw" && options.steering_limit_ppm > 0) return options.steering_limit_ppm;
  return std::nullopt;
}

// A daemon goes on with a model that a standby has kept up. Otherwise it begins its own, and only the counts
// go on.
WritersStart daemons_start(const Options& options, const Reference& reference) {
  const DaemonNotes& notes = *reference.news().notes;
  WritersStart start{{.origin = random_word(), .model = SystemClockModel{limit_for(options)}}};
  std::optional<SystemClockState> last;
  do {
    start.version = notes.system_clock.version();
    last = notes.system_clock.read(start.version);
  } while (!last && start.version != notes.system_clock.version());
  if (last && last->terms == reference.news().terms &&
      monitor::report_of(notes.duty).standby_silent <= records::kLongestUnwatched &&
      std::chrono::abs(reference.now() - last->sampled) <= records::kLongestUnwatched)
    return {.state = *last, .version = start.version, .has_inherited = true, .goes_on = true};

  SystemClockState& state = start.state;
  state.model.doubt_next(reference.news().set_back);
  if (const auto setting = last ? last->model.setting() : std::nullopt; last && setting) {
    state.counter = UtcDropoutCounter{last->counter.dropouts()};
    state.counter.inherit(last->published);
    state.model.inherit(last->published, *setting);
    state.published = last->published;
    start.has_inherited = true;
  } else {
    state.counter = UtcDropoutCounter{UtcDropouts{.first_daemon = random_word()}};
    state.model.doubt_leap();
  }
  return start;
}

}  // namespace

SystemClockWatch::SystemClockWatch(const Options& options, const Reference& reference,
                                   platform::FaultPoints& faults, std::shared_ptr<SourceAnswers> answers)
    : writer_state_{options.role, options.steering_limit_ppm, reference, faults.system_clock(),
                    std::move(answers)} {
  if (options.reference == "raw" && options.steering_limit_ppm > 0)
    stated_rates_.emplace(options.steering_limit_ppm);
  const WritersStart start =
      options.role == Role::kDaemon ? daemons_start(options, reference) : WritersStart{};
  for (std::size_t number = 0; number < kResponders; ++number)
    writers_.push_back(std::make_unique<Writer>(TranslationWriter{writer_state_, number, start}));

  const UtcDropouts& dropouts = start.state.counter.dropouts();
  writer_state_.published.write(
      {start.goes_on ? std::optional{start.state.published} : std::nullopt, dropouts});
  logged_.steps = start.state.model.translation().steps;
  const std::uint64_t count = dropouts.count;
  logged_dropouts_ = count > 0 && dropouts.numbered(count).length == kUnbounded ? count - 1 : count;
  if (!writer_state_.answers->read()) {
    const auto program = reference.news().notes->time_daemon.read();
    writer_state_.answers->write({.expected = program.value_or(records::SourceProgram::kNone)});
  }
  tend();
}

// The first is nearly always free. It then has the present model, and need not fetch it.
template <class Work>
void SystemClockWatch::with_a_free_writer(Work work) {
  for (const auto& each : writers_) {
    if (each->busy.test_and_set(std::memory_order_acquire)) continue;
    work(each->writer);
    return each->busy.clear(std::memory_order_release);
  }
}

void SystemClockWatch::keep(HostTime now, const PortTable& port_table) {
  kept_.store(now, std::memory_order_relaxed);
  with_a_free_writer([&](TranslationWriter& writer) { writer.keep(now, port_table, kSamplePeriod / 2); });
}

void SystemClockWatch::catch_step(HostTime now, const PortTable& port_table) {
  if (std::chrono::abs(now - kept_.load(std::memory_order_relaxed)) > records::kLongestUnwatched) return;
  with_a_free_writer([&](TranslationWriter& writer) { writer.keep(now, port_table, {}); });
}

void SystemClockWatch::break_off(const PortTable& port_table) {
  with_a_free_writer([&](TranslationWriter& writer) { writer.break_off(port_table); });
}

void SystemClockWatch::tend() {
  const Nanos last_asked = std::exchange(asked_, read_clock(CLOCK_MONOTONIC));
  const auto discipline = writer_state_.clock.discipline();
  const Nanos since_boot = read_clock(CLOCK_BOOTTIME);
  if (since_boot - read_clock(CLOCK_MONOTONIC) >
      std::exchange(most_slept_, since_boot - asked_ + kSamplePeriod))
    time_daemon_.note_suspend();
  writer_state_.kernel.write(
      {.word = time_daemon_.word(discipline, read_clock(CLOCK_MONOTONIC) - last_asked),
       .calendar = calendar_of(discipline),
       .may_leap = may_leap_today(discipline) ? 1U : 0U,
       .broke_limit = stated_rates_ && stated_rates_->breaks_limit(discipline, asked_)});
  if (writer_state_.role == Role::kDaemon) log_alarms();
}

void SystemClockWatch::log_alarms() {
  const auto now = translation();
  if (!now) return;
  if (now->steps != logged_.steps) spdlog::warn("the system clock stepped, and UTC and TAI with it");
  const bool suspended = now->limit == records::SteeringLimit::kSuspended;
  if (suspended != (logged_.limit == records::SteeringLimit::kSuspended)) {
    if (SourceWord{now->source, now->quality}.awaits_first_steps()) {
      spdlog::info("UTC and TAI hold over until the time daemon has settled on its source");
    } else if (suspended) {
      spdlog::error(
          "the system clock broke steering_limit_ppm; UTC and TAI hold over until it is kept again");
    } else {
      spdlog::info("the system clock keeps steering_limit_ppm");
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
