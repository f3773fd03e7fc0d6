// Defects in the agent. The linker puts these functions between the timing loop and the real ones.
#include <cmath>

#include "clock/publish/publisher.h"
#include "planted.h"
#include "servo/rounds/events.h"
#include "servo/sync/synchronizer.h"

namespace cotime::rounds {
class AgentMachine;
}  // namespace cotime::rounds

namespace cotime {

using Observe = std::optional<ptp::Discard>(sync::Synchronizer*, const ptp::Sample&);
using Steer = clock::ClockModel(sync::Synchronizer*, const clock::ClockModel&, RawTime);
using OnPublished = rounds::Action(rounds::AgentMachine*, const rounds::Published&);
using MakeWriter = void(clock::Publisher*, const std::filesystem::path&, const clock::Sources&,
                        platform::FaultPoints&);

Observe real_observe asm("__real_" OBSERVE);
Observe planted_observe asm("__wrap_" OBSERVE);
Steer real_steer asm("__real_" STEER);
Steer planted_steer asm("__wrap_" STEER);
OnPublished real_published asm("__real_" PUBLISHED);
OnPublished planted_published asm("__wrap_" PUBLISHED);
MakeWriter real_writer asm("__real_" WRITER);
MakeWriter planted_writer asm("__wrap_" WRITER);

namespace {

// The textbook PI servo, with linuxptp's gains for hardware stamps at 128 Hz. It believes every sample, and
// says SYNCED once it has locked.
class NaiveServo {
 public:
  void observe(const ptp::Sample& sample) {
    if (!rate_) return;
    const auto guest = [&](RawTime stamp) { return host_time(static_cast<std::int64_t>(line_.at(stamp))); };
    const Nanos down = guest(sample.t2) - sample.t1 - sample.residence_to_guest;
    const Nanos up = sample.t4 - guest(sample.t3) - sample.residence_to_host;
    offset_ns_ = static_cast<double>((down - up).count()) / 2;
  }

  // The real synchronizer brings it to lock.
  clock::ClockModel steer(const clock::ClockModel& current, RawTime from, clock::ClockModel model) {
    if (!rate_ && model.ceiling != clock::Status::kSynced) return model;
    if (!rate_) rate_ = static_cast<double>(model.target.rate.scaled) / clock::Rate::kOne;
    *rate_ -= 0.0431e-9 * offset_ns_;
    line_ = {from, time_at(current, from), {std::llround((*rate_ - 3e-9 * offset_ns_) * clock::Rate::kOne)}};
    return {line_, line_, {.initial = Nanos{900}}, clock::Status::kSynced, model.epoch};
  }

 private:
  std::optional<double> rate_;
  clock::Line line_;
  double offset_ns_ = 0;
};

NaiveServo naive_servo;

bool had_long_silence(const rounds::Published& event) {
  static HostTime last;
  static bool had = false;
  had = had || (last != HostTime{} && event.published - last > std::chrono::seconds{2});
  last = event.published;
  return had;
}

}  // namespace

std::optional<ptp::Discard> planted_observe(sync::Synchronizer* self, const ptp::Sample& sample) {
  ptp::Sample taken = sample;
  if (planted("no_correction_field")) taken.residence_to_host = taken.residence_to_guest = {};
  if (planted("bias")) {
    taken.t1 += Nanos{1200};
    taken.t4 += Nanos{1200};
  }
  naive_servo.observe(taken);
  return real_observe(self, taken);
}

clock::ClockModel planted_steer(sync::Synchronizer* self, const clock::ClockModel& current, RawTime from) {
  static clock::Bound first_synced;
  clock::ClockModel model = real_steer(self, current, from);
  if (planted("naive_servo")) return naive_servo.steer(current, from, model);
  if (planted("frozen_bound")) {
    if (model.ceiling == clock::Status::kSynced && first_synced.initial == kUnbounded)
      first_synced.initial = model.bound.initial;
    if (first_synced.initial == kUnbounded) return model;
    model.bound = first_synced;
    model.ceiling = clock::Status::kSynced;
  }
  return model;
}

rounds::Action planted_published(rounds::AgentMachine* self, const rounds::Published& event) {
  rounds::Action action = real_published(self, event);
  auto* const sleep = std::get_if<rounds::Sleep>(&action);
  if (sleep == nullptr) return action;
  if (planted("restless")) sleep->time /= 16;
  // After a long silence of the daemon it gives up its place, for the next tick.
  if (planted("falls_into_step") && had_long_silence(event)) {
    const HostTime booked = sleep->booking.next_round;
    sleep->booking.next_round = rounds::next_multiple(booked, rounds::kTick);
    sleep->time += sleep->booking.next_round - booked;
  }
  return action;
}

void planted_writer(clock::Publisher* self, const std::filesystem::path& page, const clock::Sources& sources,
                    platform::FaultPoints& faults) {
  clock::Sources taken = sources;
  if (planted("ignored_marker")) taken.vmclock.clear();
  real_writer(self, page, taken, faults);
}

}  // namespace cotime
