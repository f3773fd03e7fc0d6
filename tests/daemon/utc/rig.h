// A host in virtual time: a scenario's system clock, the daemon's model of it, and a guest's page.
#pragma once

#include <functional>
#include <memory>
#include <random>
#include <string>

#include "daemon/utc/system_clock_model.h"
#include "library/api/translator.h"
#include "sim/scenario/host_system_clock.h"

namespace cotime::utc {

using namespace std::chrono_literals;
using clock::Scale;

class Rig {
 public:
  static constexpr std::uint64_t kEpoch = 7;
  static constexpr Nanos kUptime = 9000h;  // More than a double can count in nanoseconds.
  static constexpr Nanos kTick{7'812'500};

  explicit Rig(const std::string& text, std::uint64_t seed = 0)
      : scenario_(sim::parse_scenario("seconds = 80000\nguests = 1\n" + text, "test", 0)),
        truth(scenario_),
        random_(seed) {
    restart_daemon();
  }

  void restart_daemon() { model_.emplace(scenario_.steering_limit_ppm); }

  // The system clock is read near the middle of a bracket of 50 to 90 ns, and the kernel's report is old.
  void take_sample() {
    const Nanos half{std::uniform_int_distribution(25, 45)(random_)};
    const Nanos read = now + Nanos{std::uniform_int_distribution(-10, 10)(random_)};
    const host::SystemClockSample seen{
        HostTime{kUptime + now - set_back - half}, HostTime{kUptime + now - set_back + half}, truth.utc(read),
        std::chrono::round<std::chrono::seconds>(truth.tai(read) - truth.utc(read)),
        set_back != Nanos::zero()};
    model_->note(truth.setting(read));
    if (model_->add(seen, {{{1, 50us, 1us}}, truth.calendar(now / 250ms * 250ms)}, timescale)) publish();
  }

  void raise_alarm() {
    model_->note(truth.setting(now));
    if (model_->break_off()) publish();
  }

  // Calls `between` at a random moment between each two samples.
  template <class Action>
  void run_until(Nanos end, const Action& between) {
    while (now + kTick <= end) {
      const Nanos next = now + kTick;
      now += Nanos{std::uniform_int_distribution<std::int64_t>(100, kTick.count() - 100)(random_)};
      between();
      now = next;
      take_sample();
    }
  }
  void run_until(Nanos end) {
    run_until(end, [] {});
  }

  // One that is exactly right, though it claims less.
  [[nodiscard]] static cotime_reading reading(Nanos at, std::int64_t error_ns = 200) {
    return {(kUptime + at).count(), error_ns, COTIME_SYNCED, 0, kEpoch};
  }

  // A failure comes back as an UNSYNCED reading whose time is the negative errno.
  [[nodiscard]] cotime_reading translate(const cotime_reading& given, Scale scale = Scale::kUtc) const {
    cotime_reading result{};
    const int failure = clock::Translator(*page, scale).from_reference(given, result);
    return failure == 0 ? result : cotime_reading{failure, COTIME_UNBOUNDED};
  }
  [[nodiscard]] cotime_reading translate(Nanos at, Scale scale = Scale::kUtc) const {
    return translate(reading(at), scale);
  }

  // In the scenario's time.
  [[nodiscard]] cotime_reading back(Nanos time, Scale scale = Scale::kUtc) const {
    cotime_reading result{};
    const int failure = clock::Translator(*page, scale).to_reference(time.count(), reading(now), result);
    result.time_ns -= kUptime.count();
    return failure == 0 ? result : cotime_reading{failure, COTIME_UNBOUNDED};
  }

  [[nodiscard]] std::int64_t miss(Nanos at, Scale scale = Scale::kUtc) const {
    return std::abs(translate(at, scale).time_ns -
                    (scale == Scale::kUtc ? truth.utc(at) : truth.tai(at)).count());
  }

  [[nodiscard]] cotime_standing standing() const {
    return clock::standing_at(page->latest().value_or(records::Translation{}), HostTime{kUptime + now});
  }

 private:
  sim::Scenario scenario_;

 public:
  sim::HostSystemClock truth;
  Nanos now{};
  Nanos set_back{};  // How far the reference is behind `now`.
  std::uint64_t timescale = kEpoch;
  std::unique_ptr<transport::TranslationPage> page = std::make_unique<transport::TranslationPage>();
  std::function<void(const records::Translation&)> on_publication;

 private:
  void publish() {
    page->publish(transport::Snapshot<records::Translation>::of(model_->translation()),
                  model_->translation().segment);
    if (on_publication) on_publication(model_->translation());
  }

  std::mt19937_64 random_;
  std::optional<host::SystemClockModel> model_;
};

inline const std::string kDeclared = "steering_limit_ppm = 1\n";

inline std::string event(const std::string& keys) {
  return "[[event]]\nkind = 'system_clock'\n" + keys + "\n";
}

}  // namespace cotime::utc
